"""Checks of the time bounds on outcomes, checkpoints, elections and the release of memory.

They need the fault log and a machine that is not oversubscribed. Each yields (rule, message).
"""

import itertools

from faults.delivery_bounds import may_hide_acknowledgement
from faults.history import affects_ledger
from faults.time_bounds import (CHECKPOINT_LIMIT_SECONDS, ELECTION_LIMIT_SECONDS,
                                EXPIRY_LIMIT_SECONDS, GRANT_TIMEOUT_SECONDS, HEARTBEAT_SECONDS,
                                KEEP_ALIVE_LIMIT_SECONDS, LEDGER_RECOVERY_SECONDS,
                                OUTCOME_LIMIT_SECONDS, interrupts_stream)
from faults.wait_checks import check_waits
from faults.workload import TENANT_LIMITS, UNLIMITED

# A block is released within 0.25 s after its idle timeout, and then reported.
RELEASE_DELAY_SECONDS = 1


def check_request_times(bounds, request):
    yield from check_waits(bounds, request)
    for response in request.generations:
        if not (request.is_suspension(response.error) or request.is_cap_error(response.error)
                or is_throttled_follower(request, response) or is_grant_timeout(request, response)):
            yield from check_interruption(bounds, response)
    yield from check_cancel_time(bounds, request)
    if request.row:
        yield from check_outcome_time(bounds, request)
        for response in request.generations:
            yield from check_checkpoint_age(bounds, request, response)


def check_suspension_time(bounds, request, suspensions):
    """Bounds the time for which a suspended tenant gets status 200 or tokens."""
    for response in request.generations:
        times = [response.start_time]
        if not response.is_paused:
            times += [token.time for token in response.tokens]
        for start_time, end_time in suspensions:
            last_time = max((time for time in times if time < end_time), default=0)
            if last_time > start_time and response.header_time < end_time and not (
                    bounds.is_ledger_affected(response, start_time, last_time)
                    or bounds.fault_log.find_gateway_faults(response, last_time)):
                yield from bounds.check_bound("end after suspension", last_time - start_time,
                                              OUTCOME_LIMIT_SECONDS)


def check_unsuspension_time(bounds, request, active_periods):
    """Bounds the time for which a tenant is still refused after its suspension has ended."""
    for response in request.responses:
        for start_time, end_time in active_periods:
            if not (response.status == 403 and request.is_suspension(response.error)
                    and start_time < response.start_time and response.end_time < end_time):
                continue
            if not bounds.is_ledger_affected(response, start_time, response.end_time):
                yield from bounds.check_bound("refusal after suspension",
                                              response.start_time - start_time,
                                              OUTCOME_LIMIT_SECONDS)


def check_keep_alive(bounds, request):
    """A live gateway's stream is never silent for long, whatever else has failed."""
    for response in request.generations:
        if response.events and not response.is_paused and all(
                fault["kind"] in ("drain", "cut_link")
                for fault in bounds.find_active_faults(response.start_time, response.end_time)
                if f"gateway-{response.gateway}" in fault["nodes"]):
            times = sorted([response.header_time, *response.comment_times,
                            *(time for time, _ in response.events)])
            yield from bounds.check_bound(
                "keep-alive", max(end - start for start, end in itertools.pairwise(times)),
                KEEP_ALIVE_LIMIT_SECONDS)


def is_rate_limit_event(response):
    return response.error is not None and response.error["code"] == "rate_limit_exceeded"


def is_throttled_follower(request, response):
    """A keyed POST generates the logprobs again once another connection has completed its request.

    That counts toward its tenant's quota; StreamQuotaCheck checks that the slots were taken.
    """
    return (is_rate_limit_event(response) and TENANT_LIMITS[request.tenant] != UNLIMITED
            and "logprobs" in request.body and response.kind == "post" and request.idempotency_key
            and any(other is not response and other.header_time < response.end_time
                    and other.include_unread_data().received_count == request.position_count
                    and (other.is_paused or other.whole_choice or not other.tokens
                         or other.tokens[-1].time < response.end_time + OUTCOME_LIMIT_SECONDS)
                    for other in request.generations))


def is_grant_timeout(request, response):
    last_time = response.tokens[-1].time if response.tokens else response.start_time
    return request.may_reach_cap and is_rate_limit_event(response) and (
        response.end_time - (response.start_time if response.is_paused else last_time)
        > GRANT_TIMEOUT_SECONDS - OUTCOME_LIMIT_SECONDS)


def check_interruption(bounds, response):
    """No fault of orchestrators, expert hosts or controllers is long enough to end a stream."""
    if not response.error or response.error["code"] == "request_superseded":
        return
    faults = bounds.find_active_faults(response.start_time, response.end_time)
    if response.error["code"] == "ledger_unavailable":
        is_expected = bounds.is_ledger_affected(response, response.start_time, response.end_time)
    else:
        is_expected = any(f"gateway-{response.gateway}" in fault["nodes"] and (
            fault["kind"] == "drain" or interrupts_stream(fault, response)) for fault in faults)
    if not is_expected and not response.half_close_time:
        yield "interrupted", f"a stream that could have continued got {response.error}"


