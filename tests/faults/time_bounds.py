"""The promised time limits, and what the checks of them share."""

import collections

from faults.history import affects_ledger

GAP_LIMIT_SECONDS = 0.5
FIRST_TOKEN_LIMIT_SECONDS = 1
FAILOVER_LIMIT_SECONDS = 5
OUTCOME_LIMIT_SECONDS = 1
EXPIRY_LIMIT_SECONDS = 30
CHECKPOINT_LIMIT_SECONDS = 1
ELECTION_LIMIT_SECONDS = 5
# A comment is due after 2 s, and gets the tolerance of a token.
KEEP_ALIVE_LIMIT_SECONDS = 2 + GAP_LIMIT_SECONDS
# The gateway's --ledger-timeout, which starts after an admission of at most 1 s.
REFUSAL_LIMIT_SECONDS = 6
# That timeout doubles while a host of a replicated ledger answers.
REPLICATED_REFUSAL_LIMIT_SECONDS = 11
# A stream near its cap waits this long for a grant, and then gets a retryable error.
GRANT_TIMEOUT_SECONDS = 60
# GET /admin/status reports counters that are up to this old.
HEARTBEAT_SECONDS = 0.25
# A fault counts as active for this long after its end, while nodes reconnect.
RECOVERY_SECONDS = 2
LEDGER_RECOVERY_SECONDS = 5


def interrupts_stream(fault, response):
    """Whether the fault leaves this connection without a gateway, orchestrator or expert host."""
    return fault["kind"] == "kill_all" or (
        f"gateway-{response.gateway}" in fault["nodes"] and fault["kind"] != "drain"
        and fault.get("peer_role", "orchestrator") == "orchestrator")


class TimeBounds:
    """`maximums` has the longest time that was seen for each rule."""

    def __init__(self, fault_log, overloaded_seconds=(), is_replicated=False):
        self.fault_log = fault_log
        self.refusal_limit_seconds = (REPLICATED_REFUSAL_LIMIT_SECONDS if is_replicated
                                      else REFUSAL_LIMIT_SECONDS)
        self._overloaded_seconds = set(overloaded_seconds)
        self.maximums = collections.defaultdict(float)

    def check_bound(self, rule, seconds, limit, faults=()):
        """Yields (rule, message) if seconds exceeds limit."""
        self.maximums[rule] = max(self.maximums[rule], round(seconds, 3))
        if seconds > limit:
            causes = [f"{fault['kind']} {fault['nodes'][0]} {fault.get('peer_role', '')}".strip()
                      for fault in faults]
            yield rule, f"expected at most {limit} s; got {seconds:.3f} s during {causes}"

    def find_active_faults(self, start_time, end_time):
        return self.fault_log.find_faults(start_time, end_time, RECOVERY_SECONDS)

    def is_overloaded(self, time):
        """Whether clients offered more than the capacity then, or shortly before."""
        return not self._overloaded_seconds.isdisjoint(
            range(int(time) - RECOVERY_SECONDS, int(time) + 1))

    def is_interrupted(self, response, start_time, end_time):
        return any(interrupts_stream(fault, response)
                   for fault in self.find_active_faults(start_time, end_time))

    def is_ledger_affected(self, response, start_time, end_time):
        faults = self.fault_log.find_faults(start_time, end_time, LEDGER_RECOVERY_SECONDS)
        return any(affects_ledger(fault, f"gateway-{response.gateway}") for fault in faults)
