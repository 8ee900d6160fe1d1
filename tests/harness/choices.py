"""Compares responses that have several choices with the reference's results."""


def list_stream_order(references):
    """Returns the choice of each position of a stream: the unfinished choices take turns."""
    return [index for _, index in sorted(
        (turn, index) for index, reference in enumerate(references)
        for turn in range(max(1, len(reference["token_ids"]))))]


def get_text(choice):
    if "text" in choice:
        return choice["text"]
    return (choice["delta"] if "delta" in choice else choice["message"]).get("content") or ""


def join_choices(events):
    """Returns the choices of a stream in the form of a completions body."""
    choices = {}
    for event in events:
        for part in event.get("choices", []):
            choice = choices.setdefault(part["index"], {
                "index": part["index"], "text": "", "token_ids": [], "logprobs": None})
            choice["text"] += get_text(part)
            choice["token_ids"] += part.get("token_ids", [])
            choice["finish_reason"] = part["finish_reason"]
            if logprobs := part["logprobs"]:
                choice["logprobs"] = {
                    name: values if choice["logprobs"] is None or values is None
                    else choice["logprobs"][name] + values for name, values in logprobs.items()}
            if "prompt_logprobs" in part:
                choice["prompt_logprobs"] = part["prompt_logprobs"]
    return [choices[index] for index in sorted(choices)]


def summarize_choice(choice):
    return {"text": get_text(choice)} | {name: choice.get(name) for name in (
        "token_ids", "finish_reason", "logprobs", "prompt_logprobs")}


def assert_choices_match(choices, references):
    assert [choice["index"] for choice in choices] == list(range(len(references)))
    assert list(map(summarize_choice, choices)) == list(map(summarize_choice, references))