def check_cancel_time(bounds, request):
    """A cancel call on any gateway ends the stream."""
    stream = request.generations[0] if request.behavior == "cancel" and request.row else None
    cancel = next((response for response in request.responses if response.kind == "cancel"), None)
    if stream and cancel and cancel.status == 200 and not any(
            bounds.is_ledger_affected(response, cancel.start_time, stream.end_time)
            or bounds.fault_log.find_gateway_faults(response, stream.end_time)
            for response in (stream, cancel)):
        yield from bounds.check_bound(
            "end after cancel", stream.end_time - cancel.start_time, OUTCOME_LIMIT_SECONDS,
            bounds.fault_log.find_faults(cancel.start_time, stream.end_time))


def check_outcome_time(bounds, request):
    """Bounds the time for which a request stays `running` after its client has left."""
    # An attempt that got 409 never owned the request.
    last = max((attempt for attempt in request.attempts if attempt.status != 409),
               key=lambda attempt: attempt.end_time)
    end_time = last.half_close_time or last.end_time
    # A client that reboots sends nothing, so its gateway notices only with its next write. Only
    # an open stream has a deadline for that.
    notice_seconds = 0
    if request.behavior == "reboot":
        notice_seconds = KEEP_ALIVE_LIMIT_SECONDS if last.status else float("inf")
    for lookup in request.responses:
        if (lookup.kind != "lookup" or lookup.json.get("status") != "running"
                or lookup.start_time < end_time):
            continue
        faults = bounds.fault_log.find_faults(last.start_time, lookup.start_time)
        if not bounds.is_ledger_affected(last, last.start_time, lookup.start_time):
            yield from bounds.check_bound(
                "outcome after disconnect", max(0, lookup.start_time - end_time - notice_seconds),
                OUTCOME_LIMIT_SECONDS, faults)
        # Leases restart after an outage of the ledger.
        outage_ends = [fault["end_time"] for fault in faults
                       if fault["role"] in ("postgres", "all")]
        yield from bounds.check_bound(
            "outcome after gateway loss", lookup.start_time - max([end_time, *outage_ends]),
            EXPIRY_LIMIT_SECONDS, faults)


def check_checkpoint_age(bounds, request, response):
    """Unbilled tokens were delivered in the last second before their gateway lost the ledger."""
    usage = request.row["usage"]
    if request.body.get("max_tokens") == 0 and (
            usage["expert_calls"] or not request.reference[0]["expert_calls"]):
        return  # Its first position has the whole bill.
    unbilled_time = next((token.time for token in response.tokens
                          if token.position >= usage["completion_tokens"]), None)
    if unbilled_time is None or may_hide_acknowledgement(response, unbilled_time):
        return
    faults = [fault for fault in bounds.fault_log.find_faults(
                  unbilled_time, float("inf"), LEDGER_RECOVERY_SECONDS)
              if affects_ledger(fault, f"gateway-{response.gateway}")]
    if faults:
        fault = min(faults, key=lambda fault: fault["start_time"])
        yield from bounds.check_bound("checkpoint age", fault["start_time"] - unbilled_time,
                                      CHECKPOINT_LIMIT_SECONDS, [fault])


def check_elections(bounds, leaders):
    """A controller leads soon after the leader is lost, while PostgreSQL is up."""
    for fault in bounds.fault_log.faults:
        if fault["role"] != "controller" or fault["kind"] not in (
                "kill", "freeze", "drain", "partition"):
            continue
        start_time = fault["start_time"]
        election_time = next(
            (time for time, address in leaders if time > start_time
             and (address != fault["address"] or time > fault["end_time"])), float("inf"))
        faults = bounds.fault_log.find_faults(
            start_time, start_time + ELECTION_LIMIT_SECONDS, LEDGER_RECOVERY_SECONDS)
        if all(other["role"] not in ("postgres", "all") for other in faults):
            yield from bounds.check_bound("election", election_time - start_time,
                                          ELECTION_LIMIT_SECONDS, faults)


def check_release_times(bounds, run, last_response_time):
    """A session ends soon after its client has left, and all weights go after the idle timeout."""
    for ending, seconds in run["session_release_seconds"].items():
        yield from bounds.check_bound(f"KV release after {ending}", seconds,
                                      OUTCOME_LIMIT_SECONDS + HEARTBEAT_SECONDS)
    yield from bounds.check_bound("release of idle memory",
                                  run["release_time"] - last_response_time,
                                  run["idle_timeout"] + RELEASE_DELAY_SECONDS)
