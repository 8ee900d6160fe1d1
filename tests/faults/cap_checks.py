"""Checks of the tenants of capped_tenants.py. Each yields (rule, message) for every violation."""

import itertools

from faults import ledger_checks, stream_checks, time_checks
from faults.history import Request
from harness.expectations import EXPERTS_PER_TOKEN, LAYER_COUNT, count_expert_calls


def is_cap_error(error):
    return bool(error) and error["code"] == "insufficient_quota"


def count_largest_delivery(request):
    """Returns the calls of a whole body, or else those of the first token."""
    token_count = 1 if "stream" in request.body else len(request.reference["token_ids"])
    return max([count_expert_calls(row["usage"]["prompt_tokens"],
                                   ledger_checks.get_cached_tokens(row["usage"]), token_count)
                for row in request.rows], default=0)


def check_statuses(request):
    for response in request.attempts:
        if response.status not in (None, *stream_checks.EXPECTED_STATUSES[response.kind]):
            yield "unexpected_status", f"got {response.status}: {response.content}"


def may_lack_grant(request, fault_log):
    """Whether a lost spool has kept the reservation for which the request was last refused."""
    return request.may_reach_cap and any(
        response.status == 429 for response in request.attempts[-2:]) and (
        not fault_log.is_known or any(fault["kind"] == "empty_disk" for fault in fault_log.faults))


def check_progress(request, fault_log, bounds):
    """The rules that need no reference tokens. `bounds` is None without the time rules."""
    yield from check_statuses(request)
    yield from stream_checks.check_interrupted_endings(request, fault_log)
    if not may_lack_grant(request, fault_log):
        yield from stream_checks.check_completion(request)
    if bounds:
        yield from time_checks.check_request_times(bounds, request)
        yield from time_checks.check_keep_alive(bounds, request)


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
    requests = [Request(record, record["reference"],
                        [row for row in tenant["rows"] if row["seed"] == record["index"]])
                for record in tenant["requests"]]
    max_call_count = sum(
        reference["expert_calls"] for request in requests for reference in (
            request.reference if isinstance(request.reference, list) else [request.reference]))
    for request in requests:
        request.capped_requests = requests
        request.may_reach_cap = max_call_count >= tenant["cap"]
    return requests


def check_tenant(tenant, fault_log, bounds):
    requests = list_requests(tenant)
    for request in requests:
        yield from check_progress(request, fault_log, bounds)
        yield from check_request(request, fault_log)
    yield from check_cap(tenant, requests, count_largest_delivery)


def find_delivery_time(request):
    """Returns when its first token or its whole body had been granted, at the latest."""
    times = [response.end_time if response.whole_choice else response.tokens[0].time
             for response in request.generations
             if response.whole_choice or ("stream" in request.body and response.tokens)]
    return min(times, default=float("inf"))


def count_crossing_delivery(requests, count_delivery):
    """Returns the most calls that the tenant's last grant can have been for.

    That is a token, or a billed delivery that did not precede the start of a billed request.
    """
    billed = [request for request in requests
              if any(row["usage"]["expert_calls"] for row in request.rows)]
    last_start_time = max([next(response.start_time for response in request.attempts
                                if response.request_id or response.status != 429)
                           for request in billed], default=0)
    return max([EXPERTS_PER_TOKEN * LAYER_COUNT,
                *(count_delivery(request) for request in billed
                  if find_delivery_time(request) >= last_start_time)])


def check_cap(tenant, requests, count_delivery):
    cap, call_count = tenant["cap"], tenant["usage"]["expert_calls"]
    if call_count < cap and any(is_cap_error(response.error) for request in requests
                                for response in request.attempts):
        yield "refused_below_cap", f"insufficient_quota at {call_count} calls; the cap is {cap}"
    limit = cap + count_crossing_delivery(requests, count_delivery)
    if call_count >= limit:
        yield "cap_exceeded", f"expected under {limit} calls for the cap {cap}; got {call_count}"


def check_capped_tenants(tenants, fault_log, bounds=None):
    for index, tenant in enumerate(tenants):
        for rule, message in check_tenant(tenant, fault_log, bounds):
            yield rule, f"capped tenant {index}: {message}"
