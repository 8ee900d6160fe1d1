"""Checks of what clients received. Each yields (rule, message) for every violation."""

from faults.client import NON_RESUMING_BEHAVIORS
from faults.history import get_choice_text
from faults.workload import TENANT_LIMITS, UNLIMITED

MAX_RETRY_AFTER_SECONDS = 60
# The text with which the model of --imported starts its calls. It is withheld like a stop string.
TEXT_MARKER = "<tool_call>"
EXPECTED_STATUSES = {"post": (200, 409, 429, 503), "resume": (200, 409, 429, 503),
                     "cancel": (200, 503), "lookup": (200, 503), "foreign_call": (404, 503)}


def slice_logprobs(logprobs, position):
    return logprobs and {name: values and values[position:position + 1]
                         for name, values in logprobs.items()}


def is_role_chunk(chunk):
    """Whether it has the form of a chat stream's first chunk: a role, and no output."""
    choice, *_ = chunk.get("choices") or [{}]
    return (choice.get("delta") in [{"role": "assistant", "content": text} for text in ("", None)]
            and not any(map(choice.get, ("finish_reason", "logprobs", "token_ids"))))


def check_order(request):
    for response in request.generations:
        for expected, token in enumerate(response.tokens, response.starting_after + 1):
            if token.position != expected:
                rule = "duplicate_position" if token.position < expected else "gap"
                yield rule, f"expected position {expected}; got {token.position}"
                break
        has_token = ["position" in chunk for index, chunk in enumerate(response.chunks)
                     if index or not is_role_chunk(chunk)]
        if has_token != sorted(has_token, reverse=True):
            yield "token_after_end", "a token follows a terminal event"
        request_ids = {response.request_id} | {
            chunk["id"] for chunk in response.chunks if "id" in chunk}
        if request_ids != {request.request_id}:
            yield "request_id", f"expected only {request.request_id}; got {request_ids}"


def check_tokens(request):
    reference = request.reference
    texts = {}
    for response in request.generations:
        if choice := response.whole_choice:
            received = (choice["token_ids"], get_choice_text(choice), choice["logprobs"])
            expected = (reference["token_ids"], reference["text"], reference.get("logprobs"))
            if received != expected:
                yield "wrong_token", f"expected {expected}; got {received}"
        for token in response.tokens:
            expected_ids = reference["token_ids"][token.position:token.position + 1]
            if [token.token_id] != expected_ids:
                yield "wrong_token", f"expected {expected_ids}; got {token}"
            elif token.logprobs != slice_logprobs(reference.get("logprobs"), token.position):
                yield "wrong_logprobs", f"got {token}"
            if texts.setdefault(token.position, token.text) != token.text:
                yield "wrong_text", f"first got {texts[token.position]!r}, then {token}"
    text = "".join(texts[position] for position in sorted(texts))
    is_whole = len(texts) == len(reference["token_ids"])
    if text != (reference["text"] if is_whole else reference["text"][:len(text)]):
        yield "wrong_text", f"expected {reference['text']!r}; got {text!r}"


def list_delimiters(request):
    """Returns the strings whose prefixes are withheld."""
    return request.body.get("stop", []) + [TEXT_MARKER] * ("tools" in request.body)


def is_cut_inside_delimiter(request, text, token_count):
    """Whether text is exactly that of token_count tokens, which begin what ends the content."""
    reference = request.reference
    delimiters = [delimiter for delimiter in list_delimiters(request)
                  if delimiter == TEXT_MARKER or reference["finish_reason"] == "stop"]
    return (token_count < len(reference["token_ids"])
            and text == b"".join(reference["token_bytes"][:token_count]).decode(errors="replace")
            and any(((reference["content"] or "") + delimiter[:-1]).startswith(text)
                    for delimiter in delimiters))


def check_repeated_output(request):
    """The last event of /v1/responses has the delivered output, also after a resume."""
    reference = request.reference
    for response in request.generations:
        if not (response.chunks and response.chunks[-1].get("has_whole_output")):
            continue
        choice, = response.chunks[-1]["choices"]
        token_count = max(response.received_count, response.starting_after + 1)
        if choice["token_ids"] != reference["token_ids"][:token_count]:
            yield "wrong_token", f"expected {reference['token_ids'][:token_count]}; got {choice}"
        length = len(choice["text"]) if token_count < len(reference["token_ids"]) else None
        if choice["text"] != reference["text"][:length] and not (
                response.finish_reason == "cancelled"
                and is_cut_inside_delimiter(request, choice["text"], token_count)):
            yield "wrong_text", f"expected {reference['text']!r}; got {choice}"


