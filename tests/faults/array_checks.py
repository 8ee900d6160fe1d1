"""Checks of the requests of arrays.py. Each yields (rule, message) for every violation."""

import collections

from faults.arrays import CONNECTION_COUNT
from faults.history import SETTLEMENT_SECONDS, Response
from harness.expectations import count_expert_calls
from harness.program import run_reference


def list_generations(request):
    return [response for response in map(Response, request["exchanges"]) if response.is_generation]


def list_answers(request):
    return [response for response in list_generations(request) if response.is_successful]


def add_array_references(requests, model_directory):
    """Gives each answered request the `seed` of its first answer, and the `references` for it."""
    bodies = []
    for request in requests:
        if answers := list_answers(request):
            request["seed"] = int(answers[0].headers["x-seed"])
            bodies += [request["body"] | {"prompt": prompt, "seed": request["seed"]}
                       for prompt in request["body"]["prompt"]]
    results = iter(run_reference(model_directory, bodies))
    for request in requests:
        if "seed" in request:
            request["references"] = [next(results) for _ in request["body"]["prompt"]]


def check_stream(response, reference):
    """Each repeat starts at position 0. An interrupted one has a prefix of the output."""
    received = [(token.position, token.token_id) for token in response.tokens]
    expected = list(enumerate(reference["token_ids"]))
    if received != (expected if response.is_done else expected[:len(received)]):
        yield "wrong_token", f"expected {expected}; got {received}"
    text = "".join(token.text for token in response.tokens)
    if text != (reference["text"] if response.is_done else reference["text"][:len(text)]):
        yield "wrong_text", f"expected {reference['text']!r}; got {text!r}"


def check_answers(request):
    for log in request["exchanges"]:
        if log["status"] not in (None, 200, 503):
            yield "unexpected_status", f"got {log['status']}: {log['content']}"
    answers = list_answers(request)
    if len(answers) != CONNECTION_COUNT:
        yield "never_completed", f"expected {CONNECTION_COUNT} answers; got {len(answers)}"
    generations = list_generations(request)
    identities = {(response.request_id, response.headers["x-seed"]) for response in generations}
    if len(identities) > 1:
        yield "request_id", f"expected one id and seed; got {identities}"
    if answers and "stream" in request["body"]:
        for response in generations:
            yield from check_stream(response, *request["references"])
        return
    for answer in answers:
        received, expected = ([(choice["token_ids"], choice["text"]) for choice in choices]
                              for choices in (answer.json["choices"], request["references"]))
        if received != expected:
            yield "wrong_token", f"expected {expected}; got {received}"


def check_array_bills(request, rows, fault_log):
    """Each prompt has one row. It bills the whole output, unless every body met a fault."""
    lengths = list(map(len, request["body"]["prompt"]))
    usages = {row["usage"]["prompt_tokens"]: row["usage"] for row in rows}
    if len(rows) != len(lengths) or set(usages) != set(lengths):
        yield ("lost_request" if len(rows) < len(lengths) else "duplicate_request",
               f"expected prompts of {lengths} tokens; got {rows}")
        return
    is_delivery_known = "stream" in request["body"] or fault_log.is_known and not all(
        fault_log.find_gateway_faults(answer, answer.end_time + SETTLEMENT_SECONDS)
        for answer in list_answers(request))
    for length, reference in zip(lengths, request["references"]):
        usage, token_count = usages[length], len(reference["token_ids"])
        billed_count = usage["completion_tokens"]
        if usage["expert_calls"] != count_expert_calls(length, 0, billed_count):
            yield "wrong_bill", f"got {usage}"
        if billed_count > token_count or (is_delivery_known and billed_count < token_count):
            yield ("overbilled" if billed_count > token_count else "underbilled",
                   f"expected {token_count} tokens; got {usage}")


def check_arrays(arrays, fault_log):
    rows_by_seed = collections.defaultdict(list)
    for row in arrays["rows"]:
        rows_by_seed[row["seed"]].append(row)
    for request in arrays["requests"]:
        violations = list(check_answers(request))
        if "seed" in request:
            violations += check_array_bills(request, rows_by_seed.pop(request["seed"], []),
                                            fault_log)
        for rule, message in violations:
            yield rule, f"array {request['index']}: {message}"
    for rows in rows_by_seed.values():
        yield "unknown_row", f"no answer has the seed of {rows}"
