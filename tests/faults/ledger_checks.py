"""Checks of the ledger against what clients received. Each yields (rule, message)."""

import bisect
import collections
import itertools

from faults.delivery_bounds import get_delivery_bounds
from faults.history import SETTLEMENT_SECONDS
from harness.expectations import count_expert_calls


def get_cached_tokens(usage):
    return usage["prompt_tokens_details"]["cached_tokens"]


def check_bill(request, row, fault_log):
    usage = row["usage"]
    token_count = len(request.reference["token_ids"])
    billed_count, cached_count = usage["completion_tokens"], get_cached_tokens(usage)
    expected_calls = count_expert_calls(usage["prompt_tokens"], cached_count, billed_count)
    if usage["expert_calls"] != expected_calls:
        yield "wrong_bill", f"expected {expected_calls} expert calls; got {usage}"
    # The reference counts the calls that it made, which verifies prompt_tokens.
    reference_calls = request.reference["expert_calls"]
    if billed_count and not (
            count_expert_calls(usage["prompt_tokens"], 0, token_count) == reference_calls
            and 0 <= cached_count < usage["prompt_tokens"]):
        yield "wrong_bill", f"the reference made {reference_calls} expert calls; got {usage}"
    least, most = get_delivery_bounds(request, row["id"], fault_log)
    if not least <= billed_count <= most:
        yield ("overbilled" if billed_count > most else "underbilled",
               f"expected {least} to {most} tokens; got {billed_count}, status {row['status']}")
    if row["status"] == "completed" and billed_count != token_count:
        yield "wrong_status", f"completed with {billed_count} of {token_count} tokens"
    if row["status"] == "running" or (row["status"] == "failed" and not (
            row["error"]["retryable"] or request.is_suspension(row["error"]))):
        yield "no_outcome", f"expected a terminal state that is retryable if failed; got {row}"


def check_rows(request, fault_log):
    """A request has one row if it was accepted, and none if it was refused."""
    if request.request_id and not request.row:
        yield "lost_request", f"the ledger has no row {request.request_id}"
    if request.row:
        yield from check_bill(request, request.row, fault_log)
    if request.idempotency_key and len(request.rows) > 1:
        yield "duplicate_request", f"one Idempotency-Key has the rows {request.rows}"
    # The outcome of a POST is unknown if it got no response, or if the gateway lost its disk before
    # it could undo a commit that timed out.
    unknown_attempts = [
        response for response in request.attempts if response.kind == "post" and (
            (response.status is None and response.ending != "unconnected")
            or (response.status == 403 and response.request_id and request.may_be_suspended)
            or (response.status == 503 and (response.request_id
                                            or fault_log.may_lose_undo(response))))]
    other_rows = [row for row in request.rows if row is not request.row]
    if len(other_rows) > len(unknown_attempts):
        yield "refused_but_recorded", f"no attempt explains the rows {other_rows}"
    for row in other_rows:
        yield from check_bill(request, row, fault_log)


def may_bill_after_cancel(request, fault_log):
    """Whether a gateway was superseded or faulty, and may report its tokens after the cancel."""
    return request.row["status"] == "cancelled" and any(
        not fault_log.is_known
        or fault_log.find_gateway_faults(response, response.end_time + SETTLEMENT_SECONDS)
        or any(other is not response and other.may_be_accepted
               and response.start_time < other.start_time < response.end_time + SETTLEMENT_SECONDS
               for other in request.attempts)
        for response in request.generations)


