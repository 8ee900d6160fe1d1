"""Completions and chat completions equal the reference, in OpenAI's format."""

import concurrent.futures
import time

import pytest

from harness.expectations import assert_stream_matches, assert_usage
from harness.load import NO_ADMISSION_LIMITS

MESSAGES = [{"role": "system", "content": "Be brief."},
            {"role": "user", "content": "Où est 東京? 🙂"}]
PROMPTS = {"completions": {"prompt": "Once upon a time"}, "chat": {"messages": MESSAGES}}
SAMPLING = {"max_tokens": 24, "temperature": 1, "seed": 7, "ignore_eos": True}
BODY = PROMPTS["completions"] | SAMPLING


@pytest.fixture(params=PROMPTS)
def body(request):
    return PROMPTS[request.param] | SAMPLING


def get_text(choice):
    return choice["message"]["content"] if "message" in choice else choice["text"]


def join_logprobs(stream, name):
    return [value for event in stream.token_events
            for value in event["choices"][0]["logprobs"][name]]


@pytest.mark.sanitizer
@pytest.mark.parametrize("parameters", [
    {"temperature": 0}, {"temperature": 0.7}, {"temperature": 2}, {"top_p": 0.5}, {"top_k": 3},
    {"top_k": 40, "top_p": 0.9}, {"seed": -5}, {"seed": 2**64 - 1}, {"max_tokens": 1}], ids=str)
def test_stream_matches_reference(cluster, client, body, parameters):
    body |= parameters
    assert_stream_matches(client.open_stream(body).read_to_end(), *cluster.run_reference([body]))


