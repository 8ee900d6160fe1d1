"""Checks of the tenants of capped_tenants.py. Each yields (rule, message) for every violation."""

import itertools

from faults import ledger_checks, stream_checks
from faults.history import Request
from harness.expectations import count_expert_calls


def is_cap_error(error):
    return bool(error) and error["code"] == "insufficient_quota"


def count_largest_delivery(request):
    """Returns the calls of a whole body, or else those of the first token."""
    token_count = 1 if "stream" in request.body else len(request.reference["token_ids"])
    return max([count_expert_calls(row["usage"]["prompt_tokens"],
                                   ledger_checks.get_cached_tokens(row["usage"]), token_count)
                for row in request.rows], default=0)


def check_statuses(tenant, request, fault_log):
    """A gateway may answer 401 only until it can have read the new tenant's key."""
    for response in request.attempts:
        may_lack_key = not fault_log.is_known or (
            response.start_time
            < fault_log.find_ledger_contact_time(response, tenant["start_time"]))
        if not (response.status in (None, *stream_checks.EXPECTED_STATUSES[response.kind])
                or response.status == 401 and may_lack_key):
            yield "unexpected_status", f"got {response.status}: {response.content}"


def check_request(request, fault_log):
    if request.request_id and not request.row:
        yield "lost_request", f"the ledger has no row {request.request_id}"
    for row in request.rows:
        yield from ((rule, message)
                    for rule, message in ledger_checks.check_bill(request, row, fault_log)
                    if not (rule == "no_outcome" and is_cap_error(row["error"])))
    yield from itertools.chain(stream_checks.check_order(request),
                               stream_checks.check_tokens(request))


def list_requests(tenant):
    """Each of the tenant's requests needs its `reference`."""
    return [Request(record, record["reference"],
                    [row for row in tenant["rows"] if row["seed"] == record["index"]])
            for record in tenant["requests"]]


def check_tenant(tenant, fault_log):
    requests = list_requests(tenant)
    for request in requests:
        yield from check_statuses(tenant, request, fault_log)
        yield from check_request(request, fault_log)
    yield from check_cap(tenant, requests, max(map(count_largest_delivery, requests)), fault_log)


def check_cap(tenant, requests, largest_delivery_calls, fault_log):
    cap, call_count = tenant["cap"], tenant["usage"]["expert_calls"]
    if call_count < cap and any(is_cap_error(response.error) for request in requests
                                for response in request.attempts):
        yield "refused_below_cap", f"insufficient_quota at {call_count} calls; the cap is {cap}"
    # A gateway of 0.7.0 reserves nothing.
    if any(fault["role"] == "gateway" and fault["end_time"] > tenant["start_time"]
           for fault in fault_log.faults if "upgraded_node" in fault):
        return
    limit = cap + largest_delivery_calls
    if call_count > limit:
        yield "cap_exceeded", f"expected at most {limit} calls for the cap {cap}; got {call_count}"


def check_capped_tenants(tenants, fault_log):
    for index, tenant in enumerate(tenants):
        for rule, message in check_tenant(tenant, fault_log):
            yield rule, f"capped tenant {index}: {message}"
