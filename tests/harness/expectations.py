"""Assertions that several test files share."""

LAYER_COUNT = 24
EXPERTS_PER_TOKEN = 4


def count_expert_calls(prompt_tokens, cached_tokens, completion_tokens):
    """The documented billing formula."""
    if completion_tokens == 0:
        return 0
    return EXPERTS_PER_TOKEN * ((LAYER_COUNT - 1) * (prompt_tokens - cached_tokens - 1)
                                + LAYER_COUNT * completion_tokens)


def assert_usage(usage, completion_tokens):
    assert usage["completion_tokens"] == completion_tokens
    assert usage["total_tokens"] == usage["prompt_tokens"] + completion_tokens
    assert usage["expert_calls"] == count_expert_calls(
        usage["prompt_tokens"], usage["prompt_tokens_details"]["cached_tokens"], completion_tokens)


def assert_stream_matches(stream, reference):
    """Checks a stream that was read from position 0 to its end against the reference's result."""
    assert stream.is_done, stream.events[-1:]
    assert stream.positions == list(range(len(reference["token_ids"])))
    assert stream.token_ids == reference["token_ids"]
    assert stream.text == reference["text"]
    assert stream.finish_reason == reference["finish_reason"]
    assert_usage(stream.usage, len(reference["token_ids"]))
    assert reference["expert_calls"] == count_expert_calls(
        stream.usage["prompt_tokens"], 0, len(reference["token_ids"]))


def assert_error(response, status, param=None):
    """Checks the shape of a non-retryable error and returns it."""
    error = response.parse_json(status)["error"]
    assert set(error) == {"message", "type", "param", "code", "retryable"}
    assert error["retryable"] is False
    if param is not None:
        assert error["param"] == param
        assert param in error["message"]
    return error
