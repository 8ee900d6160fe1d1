"""Checks of how long a client waited for its status, its first token and each further token.

Each check yields (rule, message).
"""

from faults.time_bounds import (FAILOVER_LIMIT_SECONDS, FIRST_TOKEN_LIMIT_SECONDS,
                                GAP_LIMIT_SECONDS, GRANT_TIMEOUT_SECONDS, LEDGER_RECOVERY_SECONDS,
                                REFUSAL_LIMIT_SECONDS)

# What a wait is attributed to. The last that applies is chosen.
CAUSES = ["no fault", "controller", "postgres", "gateway", "other orchestrator", "expert-host",
          "overload", "resume", "orchestrator"]
# Overload may delay a new request, but no further token.
LONG_WAIT_CAUSES = ("overload", "resume", "orchestrator")
# A peer that is silent for 1.5 s is disconnected, and then gets no new stream.
DETECTION_SECONDS = 2
# A connection may get tokens for this long after another has taken its request over.
NOTICE_SECONDS = 0.25
MEASURED_WAIT_SECONDS = 0.1


def get_cause(fault, response, end_time):
    """Returns the entry of CAUSES for a fault that was active during a wait until end_time."""
    if fault["role"] != "orchestrator":
        return fault["role"]
    if fault.get("peer_role") == "controller":
        return "controller"
    if (fault["kind"] not in ("cut_link", "damage_frames") and end_time < fault["end_time"]
            and response.start_time > fault["start_time"] + DETECTION_SECONDS):
        return "other orchestrator"
    return "orchestrator"


def get_first_token_limit(request):
    """Each prompt token beyond 1,000 adds 1 ms. Only prompts of token ids are that long."""
    return FIRST_TOKEN_LIMIT_SECONDS + max(0, len(request.body.get("prompt", "")) - 1000) / 1000


def find_other_owners(request, response, end_time):
    """Returns the other attempts that may have owned the request before end_time."""
    if response.kind == "post" and not request.idempotency_key:
        return []
    return [other for other in request.attempts if other is not response
            and other.may_be_accepted and other.start_time < end_time]


def count_stored_tokens(owners, time):
    """Returns the most tokens that the checkpoints of these attempts can hold at that time."""
    return max(owner.starting_after + 1
               + len(owner.include_unread_data().tokens)
               - sum(token.time > time and not owner.is_paused for token in owner.tokens)
               for owner in owners)


def find_pause_end(bounds, response, owners, start_time, end_time):
    """Returns when another connection last owned the request within this wait, or None.

    An owner receives a status or events, unless a fault has interrupted it.
    """
    times = []
    for owner in owners:
        if owner.end_time > start_time and bounds.is_interrupted(owner, start_time, end_time):
            return end_time
        if max(response.header_time, start_time - NOTICE_SECONDS) < (
                owner.header_time or 0) <= start_time:
            times.append(start_time)
        times += [time for time in [owner.header_time, *(time for time, _ in owner.events)]
                  if time and start_time < time <= end_time]
    return max(times, default=None)


def list_waits(request, response):
    """Returns (start_time, end_time, position) for each token that the client waited for."""
    times = [response.start_time, *(token.time for token in response.tokens)]
    first_position = response.starting_after + 1
    if ((response.ending == "timeout" or request.capped_requests and response.error)
            and first_position + len(response.tokens) < request.position_count):
        times.append(response.end_time)
    waits = [(start_time, end_time, position) for position, (start_time, end_time)
             in enumerate(zip(times, times[1:]), first_position)]
    return waits[:1] if response.is_paused else waits


def check_grant_wait(bounds, request, start_time, end_time):
    """A token waits for the ledger, or for the reservations of its tenant's other connections.

    So the wait ends soon after the last of their events, and after any fault that keeps one.
    """
    faults = bounds.fault_log.find_faults(request.capped_requests[0].attempts[0].start_time,
                                          end_time)
    times = [float("inf") if fault["kind"] == "empty_disk"
             else fault["end_time"] + LEDGER_RECOVERY_SECONDS
             for fault in faults if fault["role"] in ("gateway", "postgres", "all")]
    times += [time for other in request.capped_requests for attempt in other.generations
              for time in [attempt.end_time, *(token.time for token in attempt.tokens)]
              if time < end_time - MEASURED_WAIT_SECONDS]
    yield from bounds.check_bound("wait for a grant", end_time - start_time,
                                  GRANT_TIMEOUT_SECONDS + FAILOVER_LIMIT_SECONDS, faults)
    yield from bounds.check_bound("wait for a free grant",
                                  max(0, end_time - max([start_time, *times])),
                                  FAILOVER_LIMIT_SECONDS, faults)


