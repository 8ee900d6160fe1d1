"""Checks that a tenant has paid for every prompt token that it got from the prefix cache."""

import array
import bisect
import collections

from faults.ledger_checks import get_cached_tokens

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
