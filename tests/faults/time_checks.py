"""Checks of the time bounds. They need the fault log and a machine that is not oversubscribed."""

import collections

from faults.history import affects_ledger

GAP_LIMIT_SECONDS = 0.5
FAILOVER_LIMIT_SECONDS = 5
OUTCOME_LIMIT_SECONDS = 1
EXPIRY_LIMIT_SECONDS = 30
CHECKPOINT_LIMIT_SECONDS = 1
ELECTION_LIMIT_SECONDS = 5
# The gateway's --ledger-timeout, which starts after an admission of at most 1 s.
REFUSAL_LIMIT_SECONDS = 6
# A fault counts as active for this long after its end, while nodes reconnect.
RECOVERY_SECONDS = 2
LEDGER_RECOVERY_SECONDS = 5
GAP_LIMITS = {"no fault": GAP_LIMIT_SECONDS, "controller": GAP_LIMIT_SECONDS,
              "postgres": GAP_LIMIT_SECONDS, "gateway": GAP_LIMIT_SECONDS,
              "expert-host": GAP_LIMIT_SECONDS, "resume": FAILOVER_LIMIT_SECONDS,
              "orchestrator": FAILOVER_LIMIT_SECONDS}
MEASURED_GAP_SECONDS = 0.1


def interrupts_stream(fault, response):
    """Whether the fault leaves this connection without a gateway, orchestrator or expert host."""
    return fault["kind"] == "kill_all" or (
        f"gateway-{response.gateway}" in fault["nodes"] and fault["kind"] != "drain"
        and fault.get("peer_role", "orchestrator") == "orchestrator")


