"""The seeded mix of requests and client behaviors."""

import random

VOCABULARY_SIZE = 8192
FIRST_TEXT_TOKEN = 6
CONTEXT_LENGTH = 4096
# Settings of PUT /admin/tenants/{name}. The last two tenants exceed their quotas.
UNLIMITED = {"max_streams": None, "expert_calls_per_second": None}
TENANT_LIMITS = [UNLIMITED] * 8 + [UNLIMITED | {"max_streams": 2},
                                   UNLIMITED | {"expert_calls_per_second": 10000}]
# Every second tenant has this cap, which no run reaches.
AMPLE_CAP = {"monthly_expert_calls": 10**14}
TENANT_WEIGHTS = [30, 15, 10, 8, 6, 5, 4, 4, 3, 3]
SUSPENDED_TENANT = 2  # With --suspensions.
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
    "reset": 2,  # Aborts the connection and never returns.
    "vanish": 3,  # Receives no more packets, and aborts the connection much later.
    "reboot": 2,  # Loses its socket without sending anything. The next segment gets a reset.
}
# With only these, billed calls must equal executed calls.
UNINTERRUPTED_BEHAVIORS = {"read", "abandon"}
ABORTING_BEHAVIORS = ("reset", "vanish", "reboot")
NON_STREAMING_BEHAVIORS = ("read", "abandon", "reread", "repeat", *ABORTING_BEHAVIORS)
WORDS = "the harbor river café night 東京 stone light über market 🙂 winter road".split()
# Short enough to occur, and most of them span two tokens.
STOP_STRINGS = ["n t", "e s", "r b", "s a", "t m", "ing ", "l d", "a k", "é"]
PROMPT_WEIGHTS = {"short": {"chat": 25, "text": 20, "tokens": 43, "prefix": 12},
                  "long": {"chat": 10, "tree": 87, "full_context": 3},
                  "conversations": {"chat": 10, "prefix": 25, "later_turn": 65}}
# Branches of the prefix tree diverge within KV pages of 64 positions, and at their boundaries.
SEGMENT_LENGTHS = [1, 63, 64, 65, 128, 256, 300, 512, 700]
MAX_TREE_DEPTH = 8


def draw_tokens(generator, count):
    return [generator.randrange(FIRST_TEXT_TOKEN, VOCABULARY_SIZE) for _ in range(count)]


def draw_tree_path(generator, name):
    """Returns the tokens from the root of the binary tree `name` to a random node."""
    tokens = []
    for _ in range(generator.randint(1, MAX_TREE_DEPTH)):
        segment_generator = random.Random(name)
        tokens += draw_tokens(segment_generator, segment_generator.choice(SEGMENT_LENGTHS))
        name += generator.choice("0001")
    return tokens


def draw_prompt(generator, kind_weights, prefix_name):
    """Returns the prompt's fields of a body, and for a later turn also `is_later_turn`."""
    text = " ".join(generator.choices(WORDS, k=generator.randint(1, 5)))
    kind, = generator.choices(list(kind_weights), kind_weights.values())
    if kind == "chat":
        return {"messages": [{"role": "user", "content": text}]}
    if kind == "text":
        return {"prompt": text}
    prefix, suffix_length = [], generator.randint(1, 16)
    if kind == "later_turn":
        return {"prompt": draw_tokens(generator, suffix_length), "is_later_turn": True}
    if kind == "prefix":
        prefix_generator = random.Random(prefix_name)
        prefix = draw_tokens(prefix_generator, prefix_generator.randint(64, 140))
    elif kind != "tokens":
        prefix = draw_tree_path(generator, prefix_name)
        suffix_length = (generator.choice([0, suffix_length, 300]) if kind == "tree"
                         else CONTEXT_LENGTH)
    return {"prompt": prefix + draw_tokens(generator, suffix_length)}


def extend_request(run_seed, request):
    """Adds logit adjustments to some requests, and sends most chats to /v1/responses."""
    generator = random.Random(f"extension {run_seed} {request['index']}")
    body = request["body"]
    if generator.random() < 0.3:
        # The biases make tokens repeat, so that the penalties change the output.
        body |= {"frequency_penalty": generator.uniform(-2, 2),
                 "presence_penalty": generator.uniform(-2, 2),
                 "logit_bias": {str(token): generator.uniform(2, 12)
                                for token in draw_tokens(generator, 4)}}
    if "messages" in body and "logprobs" not in body and generator.random() < 0.7:
        body["input"] = body.pop("messages")
        body["max_output_tokens"] = body.pop("max_tokens")
        body.pop("stream_options", None)


def make_request(run_seed, index, behaviors, prompts):
    """Returns request `index` of a run. Its `seed` is `index`, which identifies its ledger row."""
    generator = random.Random(f"request {run_seed} {index}")
    behavior = generator.choices(behaviors, [BEHAVIOR_WEIGHTS[name] for name in behaviors])[0]
    # All tenants use the same prefixes, so a cache that is shared between them would show.
    prefix_name = f"prefix {run_seed} {index // 1000} {generator.randrange(2)}"
    body = draw_prompt(generator, PROMPT_WEIGHTS[prompts], prefix_name)
    is_later_turn = body.pop("is_later_turn", False)
    is_long = behavior.startswith("pause") or generator.random() < 0.04
    max_tokens = generator.randint(60, 260) if is_long else generator.randint(1, 30)
    if "prompt" in body:
        body["prompt"] = body["prompt"][:CONTEXT_LENGTH - max_tokens]
    body |= {"max_tokens": max_tokens, "seed": index, "temperature": generator.choice([0, 0.7, 1]),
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
    return {"index": index, "behavior": behavior, "body": body, "is_later_turn": is_later_turn,
            "tenant": generator.choices(range(len(TENANT_LIMITS)), TENANT_WEIGHTS)[0],
            "idempotency_key": f"key-{index}" if has_key else None,
            "trigger_position": generator.randrange(max(1, body["max_tokens"] // 2)),
            "exchanges": []}
