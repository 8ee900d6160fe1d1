"""Derives the least and the most tokens that may be billed from what clients' TCP stacks received.

The upper bound has no allowance. The lower bound omits only tokens whose acknowledgement may have
been hidden by a reset, lost in the network, or destroyed with a gateway.
"""

from faults.history import affects_ledger
from faults.partial_body import list_body_deliveries
from faults.time_bounds import CHECKPOINT_LIMIT_SECONDS, LEDGER_RECOVERY_SECONDS

KILL_KINDS = ("kill", "kill_all", "empty_disk", "crash")
# Above Linux's longest delay of an acknowledgement, 0.2 s.
ACKNOWLEDGEMENT_SECONDS = 0.3
# A token's time is when the client read it. Unless the client paused, it had just arrived.
READ_DELAY_SECONDS = 1


def may_hide_acknowledgement(response, receive_time):
    """Whether the client aborted before a delayed acknowledgement was due. A FIN hides none."""
    return response.is_aborted and response.end_time < receive_time + ACKNOWLEDGEMENT_SECONDS


def get_earliest_arrival_time(response, receive_time):
    return response.start_time if response.is_paused else receive_time - READ_DELAY_SECONDS


def may_lose_acknowledgement(response, receive_time, fault):
    return (fault["kind"] in ("partition", "drop_inbound")
            and fault["start_time"] < receive_time + ACKNOWLEDGEMENT_SECONDS
            and get_earliest_arrival_time(response, receive_time) < fault["end_time"])


def find_record_end_time(kill, gateway_name, fault_log):
    """Returns until when a killed gateway could write records that survive."""
    end_time = kill["start_time"]
    if kill["kind"] == "empty_disk":  # The spool is lost, so only the ledger counts.
        for fault in sorted(fault_log.faults, key=lambda fault: -fault["start_time"]):
            if affects_ledger(fault, gateway_name) and (
                    fault["start_time"] < end_time < fault["end_time"] + LEDGER_RECOVERY_SECONDS):
                end_time = fault["start_time"]
    return end_time


def may_destroy_acknowledgement(response, receive_time, fault, fault_log):
    """Whether the token arrived before a kill, but after the last record that must precede it."""
    arrival_time = max(response.start_time, get_earliest_arrival_time(response, receive_time))
    return (fault["kind"] in KILL_KINDS and arrival_time < fault.get("exit_time", fault["end_time"])
            and find_record_end_time(fault, f"gateway-{response.gateway}", fault_log)
            < receive_time + ACKNOWLEDGEMENT_SECONDS + CHECKPOINT_LIMIT_SECONDS)


def list_deliveries(response, reference):
    """Returns (token_count, receive_time) for each arrival of tokens, in order."""
    if response.whole_choice:
        return [(response.received_count, response.header_time)]
    if response.partial_content:
        return list_body_deliveries(response.partial_content, reference)
    return [(token.position + 1, token.time) for token in response.tokens]


def iterate_proven_deliveries(response, reference, fault_log):
    """Yields the deliveries whose acknowledgement must have survived, the last one first."""
    if not fault_log.is_known:
        return
    faults = [fault for fault in fault_log.faults
              if f"gateway-{response.gateway}" in fault["nodes"]]
    for count, time in reversed(list_deliveries(response, reference)):
        if not may_hide_acknowledgement(response, time) and not any(
                may_lose_acknowledgement(response, time, fault)
                or may_destroy_acknowledgement(response, time, fault, fault_log)
                for fault in faults):
            yield count, time


def count_proven_tokens(response, reference, fault_log):
    """Returns the number of leading tokens for which evidence of delivery must have survived."""
    resumed_count = response.starting_after + 1
    if response.is_done:
        return max(resumed_count, response.received_count)
    # Acknowledgements are cumulative.
    return next((count for count, _ in iterate_proven_deliveries(response, reference, fault_log)),
                resumed_count)


def get_delivery_bounds(request, request_id, fault_log):
    """Returns the least and the most tokens that the ledger row request_id may bill."""
    responses = [response for attempt in request.attempts
                 if (response := attempt.include_unread_data()).is_generation
                 and response.request_id == request_id]
    # The first token needs only its text, and every other its whole event.
    first_token_count = int(any(response.has_text_of_incomplete_event for response in responses))
    return (max([count_proven_tokens(response, request.reference, fault_log)
                 for response in responses], default=0),
            max([first_token_count, *(count for response in responses for count, _
                                      in list_deliveries(response, request.reference))]))
