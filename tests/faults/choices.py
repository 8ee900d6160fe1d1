"""Draws requests with `n`, `echo`, `prompt_logprobs` and `max_tokens: 0`."""

import random

from faults.capped_tenants import BEHAVIORS
from faults.constraints import constrain_request
from faults.workload import make_request

# The requests of a tenant reach about a third of these caps.
CHOICE_CAP_RANGE = (10000, 250000)


def make_choice_request(run_seed, index):
    request = make_request(f"choices {run_seed}", index, [*BEHAVIORS, "reread"], "short")
    generator = random.Random(f"choices {run_seed} {index}")
    body = request["body"]
    if generator.random() < 0.3:
        constrain_request(run_seed, request)
    body["n"] = generator.choice([1, 2, 3, 5])
    if generator.random() < 0.5:
        body["prompt_logprobs"] = generator.randint(0, 2)
    if "prompt" in body and generator.random() < 0.5:
        body |= {"echo": True, "logprobs": generator.choice([None, 0, 1])}
    if ("echo" in body or "prompt_logprobs" in body) and generator.random() < 0.3:
        body |= {"max_tokens": 0, "min_tokens": 0}
    position_count = body["n"] * max(1, body["max_tokens"])
    return request | {"tenant": 0,
                      "trigger_position": generator.randrange(max(1, position_count // 2))}
