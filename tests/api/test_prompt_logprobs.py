"""`echo`, `prompt_logprobs` and `max_tokens: 0`."""

import pytest

from harness.choices import assert_choices_match, join_choices
from harness.expectations import assert_error
from harness.load import wait_for_record

CALLS_PER_POSITION = 96
CONTEXT_LENGTH = 4096
BODY = {"prompt": "A café in 東京", "max_tokens": 3, "seed": 1, "ignore_eos": True,
        "return_token_ids": True}


def make_prompt(length):
    return [300 + 7 * index % 5000 for index in range(length)]


def test_logprobs_of_a_prompt_equal_those_of_its_generation(client):
    generated, = client.complete(BODY | {"max_tokens": 150, "logprobs": 3}).parse_json()["choices"]
    count = len(generated["prompt_token_ids"])

    scored, = client.complete({
        "prompt": generated["prompt_token_ids"] + generated["token_ids"], "max_tokens": 0,
        "echo": True, "logprobs": 3, "prompt_logprobs": 20}).parse_json()["choices"]

    assert scored["text"] == BODY["prompt"] + generated["text"]
    logprobs = scored["logprobs"]
    assert [logprobs[name][0] for name in ("tokens", "token_logprobs", "top_logprobs")] == [
        "<s>", None, None]
    generated["logprobs"]["text_offset"] = [
        len(BODY["prompt"]) + offset for offset in generated["logprobs"]["text_offset"]]
    assert {name: values[count:] for name, values in logprobs.items()} == generated["logprobs"]
    assert scored["prompt_logprobs"][0] is None
    for token, logprob, entries in zip(generated["token_ids"], logprobs["token_logprobs"][count:],
                                       scored["prompt_logprobs"][count:], strict=True):
        assert entries[str(token)]["logprob"] == logprob
        ranking = sorted(entries.values(), key=lambda entry: entry["rank"])
        assert [entry["rank"] for entry in ranking[:20]] == list(range(1, 21))
        assert ranking == sorted(ranking, key=lambda entry: -entry["logprob"])


@pytest.mark.parametrize("length", [1, 2, 65, 200])
@pytest.mark.parametrize("max_tokens", [0, 3])
def test_bill_has_every_layer_of_each_scored_position(cluster, client, length, max_tokens):
    body = BODY | {"prompt": make_prompt(length), "max_tokens": max_tokens, "echo": True,
                   "logprobs": 1, "prompt_logprobs": 2}
    references = cluster.run_reference([body])
    before = client.get_json("/v1/usage")

    stream = client.open_stream(body).read_to_end()
    result = client.complete(body).parse_json()  # Its prompt is in the prefix cache.

    assert_choices_match(join_choices(stream.events), references)
    assert_choices_match(result["choices"], references)
    call_count = CALLS_PER_POSITION * (length - 1 + max_tokens)
    record = wait_for_record(client, result["id"], "completed")
    assert references[0]["expert_calls"] == call_count
    assert stream.usage == result["usage"] == record["usage"] == {
        "prompt_tokens": length, "completion_tokens": max_tokens, "expert_calls": call_count,
        "total_tokens": length + max_tokens, "prompt_tokens_details": {"cached_tokens": 0}}
    assert record["usage_is_final"]
    after = client.get_json("/v1/usage")
    assert [after[name] - before[name] for name in ("completion_tokens", "expert_calls")] == [
        2 * max_tokens, 2 * call_count]


def test_scored_prompt_enters_the_prefix_cache(cluster, client):
    prompt = make_prompt(100)[::-1]
    client.open_stream({"prompt": prompt, "max_tokens": 0, "prompt_logprobs": 0}).read_to_end()

    with cluster.expect_cache_hits(99):
        usage = client.complete(BODY | {"prompt": prompt + [7]}).parse_json()["usage"]

    assert usage["prompt_tokens_details"]["cached_tokens"] == 99


def test_echo_alone_costs_nothing_more(client):
    plain = client.complete(BODY).parse_json()

    echoed = client.complete(BODY | {"echo": True}).parse_json()
    empty = client.complete(BODY | {"echo": True, "max_tokens": 0}).parse_json()

    assert echoed["choices"][0]["text"] == BODY["prompt"] + plain["choices"][0]["text"]
    assert echoed["usage"] == plain["usage"]
    assert (empty["choices"][0]["text"], empty["usage"]["expert_calls"]) == (BODY["prompt"], 0)


def test_chat_has_the_field_at_the_top_level(cluster, client):
    body = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 0, "prompt_logprobs": 1}
    reference, = cluster.run_reference([body])

    result = client.complete(body).parse_json()
    event, = client.open_stream(body).read_to_end().token_events

    assert result["prompt_logprobs"] == event["prompt_logprobs"] == reference["prompt_logprobs"]
    assert len(result["prompt_logprobs"]) == result["usage"]["prompt_tokens"]


def test_keyed_repeat_and_resume_are_billed_once(cluster):
    client = cluster.create_tenant(monthly_expert_calls=5000)
    body = {"prompt": make_prompt(70), "max_tokens": 0, "echo": True, "logprobs": 1}
    first = client.complete(body, {"Idempotency-Key": "a"}).parse_json()
    wait_for_record(client, first["id"], "completed")

    assert client.get_json("/v1/usage")["expert_calls"] == 69 * CALLS_PER_POSITION
    assert client.complete(body).parse_json(429)["error"]["code"] == "insufficient_quota"

    client = cluster.create_tenant()
    first = client.complete(body, {"Idempotency-Key": "a"}).parse_json()
    wait_for_record(client, first["id"], "completed")
    assert client.complete(body, {"Idempotency-Key": "a"}).parse_json() == first
    event, = client.resume_stream(first["id"]).read_to_end().token_events
    assert event["choices"][0]["logprobs"] == first["choices"][0]["logprobs"]
    assert client.resume_stream(first["id"], 0).read_to_end().positions == []
    assert client.get_json("/v1/usage")["expert_calls"] == 69 * CALLS_PER_POSITION


def test_prompt_may_fill_the_context(cluster, client):
    body = BODY | {"prompt": make_prompt(CONTEXT_LENGTH), "max_tokens": 0, "prompt_logprobs": 20}

    assert_choices_match(client.complete(body).parse_json()["choices"],
                         cluster.run_reference([body]))
    assert_error(client.complete(body | {"max_tokens": 1}), 400, "prompt")
    assert_error(client.complete(body | {"prompt": make_prompt(CONTEXT_LENGTH + 1)}), 400, "prompt")


@pytest.mark.parametrize("body, param", [
    (BODY | {"prompt_logprobs": 21}, "prompt_logprobs"),
    (BODY | {"max_tokens": 0, "logprobs": 1}, "max_tokens"),
    (BODY | {"max_tokens": 0, "echo": True, "min_tokens": 1}, "min_tokens"),
    ({"messages": [{"role": "user", "content": "Hi"}], "echo": True}, "echo"),
    ({"input": "Hi", "prompt_logprobs": 0}, "prompt_logprobs")])
def test_invalid_combination_is_named(client, body, param):
    assert_error(client.complete(body), 400, param)