def check_reports(request, fault_log):
    """A terminal event follows its commit, and no outcome or bill is ever undone."""
    if not (row := request.row):
        return
    may_grow = may_bill_after_cancel(request, fault_log)

    def is_final_usage(usage):
        return usage == row["usage"] or (
            may_grow and usage["expert_calls"] < row["usage"]["expert_calls"])

    commit_time = float("inf")
    for response in request.generations:
        # A response that is not streamed is billed only after its last byte.
        is_billed = (response.is_done and "stream" in request.body) or (
            response.whole_choice and row["status"] == "completed")
        if is_billed and not is_final_usage(response.usage):
            yield "wrong_bill", f"the client got {response.usage}; the ledger has {row['usage']}"
        if response.is_done:
            commit_time = min(commit_time, response.end_time)
            expected = "cancelled" if response.finish_reason == "cancelled" else "completed"
            if row["status"] != expected:
                yield "wrong_status", f"expected {expected} after [DONE]; got {row['status']}"
    for response in request.responses:
        if response.kind not in ("lookup", "cancel") or response.status != 200 or not response.json:
            continue
        report = response.json
        is_final = response.start_time > commit_time or report["status"] in (
            "completed", "cancelled")
        if (is_final and not (report["status"] == row["status"] and is_final_usage(report["usage"]))
                or report["usage"]["expert_calls"] > row["usage"]["expert_calls"]):
            yield "outcome_changed", f"{response.kind} reported {report}; the ledger has {row}"
        if get_cached_tokens(report["usage"]) not in (0, get_cached_tokens(row["usage"])):
            yield "wrong_bill", f"cached_tokens changed from {report} to {row}"


class UsageDelayCheck:
    """GET /v1/usage includes every stream that has sent [DONE]."""

    def __init__(self):
        self._bills_by_tenant = collections.defaultdict(list)

    def add_request(self, request):
        bills = [(response.end_time, response.usage["expert_calls"])
                 for response in request.generations if response.is_done and response.usage]
        if bills:
            self._bills_by_tenant[request.tenant].append(min(bills))

    def check(self, usage_samples):
        for tenant, bills in self._bills_by_tenant.items():
            end_times, call_counts = zip(*sorted(bills))
            totals = list(itertools.accumulate(call_counts, initial=0))
            for sample_tenant, query_time, billed_calls in usage_samples:
                expected_calls = totals[bisect.bisect_left(end_times, query_time)]
                if sample_tenant == tenant and billed_calls < expected_calls:
                    yield "stale_usage", (f"tenant {tenant}: expected at least {expected_calls} "
                                          f"expert calls at {query_time}; got {billed_calls}")


def check_usage(run):
    """Each tenant's usage is the sum of its rows."""
    for index, tenant in enumerate(run["tenants"]):
        usages = [row["usage"] for row in tenant["rows"]]
        expected = {name: sum(usage[name] for usage in usages)
                    for name in ("prompt_tokens", "completion_tokens", "expert_calls")}
        expected |= {"requests": len(usages), "cached_tokens": sum(map(get_cached_tokens, usages))}
        if any(tenant["usage"][name] != value for name, value in expected.items()):
            yield "wrong_usage", f"tenant {index}: expected {expected}; got {tenant['usage']}"


def sum_counter(status, role, name):
    return sum(node[role][name] for node in status["nodes"]
               if role in node and node["state"] == "active")


def check_executed_calls(run):
    """Without faults, hedges or interruptions, hosts execute exactly the billed calls, and those
    of the paid positions that an orchestrator had to compute again."""
    def get_increase(role, name):
        return (sum_counter(run["status_after"], role, name)
                - sum_counter(run["status_before"], role, name))
    billed_calls = sum(tenant["usage"]["expert_calls"] for tenant in run["tenants"])
    executed_calls = get_increase("expert_host", "expert_calls_total")
    replayed_count = (sum(tenant["usage"]["cached_tokens"] for tenant in run["tenants"])
                      - get_increase("orchestrator", "cached_tokens_total"))
    replayed_calls = count_expert_calls(replayed_count + 1, 0, 1) - count_expert_calls(1, 0, 1)
    if replayed_count < 0 or billed_calls + replayed_calls != executed_calls:
        yield "billed_differs_from_executed", (
            f"billed {billed_calls}; replayed {replayed_calls}; executed {executed_calls}")