def check_withheld_text(request):
    """A delta without a position is the rest of a cancelled text, and no other text is added."""
    is_cancelled = any(response.kind == "cancel" for response in request.responses)
    for response in request.generations:
        texts = [chunk["withheld_text"] for chunk in response.chunks if "withheld_text" in chunk]
        may_be_cancelled = response.finish_reason == "cancelled" or (
            is_cancelled and response.ending != "complete" and not response.finish_reason)
        if texts and not (may_be_cancelled and len(texts) == 1 and texts[0] and any(
                delimiter[:-1].startswith(texts[0]) for delimiter in list_delimiters(request))):
            yield "wrong_text", f"no cancel explains the deltas without a position {texts}"
        if response.chunks and response.chunks[-1].get("has_whole_output"):
            whole_text = response.chunks[-1]["choices"][0]["text"]
            text = "".join([*(token.text for token in response.tokens), *texts])
            if not (whole_text == text if response.starting_after < 0
                    else whole_text.endswith(text)):
                yield "wrong_text", f"the deltas have {text!r}; the last event has {whole_text!r}"


def check_endings(request, fault_log):
    is_cancelled = any(response.kind == "cancel" for response in request.responses)
    token_count = len(request.reference["token_ids"])
    for response in request.generations:
        if response.finish_reason == "cancelled":
            if not is_cancelled:
                yield "wrong_ending", "finish_reason is cancelled without a cancel call"
        elif response.is_successful or response.finish_reason:
            ending = (response.finish_reason,
                      max(response.received_count, response.starting_after + 1))
            if ending != (request.reference["finish_reason"], token_count):
                yield "wrong_ending", (f"expected {request.reference['finish_reason']} after "
                                       f"{token_count} tokens; got {ending}")
    yield from check_interrupted_endings(request, fault_log)
    yield from check_completion(request)


def check_interrupted_endings(request, fault_log):
    is_cancelled = any(response.kind == "cancel" for response in request.responses)
    for response in request.generations:
        if response.is_successful or response.finish_reason:
            continue
        if response.error:
            if not (response.error["retryable"] or is_cancelled
                    or request.is_suspension(response.error)
                    or request.is_cap_error(response.error)):
                yield "wrong_ending", f"the error is not retryable: {response.error}"
        elif response.ending == "complete":
            yield "silent_ending", "the response ended without a terminal event"
        elif response.ending == "dropped" and fault_log.is_known:
            # The gateway resets a connection whose last tokens are not acknowledged in time.
            is_expected = response.half_close_time or response.is_paused
            faults = fault_log.find_gateway_faults(response, response.end_time)
            if not is_expected and all(fault["kind"] in ("drain", "cut_link") for fault in faults):
                yield "silent_ending", "a live gateway dropped the connection"


def check_completion(request):
    if (request.generations and request.behavior not in NON_RESUMING_BEHAVIORS
            and not any(response.is_successful or response.status == 409
                        or request.is_cap_error(response.error) for response in request.attempts)):
        yield "never_completed", "the client resumed until its deadline"


def check_statuses(request):
    is_cancelled = any(response.kind == "cancel" for response in request.responses)
    for response in request.responses:
        if response.tls_error:
            yield "tls_error", f"{response.kind} got {response.tls_error}"
        if response.status is None or (response.status == 403 and (
                request.is_suspension(response.error)
                or request.may_be_suspended and response.ending != "complete")):
            continue
        description = f"{response.kind} got {response.status}: {response.content}"
        if response.status == 404 and response.kind != "foreign_call":
            yield "lost_request", description
        elif (response.status not in EXPECTED_STATUSES[response.kind]
              or (response.status == 409 and not is_cancelled)):
            yield "unexpected_status", description
        elif response.status == 429 and TENANT_LIMITS[request.tenant] == UNLIMITED:
            yield "throttled_without_quota", description
        elif response.status in (429, 503) and response.error:
            retry_after = int(response.headers.get("retry-after", -1))
            if not response.error["retryable"] or not 0 <= retry_after <= MAX_RETRY_AFTER_SECONDS:
                yield "no_retry_hint", f"{description}, Retry-After {retry_after}"


def check_cancellation(request):
    """No connection is accepted once a response has reported the request as cancelled."""
    cancel_time = min([response.end_time for response in request.responses
                       if "cancelled" in (response.finish_reason, response.json.get("status"))],
                      default=float("inf"))
    for response in request.generations:
        if response.start_time > cancel_time:
            yield "resumed_after_cancel", f"expected 409; a {response.kind} got 200"