class TimeChecks:
    """Each check yields (rule, message). `maximums` has the longest time seen for each bound."""

    def __init__(self, fault_log):
        self._fault_log = fault_log
        self.maximums = collections.defaultdict(float)

    def _check_bound(self, name, seconds, limit, faults):
        self.maximums[name] = max(self.maximums[name], round(seconds, 3))
        if seconds > limit:
            causes = [f"{fault['kind']} {fault['nodes'][0]} {fault.get('peer_role', '')}".strip()
                      for fault in faults]
            yield name, f"expected at most {limit} s; got {seconds:.3f} s during {causes}"

    def _is_ledger_affected(self, response, start_time, end_time):
        faults = self._fault_log.find_faults(start_time, end_time, LEDGER_RECOVERY_SECONDS)
        return any(affects_ledger(fault, f"gateway-{response.gateway}") for fault in faults)

    def check_request(self, request):
        for response in request.generations:
            if not response.is_paused:
                yield from self._check_gaps(request, response)
            yield from self._check_interruption(request, response)
        if "stream" in request.body:
            yield from self._check_refusal_time(request)
        yield from self._check_cancel_time(request)
        if request.row:
            yield from self._check_outcome_time(request)
            yield from self._check_checkpoint_age(request)

    def _check_gaps(self, request, response):
        if request.idempotency_key and any(
                other is not response and other.start_time < response.end_time
                and response.start_time < other.end_time for other in request.attempts):
            return  # Each connection pauses while the other owns the request.
        times = [token.time for token in response.tokens]
        if response.ending == "timeout" and response.received_count < len(
                request.reference["token_ids"]):
            times.append(response.end_time)
        # A resume sends the stored tokens at once, and then waits for their replay.
        is_replay_pending = response.kind == "resume" or any(
            other.status in (None, 200) and other.ending != "unconnected"
            for other in request.attempts if other.start_time < response.start_time)
        for start_time, end_time in zip(times, times[1:]):
            if end_time - start_time < MEASURED_GAP_SECONDS:
                continue
            faults = self._fault_log.find_faults(start_time, end_time, RECOVERY_SECONDS)
            if not any(interrupts_stream(fault, response) for fault in faults):
                cause = max(["resume" if is_replay_pending else "no fault",
                             *(fault["role"] for fault in faults)], key=list(GAP_LIMITS).index)
                yield from self._check_bound(f"gap ({cause})", end_time - start_time,
                                             GAP_LIMITS[cause], faults)
            is_replay_pending = False

    def _check_interruption(self, request, response):
        """The failure of one orchestrator, expert host or controller ends no connection."""
        if not response.error or response.error["code"] == "request_superseded":
            return
        faults = self._fault_log.find_faults(response.start_time, response.end_time,
                                             RECOVERY_SECONDS)
        if not (response.half_close_time
                or self._is_ledger_affected(response, response.start_time, response.end_time)
                or any(interrupts_stream(fault, response) for fault in faults)):
            yield "interrupted", f"a stream that could have continued got {response.error}"

    def _check_refusal_time(self, request):
        """A request that cannot be served gets its 503 instead of waiting."""
        for response in request.attempts:
            faults = self._fault_log.find_faults(response.start_time, response.end_time,
                                                 RECOVERY_SECONDS)
            if response.status is None and response.ending == "timeout" and not any(
                    interrupts_stream(fault, response) for fault in faults):
                yield "no_response", f"a {response.kind} got no status before the client's timeout"
            if (response.status in (None, 503)
                    and {fault["role"] for fault in faults} - {"controller"} == {"postgres"}):
                yield from self._check_bound("refusal without ledger",
                                             response.end_time - response.start_time,
                                             REFUSAL_LIMIT_SECONDS, faults)

    def _check_cancel_time(self, request):
        """A cancel call on any gateway ends the stream."""
        stream = request.generations[0] if request.behavior == "cancel" and request.row else None
        cancel = next((response for response in request.responses if response.kind == "cancel"),
                      None)
        if stream and cancel and cancel.status == 200 and not any(
                self._is_ledger_affected(response, cancel.start_time, stream.end_time)
                or self._fault_log.find_gateway_faults(response, stream.end_time)
                for response in (stream, cancel)):
            yield from self._check_bound(
                "end after cancel", stream.end_time - cancel.start_time, OUTCOME_LIMIT_SECONDS,
                self._fault_log.find_faults(cancel.start_time, stream.end_time))

    def _check_outcome_time(self, request):
        """Bounds the time for which a request stays `running` after its client has left."""
        last = max(request.attempts, key=lambda attempt: attempt.end_time)
        end_time = last.half_close_time or last.end_time
        for lookup in request.responses:
            if (lookup.kind != "lookup" or lookup.json.get("status") != "running"
                    or lookup.start_time < end_time):
                continue
            faults = self._fault_log.find_faults(last.start_time, lookup.start_time)
            if not self._is_ledger_affected(last, last.start_time, lookup.start_time):
                yield from self._check_bound("outcome after disconnect",
                                             lookup.start_time - end_time,
                                             OUTCOME_LIMIT_SECONDS, faults)
            # Leases restart after an outage of the ledger.
            outage_ends = [fault["end_time"] for fault in faults
                           if fault["role"] in ("postgres", "all")]
            yield from self._check_bound(
                "outcome after gateway loss", lookup.start_time - max([end_time, *outage_ends]),
                EXPIRY_LIMIT_SECONDS, faults)

    def _check_checkpoint_age(self, request):
        """Tokens that a killed gateway did not bill were delivered in its last second."""
        last = request.generations[-1]
        unbilled_times = [token.time for token in last.tokens
                          if token.position >= request.row["usage"]["completion_tokens"]]
        if not unbilled_times or last.ending != "dropped":
            return
        faults = self._fault_log.find_faults(unbilled_times[0], last.end_time,
                                             LEDGER_RECOVERY_SECONDS)
        ledger_faults = [fault for fault in faults
                         if affects_ledger(fault, f"gateway-{last.gateway}")]
        if len(ledger_faults) == 1 and ledger_faults[0]["kind"] in ("kill", "kill_all"):
            yield from self._check_bound(
                "checkpoint age", ledger_faults[0]["start_time"] - unbilled_times[0],
                CHECKPOINT_LIMIT_SECONDS, ledger_faults)

    def check_elections(self, leaders):
        """A controller leads soon after the leader is lost, while PostgreSQL is up."""
        for fault in self._fault_log.faults:
            if fault["role"] != "controller" or fault["kind"] not in (
                    "kill", "freeze", "drain", "partition"):
                continue
            start_time = fault["start_time"]
            election_time = next(
                (time for time, address in leaders if time > start_time
                 and (address != fault["address"] or time > fault["end_time"])), float("inf"))
            faults = self._fault_log.find_faults(
                start_time, start_time + ELECTION_LIMIT_SECONDS, LEDGER_RECOVERY_SECONDS)
            if all(other["role"] not in ("postgres", "all") for other in faults):
                yield from self._check_bound("election", election_time - start_time,
                                             ELECTION_LIMIT_SECONDS, faults)