def check_token_waits(bounds, request, response):
    """A resume gets one long gap, for its replay, and another after each pause."""
    has_replayed = False
    for start_time, end_time, position in list_waits(request, response):
        if (end_time - start_time < MEASURED_WAIT_SECONDS
                or bounds.is_interrupted(response, start_time, end_time)):
            continue
        faults = bounds.find_active_faults(start_time, end_time)
        causes = ["no fault", *(get_cause(fault, response, end_time) for fault in faults)]
        owners = find_other_owners(request, response, end_time)
        is_first = position == response.starting_after + 1
        is_ledger_affected = bounds.is_ledger_affected(response, start_time, end_time)
        if request.capped_requests and (request.may_reach_cap or is_ledger_affected):
            yield from check_grant_wait(bounds, request, start_time, end_time)
            continue
        if response.kind == "post" and (
                pause_end := find_pause_end(bounds, response, owners, start_time, end_time)):
            has_replayed = False
            # The request passes from one connection to the other through the ledger.
            if not is_ledger_affected and not any(
                    bounds.is_ledger_affected(owner, start_time, end_time) for owner in owners):
                yield from bounds.check_bound("gap (after pause)", end_time - pause_end,
                                              FAILOVER_LIMIT_SECONDS, faults)
            continue
        if is_first:
            causes += ["resume"] * bool(owners) + ["overload"] * bounds.is_overloaded(start_time)
            if is_ledger_affected:
                start_time = response.header_time  # check_status_wait bounds the rest.
        elif (owners and not has_replayed and "orchestrator" not in causes
              and position <= count_stored_tokens(owners, end_time)):
            has_replayed = end_time - start_time > GAP_LIMIT_SECONDS
            causes.append("resume")
        cause = max(causes, key=CAUSES.index)
        limit = (FAILOVER_LIMIT_SECONDS if cause in LONG_WAIT_CAUSES else
                 get_first_token_limit(request) if is_first else GAP_LIMIT_SECONDS)
        yield from bounds.check_bound(f"{'first token' if is_first else 'gap'} ({cause})",
                                      end_time - start_time, limit, faults)


def check_status_wait(bounds, request, response):
    """A request gets its status, 200 or a refusal, instead of waiting."""
    start_time, end_time = response.start_time, response.header_time or response.end_time
    if response.ending == "unconnected" or bounds.is_interrupted(response, start_time, end_time):
        return
    if response.status is None and response.ending == "timeout":
        yield "no_response", f"a {response.kind} got no status before the client's timeout"
        return
    if response.kind == "post" and "stream" not in request.body:
        return
    faults = bounds.find_active_faults(start_time, end_time)
    if not bounds.is_ledger_affected(response, start_time, end_time):
        yield from bounds.check_bound("status", end_time - start_time, FAILOVER_LIMIT_SECONDS,
                                      faults)
    elif response.status != 200 and {fault["role"] for fault in faults} <= {"controller",
                                                                            "postgres"}:
        yield from bounds.check_bound("refusal without ledger", end_time - start_time,
                                      bounds.refusal_limit_seconds, faults)
    else:
        yield from bounds.check_bound("status without ledger", end_time - start_time,
                                      FAILOVER_LIMIT_SECONDS + REFUSAL_LIMIT_SECONDS, faults)


def check_refusal(bounds, request, response):
    """Only overload or a fault explains a 503, and no fault of a controller does."""
    # A follower ends with its request, which the cap has ended on another connection.
    if response.error and response.error["code"] == "request_superseded" and any(
            request.is_cap_error(other.error) and other.start_time < response.end_time
            for other in request.attempts):
        return
    faults = bounds.fault_log.find_faults(response.start_time, response.end_time,
                                          LEDGER_RECOVERY_SECONDS)
    if (response.status == 503 and not bounds.is_overloaded(response.start_time)
            and all(fault["role"] == "controller" for fault in faults)):
        yield "refused_without_overload", f"a {response.kind} got {response.error}"


def check_waits(bounds, request):
    for response in request.attempts:
        yield from check_status_wait(bounds, request, response)
        yield from check_refusal(bounds, request, response)
        if response.is_generation:
            yield from check_token_waits(bounds, request, response)
