"""Checks that a tenant pays for each position of a conversation, and only once."""

import array
import bisect
import collections

from faults.delivery_bounds import (ACKNOWLEDGEMENT_SECONDS, KILL_KINDS, find_record_end_time,
                                    iterate_proven_deliveries)
from faults.history import SETTLEMENT_SECONDS
from faults.ledger_checks import get_cached_tokens
from faults.time_bounds import CHECKPOINT_LIMIT_SECONDS

MIN_CACHED_TOKEN_COUNT = 64
HISTORY_LIFETIME_SECONDS = 300
LEASE_SECONDS = 12
MAX_RECORD_DELAY_SECONDS = ACKNOWLEDGEMENT_SECONDS + CHECKPOINT_LIMIT_SECONDS

# The request was accepted between start_time and accept_time. token_ids has the prompt, followed
# by the billed output without its last token, which no billed call has processed.
Prompt = collections.namedtuple(
    "Prompt", "token_ids index cached_count start_time accept_time is_billed")


def find_matches(prompts, prefix):
    """Yields those of the sorted prompts that start with prefix."""
    for index in range(bisect.bisect_left(prompts, (prefix,)), len(prompts)):
        if prompts[index].token_ids[:len(prefix)] != prefix:
            return
        yield prompts[index]


class PrefixCacheCheck:
    """An earlier request of the tenant computed the last cached position, and was billed for it.

    It covers prompts of token ids. The others start with <s>, and share no prefix with those.
    """

    def __init__(self):
        self._prompts_by_tenant = collections.defaultdict(list)

    def add_request(self, request):
        if not isinstance(token_ids := request.body.get("prompt"), list):
            return
        output = request.reference["token_ids"]
        accept_time = min([response.header_time for response in request.generations],
                          default=float("inf"))
        self._prompts_by_tenant[request.tenant] += [
            Prompt(array.array("H", token_ids + output[:row["usage"]["completion_tokens"]][:-1]),
                   request.index, get_cached_tokens(row["usage"]),
                   request.attempts[0].start_time, accept_time,
                   row["usage"]["completion_tokens"] > 0)
            for row in request.rows]

    def check(self):
        for prompts in map(sorted, self._prompts_by_tenant.values()):
            for prompt in prompts:
                if prompt.cached_count and not any(
                        other.is_billed and other.cached_count < prompt.cached_count
                        and other.start_time < prompt.accept_time
                        for other in find_matches(prompts, prompt.token_ids[:prompt.cached_count])):
                    yield "foreign_prefix", (f"request {prompt.index} has {prompt.cached_count} "
                                             "cached tokens that its tenant did not pay for")


# `deliveries` has (token_count, receive_time).
Turn = collections.namedtuple("Turn", "tenant prompt_length deliveries start_time")


class NextTurnCheck:
    """A later turn does not pay for what its client had provably received of the previous one."""

    def __init__(self, fault_log):
        self._fault_log = fault_log
        self._turns = {}
        self._later_turns = []
        # A gateway of the previous release records no prompt.
        self._upgrade_end_time = max([fault["end_time"] for fault in fault_log.faults
                                      if "upgraded_node" in fault], default=0)

    def add_request(self, request):
        if not isinstance(prompt := request.body.get("prompt"), list) or not request.row:
            return
        responses = [response for response in request.generations
                     if response.request_id == request.request_id]
        self._turns[request.index] = Turn(
            request.tenant, len(prompt),
            [delivery for response in responses for delivery in self._list_deliveries(
                response, request.reference, request.row["usage"]["completion_tokens"])],
            request.attempts[0].start_time)
        if previous := getattr(request, "previous_turn", None):
            self._later_turns.append((request.index, previous, responses[0].header_time,
                                      get_cached_tokens(request.row["usage"])))

    def _list_deliveries(self, response, reference, billed_count):
        """Omits the proven deliveries whose tokens no ledger can know in time: those of a gateway
        that is silent beyond its lease, and a part of an output that only a spool has reported."""
        name = f"gateway-{response.gateway}"
        omitted_periods = []
        for fault in self._fault_log.faults:
            if name not in fault["nodes"]:
                continue
            has_exited = fault["kind"] in (*KILL_KINDS, "drain")
            start_time = fault["start_time"] if not has_exited else find_record_end_time(
                fault | {"kind": "empty_disk"}, name, self._fault_log)
            is_late = fault["end_time"] + SETTLEMENT_SECONDS - start_time > LEASE_SECONDS
            if is_late or has_exited:
                omitted_periods.append((start_time - MAX_RECORD_DELAY_SECONDS, fault["end_time"],
                                        None if is_late else billed_count))
        for count, time in iterate_proven_deliveries(response, reference, self._fault_log):
            if not any(start_time < time < end_time and count != spooled_count
                       for start_time, end_time, spooled_count in omitted_periods):
                yield count, time

    def check(self):
        for index, previous_turn, accept_time, cached_count in self._later_turns:
            turn, previous = self._turns[index], self._turns.get(previous_turn["index"])
            if (not previous or previous.tenant != turn.tenant
                    or previous.start_time < self._upgrade_end_time
                    or accept_time > previous.start_time + HISTORY_LIFETIME_SECONDS):
                continue
            token_count = max([count for count, time in previous.deliveries
                               if time < previous_turn["time"]
                               and count <= previous_turn["token_count"]
                               and previous.prompt_length + count <= turn.prompt_length], default=0)
            expected_count = previous.prompt_length + token_count - 1
            if token_count and max(cached_count + 1, MIN_CACHED_TOKEN_COUNT) <= expected_count:
                yield "repaid_history", (
                    f"request {index} continues request {previous_turn['index']}: expected at "
                    f"least {expected_count} cached tokens; got {cached_count}")
