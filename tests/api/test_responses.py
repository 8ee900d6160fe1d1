"""POST /v1/responses. test_clients.py calls it through SDKs."""

import gzip

import pytest

from harness.expectations import assert_error
from harness.load import kill_processes
from harness.typed_events import read_events

PATH = "/v1/responses"
SAMPLING = {"seed": 3, "ignore_eos": True, "return_token_ids": True}
BODY = SAMPLING | {"instructions": "Be brief.", "input": "Hi", "max_output_tokens": 12}
LONG_STREAM_BODY = BODY | {"stream": True, "max_output_tokens": 4000}


def test_conversation_has_the_tokens_of_the_same_chat(cluster, client):
    first = client.post_json(PATH, BODY)
    question = {"role": "user", "content": "More"}
    second = client.post_json(PATH, BODY | {"input": [*first["output"], question],
                                            "tools": [{"type": "function"}], "tool_choice": "none"})

    messages = [{"role": "system", "content": "Be brief."},
                {"role": "assistant", "content": first["output"][0]["content"][0]["text"]},
                question]
    (reference,) = cluster.run_reference([SAMPLING | {"messages": messages, "max_tokens": 12}])
    assert second["token_ids"] == reference["token_ids"]
    assert second["incomplete_details"] == {"reason": "max_output_tokens"}


def test_stream_ends_with_completed_at_end_of_sequence(client):
    body = {"input": "Hi", "stream": True, "logit_bias": {"2": 100}}
    events = list(read_events(client.send_request("POST", PATH, body)))

    assert [event["type"].removeprefix("response.") for event in events] == [
        "created", "in_progress", "output_item.added", "content_part.added", "output_text.delta",
        "output_text.done", "content_part.done", "output_item.done", "output_item.added",
        "output_item.done", "completed"]
    assert [event["sequence_number"] for event in events] == list(range(11))


def test_resumes_on_another_gateway_and_bills_once(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True)
    body = BODY | {"stream": True, "max_output_tokens": 2000, "frequency_penalty": 0.5}
    original = read_events(cluster.make_client().send_request("POST", PATH, body))
    events = [next(original) for _ in range(30)]
    kill_processes(cluster.get_pids("gateway")[:1])

    client = cluster.make_client(gateway=1)
    events += read_events(client.send_request(
        "GET", f"/v1/requests/{events[0]['response']['id']}/stream"
               f"?starting_after={events[-1]['position']}"))

    (reference,) = cluster.run_reference([body])
    deltas = [event for event in events if "position" in event]
    assert [event["token_ids"][0] for event in deltas] == reference["token_ids"]
    assert events[-1]["response"]["output"][0]["content"][0]["text"] == reference["text"]
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["expert_calls"]) == (1, reference["expert_calls"])


@pytest.mark.parametrize("fields, param", [
    ({"input": None}, "input"), ({"store": True}, "store"), ({"top_logprobs": 2}, "top_logprobs"),
    ({"previous_response_id": "a"}, "previous_response_id"),
    ({"text": {"format": {"type": "grammar"}}}, "text.format.type"),
    ({"input": [{"type": "computer_call"}]}, "input[0].type"),
    ({"input": [{"type": "reasoning"}, {"type": "computer_call"}]}, "input[1].type"),
    ({"input": [{"type": "reasoning"}]}, "input")])
def test_unsupported_field_is_named(client, fields, param):
    assert_error(client.request("POST", PATH, BODY | fields), 400, param)


@pytest.mark.parametrize("item_ids", [
    ["msg_a"], ["msg_a", "rs_msg_b.IkhpIg"], ["msg_a", "rs_msg_a.!"],
    ["msg_a.MQ"], ["msg_a.Iv8i"]])  # The last two contain a number and invalid UTF-8.
def test_reference_without_its_text_is_refused(client, item_ids):
    items = [{"type": "item_reference", "id": item_id} for item_id in item_ids]

    for suffix in [[], [{"role": "user", "content": "More"}]]:
        assert_error(client.request("POST", PATH, {"input": items + suffix}), 400, "input[0].id")


def test_cancelled_stream_ends_with_its_text_and_bill(cluster):
    client = cluster.create_tenant()
    stream = read_events(client.send_request("POST", PATH, LONG_STREAM_BODY))
    events = [next(stream) for _ in range(10)]

    client.post_json(f"/v1/requests/{events[0]['response']['id']}/cancel")
    events += stream

    response = events[-1]["response"]
    assert (events[-1]["type"], response["status"]) == ("response.incomplete", "cancelled")
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    deltas = [event["delta"] for event in events if "position" in event]
    assert response["output"][0]["content"][0]["text"] == "".join(deltas)
    assert response["usage"]["output_tokens"] == len(deltas)
    assert client.get_json("/v1/usage")["expert_calls"] == response["usage"]["expert_calls"]


def test_failed_stream_ends_with_a_retryable_error_event(start_cluster):
    cluster = start_cluster(no_restart=True, gateway_flag="--recovery-timeout=1")
    stream = read_events(cluster.make_client().send_request("POST", PATH, LONG_STREAM_BODY))
    events = [next(stream) for _ in range(10)]

    kill_processes(cluster.get_pids("orchestrator"))
    events += stream

    assert (events[-1]["type"], events[-1]["code"]) == ("error", "generation_failed")
    assert events[-1]["error"]["retryable"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))


@pytest.mark.parametrize("path", [PATH, "/v1/completions", "/tokenize"])
def test_compressed_body_is_refused_by_encoding(client, path):
    response = client.request("POST", path, gzip.compress(b"{}"), {"Content-Encoding": "gzip"})

    assert '"gzip"' in assert_error(response, 415, "Content-Encoding")["message"]
