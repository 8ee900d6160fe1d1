"""Checks that no tenant gets more than its quotas. Each yields (rule, message)."""

import collections
import itertools

from faults.workload import TENANT_LIMITS
from harness.expectations import EXPERTS_PER_TOKEN, LAYER_COUNT

QUOTA_BURST_SECONDS = 2


def check_rate_quotas(run):
    """Each gateway's start fills its bucket, and separated gateways each allow the whole rate."""
    gateway_count = run["gateway_count"]
    seconds = run["end_time"] - run["start_time"] + gateway_count * QUOTA_BURST_SECONDS
    for fault in run["faults"]:
        if fault["role"] in ("gateway", "all"):
            seconds += gateway_count * (
                fault["end_time"] - fault["start_time"] + QUOTA_BURST_SECONDS)
    for limits, tenant in zip(TENANT_LIMITS, run["tenants"]):
        if rate := limits["expert_calls_per_second"]:
            overdraft = max([row["usage"]["total_tokens"] for row in tenant["rows"]], default=0)
            limit = rate * seconds + gateway_count * overdraft * LAYER_COUNT * EXPERTS_PER_TOKEN
            if tenant["usage"]["expert_calls"] > limit:
                yield "quota_exceeded", f"expected at most {limit:.0f}; got {tenant['usage']}"


class StreamQuotaCheck:
    """Each gateway admits at most max_streams. Needs clients that read without delay."""

    def __init__(self, fault_log):
        self._fault_log = fault_log
        self._changes = collections.defaultdict(list)

    def add_request(self, request):
        if not TENANT_LIMITS[request.tenant]["max_streams"]:
            return
        for response in request.generations:
            # A stream is certainly in progress between two tokens that were read without delay.
            if len(response.tokens) > 1 and not (
                    response.is_paused
                    or self._fault_log.find_gateway_faults(response, response.end_time)):
                self._changes[request.tenant] += [(response.tokens[0].time, 1),
                                                  (response.tokens[-1].time, -1)]

    def check(self, gateway_count):
        for tenant, changes in self._changes.items():
            limit = gateway_count * TENANT_LIMITS[tenant]["max_streams"]
            stream_count = max(itertools.accumulate(change for _, change in sorted(changes)))
            if stream_count > limit:
                yield "quota_exceeded", f"expected at most {limit} streams; got {stream_count}"
