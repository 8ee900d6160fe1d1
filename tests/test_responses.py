"""POST /v1/responses. test_clients.py calls it through SDKs."""

import gzip
import json

import pytest

from harness.expectations import assert_error
from harness.load import kill_processes

PATH = "/v1/responses"
SAMPLING = {"seed": 3, "ignore_eos": True, "return_token_ids": True}
BODY = SAMPLING | {"instructions": "Be brief.", "input": "Hi", "max_output_tokens": 12}


def read_events(connection):
    response = connection.getresponse()
    assert response.status == 200, response.read()
    for line in response:
        if line.startswith(b"event: "):
            event = json.loads(response.readline().removeprefix(b"data: "))
            assert line.decode() == f"event: {event['type']}\n"
            yield event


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
        "output_text.done", "content_part.done", "output_item.done", "completed"]
    assert [event["sequence_number"] for event in events] == list(range(9))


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
    ({"text": {"format": {"type": "json_object"}}}, "text"),
    ({"input": [{"type": "item_reference", "id": "a"}]}, "input[0].type")])
def test_unsupported_field_is_named(client, fields, param):
    assert_error(client.request("POST", PATH, BODY | fields), 400, param)


@pytest.mark.parametrize("path", [PATH, "/v1/completions", "/tokenize"])
def test_compressed_body_is_refused_by_encoding(client, path):
    response = client.request("POST", path, gzip.compress(b"{}"), {"Content-Encoding": "gzip"})

    assert '"gzip"' in assert_error(response, 415, "Content-Encoding")["message"]
