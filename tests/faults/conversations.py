"""Builds the prompts of later turns from what the clients have received."""

import collections
import json
import random
import time
from typing import Any

from faults.workload import CONTEXT_LENGTH

Record = dict[str, Any]

RECENT_REQUEST_COUNT = 6
# These turns continue another tenant's conversation, which must not be cached for them.
FOREIGN_TURN_FRACTION = 0.1


def get_received_tokens(request: Record) -> list[int]:
    """Returns the output that has reached the client's TCP stack so far, billed or not."""
    tokens: dict[int, int] = {}
    for log in request["exchanges"]:
        for part in (log, log.get("unread") or log):
            texts = [data for _, data in part["events"] if data != "[DONE]"]
            for message in map(json.loads, [*texts, part["content"] or "{}"]):
                for choice in message.get("choices", []):
                    tokens.update(enumerate(choice.get("token_ids") or [],
                                            message.get("position", 0)))
    return [token for _, token in sorted(tokens.items())]


class Conversations:
    """The recent requests with prompts of token ids, running or ended, by tenant."""

    def __init__(self) -> None:
        self._requests: dict[int, collections.deque[Record]] = collections.defaultdict(
            lambda: collections.deque(maxlen=RECENT_REQUEST_COUNT))

    def add_request(self, request: Record) -> None:
        """If `request` is a later turn, prepends a recent prompt and its output to its prompt."""
        body = request["body"]
        if not isinstance(body.get("prompt"), list):
            return
        if request["is_later_turn"]:
            generator = random.Random(f"turn {request['index']}")
            tenant = request["tenant"] ^ (generator.random() < FOREIGN_TURN_FRACTION)
            if self._requests[tenant]:
                previous = generator.choice(self._requests[tenant])
                reply = get_received_tokens(previous)
                prompt = previous["body"]["prompt"] + reply + body["prompt"]
                request["previous_turn"] = {"index": previous["index"], "time": time.time(),
                                            "token_count": len(reply)}
                body["prompt"] = prompt[:CONTEXT_LENGTH - body["max_tokens"]]
        self._requests[request["tenant"]].append(request)
