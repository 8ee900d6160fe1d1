"""Reads a recorded history into the objects that the checks examine."""

import collections
import gzip
import json

from faults.constraints import flatten_output
from faults.responses_api import attach_opened_calls, is_final_event, parse_message

# A gateway settles within 1 s, and needs a moment to reconnect after a fault.
SETTLEMENT_SECONDS = 3
LEDGER_RECOVERY_SECONDS = 15

Token = collections.namedtuple("Token", "position token_id text logprobs time")


def read_requests(directory):
    """Yields the raw record of each request."""
    for path in sorted(directory.glob("requests-*.jsonl.gz")):
        with gzip.open(path, "rt") as lines:
            yield from map(json.loads, lines)


def get_choice_text(choice):
    if "text" in choice:
        return choice["text"]
    message = choice["delta"] if "delta" in choice else choice["message"]
    return flatten_output(message.get("content"), message.get("tool_calls"))


class Response:
    """One exchange. Besides the attributes below, it has the fields of Exchange.log."""

    header_time = half_close_time = unread = tls_error = None
    is_paused = is_taken_over = is_aborted = has_text_of_incomplete_event = False
    comment_times = partial_content = ()

    def __init__(self, log):
        vars(self).update(log)
        self.request_id = self.headers.get("x-request-id")
        self.json = parse_message(self.content) if self.content else {}
        self.is_done = any(is_final_event(data) for _, data in self.events)
        self.chunks = [chunk | {"time": time} for time, data in self.events
                       if data != "[DONE]" and (chunk := parse_message(data)) is not None]
        attach_opened_calls(self.chunks)
        self.tokens = [
            Token(chunk["position"], *(choice["token_ids"] or [None]), get_choice_text(choice),
                  choice["logprobs"], chunk["time"])
            for chunk in self.chunks if "position" in chunk for choice in chunk["choices"]]
        self.is_generation = self.kind in ("post", "resume") and self.status == 200
        self.may_be_accepted = self.status in (None, 200) and self.ending != "unconnected"
        # The choice of a non-streaming response.
        self.whole_choice = self.json["choices"][0] if self.is_generation and self.json else None
        self.is_successful = self.is_done or self.whole_choice is not None
        objects = [*self.chunks, self.json]
        self.error = next((entry["error"] for entry in objects if entry.get("error")), None)
        self.usage = next((entry["usage"] for entry in objects if entry.get("usage")), None)
        self.finish_reason = next(
            (choice["finish_reason"] for entry in objects for choice in entry.get("choices", [])
             if choice["finish_reason"]), None)
        # With `max_tokens: 0`, a choice has one position and no token.
        self.received_count = (
            sum(len(choice["token_ids"]) or choice["finish_reason"] == "length"
                for choice in self.json["choices"]) if self.whole_choice else
            max([token.position + 1 for token in self.tokens], default=0))

    def include_unread_data(self):
        """Returns the response as the client's TCP stack had received it."""
        if not self.unread:
            return self
        return Response(vars(self) | self.unread | {
            "events": self.events + self.unread["events"], "unread": None})


class Request:
    """A request of the workload, with its fields, its reference result and its ledger rows."""

    may_be_suspended = False
    capped_requests = ()  # All requests of its tenant, if that has a small cap.
    may_reach_cap = False

    def __init__(self, record, reference, rows):
        vars(self).update(record)
        self.reference = reference
        self.rows = rows
        self.responses = [Response(log) for log in record["exchanges"]]
        self.attempts = [response for response in self.responses
                         if response.kind in ("post", "resume")]
        self.generations = [response for response in self.attempts if response.is_generation]
        self.request_id = self.generations[0].request_id if self.generations else None
        self.row = next((row for row in rows if row["id"] == self.request_id), None)
        self.received_count = max([response.received_count for response in self.generations],
                                  default=0)

    @property
    def position_count(self):
        """A reference with choices is a list. With `max_tokens: 0`, each has one position."""
        references = self.reference if isinstance(self.reference, list) else [self.reference]
        return sum(max(1, len(reference["token_ids"])) for reference in references)

    def is_cap_error(self, error):
        return bool(self.capped_requests and error) and error["code"] == "insufficient_quota"

    def is_suspension(self, error):
        return self.may_be_suspended and bool(error) and (
            (error["code"], error["retryable"]) == ("tenant_suspended", False))


def affects_ledger(fault, gateway_name):
    """Whether the fault keeps that gateway from writing to PostgreSQL."""
    return fault["role"] in ("postgres", "all") or (
        gateway_name in fault["nodes"] and fault.get("peer_role", "postgres") == "postgres")


class FaultLog:
    """`faults` is None if they were injected from outside; then any may have been active."""

    def __init__(self, faults):
        self.is_known = faults is not None
        self.faults = faults or []

    def find_faults(self, start_time, end_time, recovery_seconds=0):
        return [fault for fault in self.faults if fault["start_time"] <= end_time
                and start_time <= fault["end_time"] + recovery_seconds]

    def find_gateway_faults(self, response, end_time):
        """Returns the faults of the response's gateway between its start and end_time."""
        return [fault for fault in self.find_faults(response.start_time, end_time, 1)
                if f"gateway-{response.gateway}" in fault["nodes"]]

    def find_ledger_contact_time(self, response, start_time):
        """Returns by when the response's gateway must have reached the ledger after start_time."""
        end_time = start_time + SETTLEMENT_SECONDS
        for fault in sorted(self.faults, key=lambda fault: fault["start_time"]):
            if fault["start_time"] <= end_time and affects_ledger(
                    fault, f"gateway-{response.gateway}"):
                end_time = max(end_time, fault["end_time"] + LEDGER_RECOVERY_SECONDS)
        return end_time

    def may_lose_undo(self, response):
        """Whether the response's gateway may have lost its spool before it reached the ledger.

        It then cannot undo the commit of a request that it refused. This excuses no bill.
        """
        end_time = self.find_ledger_contact_time(response, response.end_time)
        return not self.is_known or any(fault["kind"] == "empty_disk"
                                        for fault in self.find_gateway_faults(response, end_time))