@pytest.mark.sanitizer
def test_concurrent_streams_match_reference(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    bodies = [SAMPLING | {"prompt": [1] + [300 + 256 * index + offset % 200
                                           for offset in range(1 + 17 * index)], "seed": index}
              for index in range(16)]

    def read_stream(index):
        client = cluster.make_client(tenant=index % 2, gateway=index // 2 % 2)
        return client.open_stream(bodies[index]).read_to_end()

    with concurrent.futures.ThreadPoolExecutor(len(bodies)) as executor:
        streams = list(executor.map(read_stream, range(len(bodies))))
    for stream, reference in zip(streams, cluster.run_reference(bodies)):
        assert_stream_matches(stream, reference)


@pytest.mark.sanitizer
def test_non_streaming_response_matches_reference(cluster, client, body):
    (reference,) = cluster.run_reference([body])
    response = client.complete(body | {"return_token_ids": True})
    result = response.parse_json()

    assert response.headers["content-type"].startswith("application/json")
    assert result["id"] == response.headers["x-request-id"]
    assert result["object"] == ("chat.completion" if "messages" in body else "text_completion")
    assert result["model"] == cluster.read_description()["model"]
    assert abs(result["created"] - time.time()) < 600
    (choice,) = result["choices"]
    assert (choice["index"], choice["logprobs"], choice["finish_reason"]) == (0, None, "length")
    assert choice["token_ids"] == reference["token_ids"]
    assert get_text(choice) == reference["text"]
    assert_usage(result["usage"], 24)


def test_system_fingerprint_is_the_same_in_a_body_and_a_stream(client):
    body = {"prompt": "Hi", "max_tokens": 2}

    fingerprint = client.complete(body).parse_json()["system_fingerprint"]

    assert fingerprint.startswith("fp_") and int(fingerprint[3:], 16) != 0
    assert [event["system_fingerprint"] for event in
            client.open_stream(body).read_to_end().events[-2:]] == [fingerprint] * 2


def test_stream_has_openai_format(client, body):
    stream = client.open_stream(body).read_to_end()
    is_chat = "messages" in body

    assert stream.headers["content-type"].startswith("text/event-stream")
    assert stream.headers["x-accel-buffering"] == "no"
    assert {(event["id"], event["created"], event["object"]) for event in stream.events} == {
        (stream.request_id, stream.events[0]["created"],
         "chat.completion.chunk" if is_chat else "text_completion")}
    assert stream.events[1 if is_chat else 0:-2] == stream.token_events
    assert all(event["usage"] is None for event in stream.events[:-1])
    assert stream.events[-1]["choices"] == []
    first = stream.events[0]
    prompt_token_ids = (first if is_chat else first["choices"][0])["prompt_token_ids"]
    prompt = PROMPTS["chat" if is_chat else "completions"]
    assert prompt_token_ids == client.post_json("/tokenize", prompt)["tokens"]
    assert stream.usage["prompt_tokens"] == len(prompt_token_ids)
    if is_chat:
        assert first["choices"][0]["delta"] == {"role": "assistant", "content": ""}


def test_stream_omits_usage_and_token_ids_unless_requested(client, body):
    stream = client.open_stream(body | {"stream_options": None, "return_token_ids": None})
    stream.read_to_end()

    assert stream.is_done and stream.finish_reason == "length"
    for event in stream.events:
        assert "usage" not in event and "token_ids" not in event["choices"][0]


def test_logprobs_equal_reference(cluster, client, body):
    body |= {"logprobs": True, "top_logprobs": 3} if "messages" in body else {"logprobs": 3}
    expected = cluster.run_reference([body])[0]["logprobs"]

    assert client.complete(body).parse_json()["choices"][0]["logprobs"] == expected
    stream = client.open_stream(body).read_to_end()
    for name in ["content"] if "messages" in body else expected:
        assert len(expected[name]) == 24
        assert join_logprobs(stream, name) == expected[name]


@pytest.mark.parametrize("stop, token_count",
                         [(None, 4), (" blolm grivic#", 4), ("lm gr#", 4), ("vic ", 3)])
def test_text_offsets_do_not_depend_on_withheld_text(cluster, client, stop, token_count):
    body = {"prompt": "hi", "seed": 1, "max_tokens": 4, "logprobs": 0, "stop": stop}
    expected = [0, 6, 13, 20][:token_count]

    assert client.complete(body).parse_json()["choices"][0]["logprobs"]["text_offset"] == expected
    assert cluster.run_reference([body])[0]["logprobs"]["text_offset"] == expected
    stream = client.open_stream(body).read_to_end()
    assert join_logprobs(stream, "text_offset") == expected
    resumed = client.resume_stream(stream.request_id, 0).read_to_end()
    assert join_logprobs(resumed, "text_offset") == expected[1:]


@pytest.mark.parametrize("alternative_count", [0, 1, 3])
def test_top_logprobs_include_the_sampled_token(client, alternative_count):
    result = client.complete(BODY | {"logprobs": alternative_count}).parse_json()

    logprobs = result["choices"][0]["logprobs"]
    assert [entries.get(token) for token, entries in zip(
        logprobs["tokens"], logprobs["top_logprobs"])] == logprobs["token_logprobs"]
    assert max(map(len, logprobs["top_logprobs"])) == alternative_count + 1


def test_stop_string_across_tokens_is_withheld_and_billed(cluster, client, body):
    full_stream = client.open_stream(body).read_to_end()
    prefix = client.post_json("/detokenize", {"tokens": full_stream.token_ids[:10]})["prompt"]
    stop = full_stream.text[len(prefix) - 4:len(prefix) + 2]
    body["stop"] = ["never generated", stop]

    stream = client.open_stream(body).read_to_end()

    assert_stream_matches(stream, *cluster.run_reference([body]))
    assert stream.finish_reason == "stop"
    assert stream.text == full_stream.text[:full_stream.text.index(stop)]
    assert stop in client.post_json("/detokenize", {"tokens": stream.token_ids})["prompt"]


def test_end_of_sequence_has_an_event_unless_ignored(cluster, client):
    end_of_sequence = 2
    candidates = [BODY | {"seed": seed, "max_tokens": 100, "ignore_eos": False}
                  for seed in range(40)]
    body, reference = next(pair for pair in zip(candidates, cluster.run_reference(candidates))
                           if pair[1]["token_ids"][-1] == end_of_sequence)

    stream = client.open_stream(body).read_to_end()
    assert_stream_matches(stream, reference)
    assert stream.finish_reason == "stop"
    assert stream.token_events[-1]["choices"][0]["text"] == ""

    stream = client.open_stream(body | {"ignore_eos": True}).read_to_end()
    assert len(stream.token_ids) == 100 and end_of_sequence in stream.token_ids


def test_token_prompt_is_used_verbatim(client):
    tokens = client.post_json("/tokenize", PROMPTS["completions"])["tokens"]
    from_text = client.open_stream(BODY).read_to_end()

    assert client.open_stream(BODY | {"prompt": tokens}).read_to_end().text == from_text.text
    assert client.complete(BODY | {"prompt": [700]}).parse_json()["usage"]["prompt_tokens"] == 1


@pytest.mark.sanitizer
def test_array_of_prompts_gives_one_choice_each(cluster):
    client = cluster.create_tenant()
    prompts = [f"Story number {index}" for index in range(20)]
    references = cluster.run_reference([BODY | {"prompt": prompt} for prompt in prompts])

    result = client.complete(BODY | {"prompt": prompts}).parse_json()

    assert [(choice["index"], choice["text"]) for choice in result["choices"]] == [
        (index, reference["text"]) for index, reference in enumerate(references)]
    assert result["usage"]["completion_tokens"] == 20 * 24


def test_missing_seed_is_drawn_and_recorded(cluster, client):
    streams = [client.open_stream(BODY | {"seed": None}).read_to_end() for _ in range(2)]
    seeds = [int(stream.headers["x-seed"]) for stream in streams]

    assert seeds[0] != seeds[1] and 0 <= min(seeds) and max(seeds) < 2**53
    assert client.get_json(f"/v1/requests/{streams[0].request_id}")["seed"] == seeds[0]
    assert_stream_matches(streams[0], *cluster.run_reference([BODY | {"seed": seeds[0]}]))


def test_nulls_and_neutral_values_change_nothing(client, body):
    neutral = {"logprobs": None, "stop": None, "n": 1, "best_of": 1, "top_p": 1, "top_k": -1,
               "repetition_penalty": 1.0, "frequency_penalty": 0, "presence_penalty": 0.0,
               "logit_bias": {}, "user": "ann", "max_tokens": None, "max_completion_tokens": 24}
    assert (client.complete(body | neutral).parse_json()["choices"]
            == client.complete(body).parse_json()["choices"])


def test_completions_default_to_16_tokens(client):
    result = client.complete({"prompt": "", "ignore_eos": True}).parse_json()
    assert result["usage"]["completion_tokens"] == 16


def test_prompt_and_output_may_fill_the_context(cluster, client):
    body = SAMPLING | {"prompt": [300 + index % 200 for index in range(4090)], "max_tokens": 6}
    assert_stream_matches(client.open_stream(body).read_to_end(), *cluster.run_reference([body]))
