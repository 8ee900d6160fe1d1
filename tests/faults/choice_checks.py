"""Checks of the requests of choices.py. Each yields (rule, message) for every violation."""

import itertools

from faults import stream_checks
from faults.cap_checks import check_cap, check_progress, is_cap_error, list_requests
from faults.constraints import check_json_outputs
from faults.delivery_bounds import count_proven_tokens
from faults.ledger_checks import get_cached_tokens
from faults.partial_body import read_token_bytes
from harness.choices import get_text, join_choices, list_stream_order
from harness.expectations import EXPERTS_PER_TOKEN, LAYER_COUNT, count_expert_calls
from harness.program import run_reference


def add_choice_references(tenants, model_directory):
    """Gives each request a `reference` that is a list with the result of each choice."""
    records = [record for tenant in tenants for record in tenant["requests"]]
    results = run_reference(model_directory, [record["body"] for record in records])
    token_bytes = read_token_bytes(model_directory)
    for record, result in zip(records, results):
        record["reference"] = result if record["body"]["n"] > 1 else [result]
        for reference in record["reference"]:  # With `echo`, `text` also has the prompt.
            reference["output_text"] = b"".join(
                token_bytes[token] for token in reference["token_ids"]).decode(errors="replace")


def list_choice_order(request):
    order = list_stream_order(request.reference)
    return order if "stream" in request.body else sorted(order)


def count_calls(body, usage, position_count):
    """The documented billing formula."""
    token_count = position_count if body["max_tokens"] else 0
    if "prompt_logprobs" in body or (body.get("echo") and body["logprobs"] is not None):
        return bool(position_count) * EXPERTS_PER_TOKEN * LAYER_COUNT * (
            usage["prompt_tokens"] - 1 + token_count)
    return count_expert_calls(usage["prompt_tokens"], get_cached_tokens(usage), token_count)


def check_choice(choice, reference, is_whole):
    """A choice that is not whole has a prefix of each of the reference's sequences."""
    pairs = [(get_text(choice), reference["text"]), (choice["token_ids"], reference["token_ids"]),
             *(((choice["logprobs"] or {}).get(name) or [], values or [])
               for name, values in reference.get("logprobs", {}).items())]
    for received, expected in pairs:
        if received != (expected if is_whole else expected[:len(received)]):
            yield "wrong_token", f"expected {expected}; got {received} in choice {choice['index']}"


def check_prompt_logprobs(request, message):
    """`message` has position 0. Chat has the field at the top level."""
    received = (message["choices"][0] if "prompt" in request.body else message).get(
        "prompt_logprobs")
    if received != request.reference[0].get("prompt_logprobs"):
        yield "wrong_logprobs", f"got the prompt_logprobs {received}"


def check_events(request):
    """Every connection has the same event at a position, and together they have the choices."""
    order, events = list_choice_order(request), {}
    for response in request.generations:
        response.chunks = list(itertools.dropwhile(stream_checks.is_role_chunk, response.chunks))
        for chunk in response.chunks:
            if (position := chunk.get("position")) is None:
                continue
            choice, = chunk["choices"]
            first_chunk = events.setdefault(position, chunk)
            if [choice["index"]] != order[position:position + 1] or (
                    [choice] != first_chunk["choices"]):
                yield "wrong_token", f"got {chunk} and {first_chunk}; the order is {order}"
            if position == 0:
                yield from check_prompt_logprobs(request, chunk)
    yield from stream_checks.check_order(request)
    for choice in join_choices(events[position] for position in sorted(events)):
        yield from check_choice(choice, request.reference[choice["index"]],
                                is_whole=choice["index"] not in order[len(events):])


def check_ending(request, response):
    choices = [choice for message in [*response.chunks, response.json]
               for choice in message.get("choices", []) if choice["finish_reason"]]
    if [choice["index"] for choice in choices] != list(range(request.body["n"])):
        yield "wrong_ending", f"expected {request.body['n']} choices; got {choices}"
    is_cancelled = any(other.kind == "cancel" for other in request.responses)
    for choice, reference in zip(choices, request.reference):
        is_whole = not (is_cancelled and choice["finish_reason"] == "cancelled")
        if is_whole and choice["finish_reason"] != reference["finish_reason"]:
            yield "wrong_ending", f"expected {reference['finish_reason']}; got {choice}"
        if response.whole_choice:
            yield from check_choice(choice, reference, is_whole)
    if response.whole_choice and response.received_count:
        yield from check_prompt_logprobs(request, response.json)
    if response.usage and not is_cancelled and (
            response.is_done or request.row["status"] == "completed"):
        if response.usage != request.row["usage"]:
            yield "wrong_bill", f"the client got {response.usage}; the ledger has {request.row}"


def get_position_bounds(request, row, fault_log):
    """As get_delivery_bounds(), but a partial body may have delivered any number."""
    least = most = 0
    for attempt in request.attempts:
        response = attempt.include_unread_data()
        if not response.is_generation or response.request_id != row["id"]:
            continue
        if response.partial_content:
            most = len(list_choice_order(request))
            continue
        least = max(least, count_proven_tokens(response, None, fault_log))
        most = max(most, response.received_count, response.has_text_of_incomplete_event)
    return least, most


def check_bill(request, row, fault_log):
    usage, body = row["usage"], request.body
    least, most = get_position_bounds(request, row, fault_log)
    position_count = len(list_choice_order(request))
    if row["status"] == "completed":
        least = position_count
    allowed = [(count if body["max_tokens"] else 0, count_calls(body, usage, count))
               for count in range(least, most + 1)]
    if (usage["completion_tokens"], usage["expert_calls"]) not in allowed:
        yield "wrong_bill", f"expected the bill of {least} to {most} positions; got {row}"
    uncached_usage = usage | {"prompt_tokens_details": {"cached_tokens": 0}}
    if count_calls(body, uncached_usage, position_count) != sum(
            reference["expert_calls"] for reference in request.reference):
        yield "wrong_bill", f"the reference made other calls than {usage} implies"
    if row["status"] == "running" or (row["status"] == "failed" and not (
            row["error"]["retryable"] or is_cap_error(row["error"]))):
        yield "no_outcome", f"expected a terminal state that is retryable if failed; got {row}"


def check_request(request, fault_log):
    if request.request_id and not request.row:
        yield "lost_request", f"the ledger has no row {request.request_id}"
        return
    if request.idempotency_key and len(request.rows) > 1:
        yield "duplicate_request", f"one Idempotency-Key has the rows {request.rows}"
    for response in request.attempts:
        if response.is_successful:
            yield from check_ending(request, response)
    yield from check_events(request)
    for reference in request.reference:
        yield from check_json_outputs(request.body, reference | {"text": reference["output_text"]})
    for row in request.rows:
        yield from check_bill(request, row, fault_log)


def count_largest_delivery(request):
    position_count = 1 if "stream" in request.body else len(list_choice_order(request))
    return max([count_calls(request.body, row["usage"], position_count) for row in request.rows],
               default=0)


def check_choice_tenants(tenants, fault_log, bounds=None):
    for tenant in tenants:
        requests = list_requests(tenant)
        for request in requests:
            for rule, message in itertools.chain(check_progress(request, fault_log, bounds),
                                                 check_request(request, fault_log)):
                yield rule, f"request {request.index} with choices ({request.behavior}): {message}"
        yield from check_cap(tenant, requests, count_largest_delivery)
