"""Checks that no tenant gets more than its quotas. Each yields (rule, message)."""

import collections
import itertools

from faults.time_bounds import RECOVERY_SECONDS
from faults.time_checks import is_throttled_follower
from faults.workload import TENANT_LIMITS
from harness.expectations import EXPERTS_PER_TOKEN, LAYER_COUNT

QUOTA_BURST_SECONDS = 2
# A slot is free on all gateways this long after its connection has ended.
SLOT_RELEASE_SECONDS = 1
# A refused resume keeps a slot for its retry hint and 3 s more.
RESERVATION_SECONDS = 4
SEND_TIMEOUT_SECONDS = 60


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
    """Each gateway admits at most max_streams, and throttles no follower while a slot is free.

    Needs clients that read without delay.
    """

    def __init__(self, fault_log):
        self._fault_log = fault_log
        self._changes = collections.defaultdict(list)
        self._slot_periods = collections.defaultdict(list)  # By tenant, as long as they can be.
        self._throttled_followers = []

    def add_request(self, request):
        if not TENANT_LIMITS[request.tenant]["max_streams"]:
            return
        for response in request.attempts:
            if response.may_be_accepted or response.kind == "resume":
                # The gateway may notice an abort only at its send timeout.
                seconds = (SEND_TIMEOUT_SECONDS if response.is_aborted else RESERVATION_SECONDS
                           if response.status == 429 else SLOT_RELEASE_SECONDS)
                self._slot_periods[request.tenant].append((response, response.end_time + seconds))
        for response in request.generations:
            if is_throttled_follower(request, response):
                self._throttled_followers.append((request.tenant, response))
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
        for tenant, follower in self._throttled_followers:
            time = follower.end_time
            slot_count = sum(response is not follower and response.start_time <= time <= end_time
                             for response, end_time in self._slot_periods[tenant])
            # The share of a gateway that is not heard stays unused.
            if slot_count < TENANT_LIMITS[tenant]["max_streams"] and not any(
                    fault["role"] in ("gateway", "all")
                    for fault in self._fault_log.find_faults(time, time, RECOVERY_SECONDS)):
                yield "interrupted", f"a follower got {follower.error} at {slot_count} streams"
