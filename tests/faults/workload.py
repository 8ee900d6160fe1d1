"""The seeded mix of requests and client behaviors."""

import random

VOCABULARY_SIZE = 8192
FIRST_TEXT_TOKEN = 6
# Settings of PUT /admin/tenants/{name}. The last two tenants exceed their quotas.
UNLIMITED = {"max_streams": None, "expert_calls_per_second": None}
TENANT_LIMITS = [UNLIMITED] * 8 + [UNLIMITED | {"max_streams": 2},
                                   UNLIMITED | {"expert_calls_per_second": 10000}]
TENANT_WEIGHTS = [30, 15, 10, 8, 6, 5, 4, 4, 3, 3]
BEHAVIOR_WEIGHTS = {
    "read": 52,  # Reads to the end, and resumes after every failure.
    "abandon": 12,  # Reads to the end, but never resumes.
    "reread": 4,  # Reads to the end, then once more from a random position.
    "repeat": 4,  # Sends one Idempotency-Key on two connections at once.
    "reconnect": 6,  # Closes the connection mid-stream and resumes.
    "take_over": 4,  # Resumes while the first connection is still open.
    "cancel": 6,
    "close": 3,  # Closes the connection mid-stream and never returns.
    "half_close": 4,  # The same, but counts the tokens that still arrive.
    "pause": 3,  # Stops reading for some seconds, with a small receive buffer.
    "pause_and_cancel": 2,
}
# With only these, billed calls must equal executed calls.
UNINTERRUPTED_BEHAVIORS = {"read", "abandon"}
NON_STREAMING_BEHAVIORS = ("read", "abandon", "reread", "repeat")
WORDS = "the harbor river café night 東京 stone light über market 🙂 winter road".split()
# Short enough to occur, and most of them span two tokens.
STOP_STRINGS = ["n t", "e s", "r b", "s a", "t m", "ing ", "l d", "a k", "é"]


def draw_tokens(generator, count):
    return [generator.randrange(FIRST_TEXT_TOKEN, VOCABULARY_SIZE) for _ in range(count)]


def draw_prompt(generator, prefix_name):
    """Returns the prompt's fields of a body, and the length of its shared prefix."""
    text = " ".join(generator.choices(WORDS, k=generator.randint(1, 5)))
    kind = generator.choices(["chat", "text", "tokens", "prefix"], [25, 20, 43, 12])[0]
    if kind == "chat":
        return {"messages": [{"role": "user", "content": text}]}, 0
    if kind == "text":
        return {"prompt": text}, 0
    prefix = []
    if kind == "prefix":
        prefix_generator = random.Random(prefix_name)
        prefix = draw_tokens(prefix_generator, prefix_generator.randint(64, 140))
    return {"prompt": prefix + draw_tokens(generator, generator.randint(1, 16))}, len(prefix)


def make_request(run_seed, index, behaviors):
    """Returns request `index` of a run. Its `seed` is `index`, which identifies its ledger row."""
    generator = random.Random(f"request {run_seed} {index}")
    behavior = generator.choices(behaviors, [BEHAVIOR_WEIGHTS[name] for name in behaviors])[0]
    # All tenants use the same prefixes, so a cache that is shared between them would show.
    prefix_name = f"prefix {run_seed} {index // 1000} {generator.randrange(2)}"
    body, prefix_length = draw_prompt(generator, prefix_name)
    is_long = behavior.startswith("pause") or generator.random() < 0.04
    body |= {"max_tokens": generator.randint(60, 260) if is_long else generator.randint(1, 30),
             "seed": index, "temperature": generator.choice([0, 0.7, 1]),
             "ignore_eos": generator.random() < 0.5, "return_token_ids": True}
    if generator.random() < 0.2:
        body |= {"top_p": 0.9, "top_k": 40}
    if generator.random() < 0.2:
        body["stop"] = generator.sample(STOP_STRINGS, 3)
    if generator.random() < 0.1:
        body |= {"logprobs": True, "top_logprobs": 2} if "messages" in body else {"logprobs": 2}
    if behavior not in NON_STREAMING_BEHAVIORS or generator.random() < 0.8:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    has_key = behavior == "repeat" or generator.random() < 0.5
    return {"index": index, "behavior": behavior, "body": body,
            "tenant": generator.choices(range(len(TENANT_LIMITS)), TENANT_WEIGHTS)[0],
            "idempotency_key": f"key-{index}" if has_key else None,
            "prefix_name": prefix_name, "prefix_length": prefix_length,
            "trigger_position": generator.randrange(max(1, body["max_tokens"] // 2)),
            "exchanges": []}
