"""Tools in chat and in /v1/responses."""

import json

import jsonschema
import pytest

from harness.constraints import (END_TOKEN, FUNCTIONS, PERSON_SCHEMA, TOOL_CALL_MARKER,
                                 join_tool_calls, make_format_fields, make_tool, make_tools)
from harness.expectations import assert_error
from harness.ledger import get_ledger
from harness.load import wait_for_record
from harness.sdk import call_sdk
from harness.typed_events import read_events

QUESTION = {"role": "user", "content": "What is the weather?"}
CHAT = {"messages": [QUESTION], "seed": 1, "tools": make_tools(), "return_token_ids": True}
RESPONSES = {"input": [QUESTION], "seed": 1, "tools": make_tools(True), "return_token_ids": True}
# The most calls that a seeded model makes.
PARALLEL = {"tool_choice": "required", "logit_bias": {str(END_TOKEN): -100}}
# The penalty overcomes the bias of the word after it has occurred once.
TEXT_THEN_CALL = {"temperature": 0, "presence_penalty": 2, "frequency_penalty": 2,
                  "logit_bias": {str(TOOL_CALL_MARKER): 60, "900": 100}}


def get_choice(client, body):
    return client.complete(body).parse_json()["choices"][0]


def list_functions(message):
    return [call["function"] for call in message.get("tool_calls", [])]


def list_deltas(stream):
    return [delta for event in stream.token_events
            for delta in event["choices"][0]["delta"].get("tool_calls", [])]


def stream_response(client, body):
    return list(read_events(client.send_request("POST", "/v1/responses", body | {"stream": True})))


def list_names(client, fields):
    """Returns the called names of several seeds, and checks each call's arguments."""
    schemas = {function["name"]: function.get("parameters", {"const": {}})
               for function in FUNCTIONS}
    outputs = []
    for seed in range(4):
        choice = get_choice(client, CHAT | {"seed": seed, "temperature": 2} | fields)
        assert (choice["finish_reason"], choice["message"]["content"]) == ("tool_calls", None)
        for function in list_functions(choice["message"]):
            jsonschema.validate(json.loads(function["arguments"]), schemas[function["name"]])
        outputs.append([function["name"] for function in list_functions(choice["message"])])
    return outputs


def test_tool_choice_selects_the_calls(client):
    allowed_tools = {"mode": "required", "tools": [make_tool({"name": "add"})]}

    assert {len(names) for names in list_names(client, PARALLEL)} == {4}
    assert {len(names) for names in list_names(
        client, PARALLEL | {"parallel_tool_calls": False})} == {1}
    assert list_names(client, PARALLEL | {
        "tool_choice": make_tool({"name": "get_time"})}) == [["get_time"]] * 4
    assert list_names(client, PARALLEL | {"tool_choice": {
        "type": "allowed_tools", "allowed_tools": allowed_tools}}) == [["add"] * 4] * 4
    assert all(list_names(client, {"logit_bias": {str(TOOL_CALL_MARKER): 100}}))


def test_auto_may_answer_and_none_hides_the_tools(client):
    body = CHAT | {"max_tokens": 5, "logit_bias": {str(TOOL_CALL_MARKER): -100}}

    assert set(get_choice(client, body)["message"]) == {"role", "content", "refusal"}
    assert get_choice(client, body | {"tool_choice": "none"}) == get_choice(
        client, body | {"tools": None})
    answer = get_choice(client, body | make_format_fields(PERSON_SCHEMA) | {"max_tokens": None})
    jsonschema.validate(json.loads(answer["message"]["content"]), PERSON_SCHEMA)


def test_format_does_not_turn_a_less_likely_call_into_a_certain_one(client):
    body = CHAT | make_format_fields(PERSON_SCHEMA) | {"temperature": 0}

    for word_bias, finish_reason in [(100, "stop"), (0, "tool_calls")]:
        biases = {str(TOOL_CALL_MARKER): 60, "900": word_bias}
        assert get_choice(client, body | {"logit_bias": biases})["finish_reason"] == finish_reason


@pytest.mark.sanitizer
@pytest.mark.parametrize("fields", [PARALLEL, TEXT_THEN_CALL], ids=["parallel", "after_text"])
def test_body_stream_and_resume_have_the_calls_of_the_reference(cluster, client, fields):
    body = CHAT | fields | {"stop": ['"', "{"]}
    reference, = cluster.run_reference([body])

    message = get_choice(client, body)["message"]
    stream = client.open_stream(body).read_to_end()
    position = len(stream.positions) - 4
    resumed = cluster.make_client(gateway=1).resume_stream(stream.request_id, position)

    calls = join_tool_calls(list_deltas(stream))
    assert [call["function"] for call in calls] == list_functions(reference)
    assert list_functions(message) == list_functions(reference)
    assert len({call["id"] for call in calls + message["tool_calls"]}) == 2 * len(calls) > 0
    assert (message["content"] or "") == reference["text"]
    assert bool(reference["text"]) == (fields is TEXT_THEN_CALL)
    assert (stream.token_ids, stream.finish_reason) == (reference["token_ids"], "tool_calls")
    assert stream.usage["completion_tokens"] == len(reference["token_ids"])
    assert resumed.read_to_end().token_events == stream.token_events[position + 1:]
    reread = cluster.make_client(gateway=1).resume_stream(stream.request_id).read_to_end()
    assert reread.events == stream.events


def test_truncated_call_ends_with_length(client):
    body = CHAT | {"tool_choice": make_tool({"name": "get_weather"})}
    token_count = len(get_choice(client, body)["token_ids"])

    for max_tokens in (2, token_count - 3):
        assert get_choice(client, body | {"max_tokens": max_tokens})["finish_reason"] == "length"
        stream = client.open_stream(body | {"max_tokens": max_tokens}).read_to_end()
        assert (stream.finish_reason, len(stream.positions)) == ("length", max_tokens)
    response = client.complete(RESPONSES | {"tool_choice": make_tool({"name": "get_weather"}, True),
                                            "max_output_tokens": token_count - 3}).parse_json()
    assert (response["status"], response["output"][0]["status"]) == ("incomplete", "incomplete")


@pytest.mark.parametrize("fields", [PARALLEL, TEXT_THEN_CALL], ids=["parallel", "after_text"])
def test_responses_have_the_calls_of_the_chat(cluster, client, fields):
    choice = get_choice(client, CHAT | fields)

    body = client.complete(RESPONSES | fields).parse_json()
    events = stream_response(client, RESPONSES | fields)
    final = events[-1]["response"]
    position = len(choice["token_ids"]) - 4
    resumed = list(read_events(cluster.make_client(gateway=1).send_request(
        "GET", f"/v1/requests/{final['id']}/stream?starting_after={position}")))

    for response in (body, final):
        assert (response["status"], response["token_ids"]) == ("completed", choice["token_ids"])
        assert [{"name": item["name"], "arguments": item["arguments"]}
                for item in response["output"]
                if item["type"] == "function_call"] == list_functions(choice["message"])
        assert [tool["name"] for tool in response["tools"]] == ["get_weather", "add", "get_time"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    assert [event["position"] for event in events if "position" in event] == list(
        range(len(choice["token_ids"])))
    assert [event["item"] for event in events
            if event["type"] == "response.output_item.done"] == final["output"]
    for index, item in enumerate(final["output"]):
        assert item.get("arguments", "") == "".join(
            event["delta"] for event in events if event.get("output_index") == index
            and event["type"] == "response.function_call_arguments.delta")
    start = next(index for index, event in enumerate(events) if event.get("position") == position)
    assert resumed == [event for event in events[:start] if event["type"].endswith(
        ("created", "in_progress", "added"))] + events[start + 1:]


def test_history_has_the_calls_as_they_were_generated(client):
    message = get_choice(client, CHAT | PARALLEL)["message"]
    output = client.complete(RESPONSES | PARALLEL).parse_json()["output"]
    results = [{"role": "tool", "tool_call_id": call["id"], "content": f"value {index}"}
               for index, call in enumerate(message["tool_calls"])]
    items = [{"type": "function_call_output", "call_id": item["call_id"],
              "output": f"value {index}"} for index, item in enumerate(output)]
    messages = [QUESTION, message, *reversed(results)]

    turn = client.complete(CHAT | {"messages": messages, "max_tokens": 8}).parse_json()
    response = client.complete(
        RESPONSES | {"input": [QUESTION, *output, *items], "max_output_tokens": 8}).parse_json()

    tokens = client.post_json("/tokenize", {"messages": messages, "tools": CHAT["tools"]})["tokens"]
    assert turn["prompt_token_ids"] == tokens
    assert tokens.count(TOOL_CALL_MARKER) == len(results) + 2  # It also starts each answer.
    assert client.post_json("/detokenize", {"tokens": tokens})["prompt"].endswith(
        "".join(f"{call['name']}\n{call['arguments']}" for call in list_functions(message))
        + "\n".join(f"Result: value {index}" for index in range(len(results))))
    assert response["token_ids"] == turn["choices"][0]["token_ids"]


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize("fields", [PARALLEL, TEXT_THEN_CALL])
def test_reference_to_a_call_equals_the_call_itself(cluster, client, fields, is_stream):
    response = (stream_response(client, RESPONSES | fields)[-1]["response"] if is_stream
                else client.complete(RESPONSES | fields).parse_json())
    output = response["output"]
    results = [{"type": "function_call_output", "call_id": item["call_id"], "output": item["id"]}
               for item in reversed(output) if item["type"] == "function_call"]
    assert results
    references = [{"type": "item_reference", "id": item["id"]} for item in output]

    def send_turn(sender, items):
        return sender.complete(
            RESPONSES | {"input": [QUESTION, *items, *results], "max_output_tokens": 8})

    whole, referenced = (send_turn(client, items).parse_json() for items in (output, references))

    assert referenced["token_ids"] == whole["token_ids"]
    assert referenced["usage"]["input_tokens"] == whole["usage"]["input_tokens"]
    unknown_call = {"type": "item_reference", "id": f"fc_{response['id']}_{len(results)}"}
    assert_error(send_turn(client, [unknown_call]), 400, "input[1].id")
    assert_error(send_turn(cluster.make_client(tenant=1), references[-1:]), 400, "input[1].id")


def test_reference_to_a_call_that_is_partly_on_record_gets_400(cluster, client):
    response = client.complete(RESPONSES | PARALLEL).parse_json()
    wait_for_record(client, response["id"], "completed")
    # As after the loss of its gateway: the checkpoint lacks the end of the last call.
    count = len(response["token_ids"]) - 2
    get_ledger(cluster).run_sql(
        f"UPDATE streams SET tokens = substr(tokens || recent_tokens, 1, {4 * count}), "
        f"recent_tokens = '' WHERE id = '{response['id']}'; "
        f"UPDATE requests SET status = 'failed', billed_tokens = {count} "
        f"WHERE id = '{response['id']}'")

    first, last = (client.complete(RESPONSES | {"max_output_tokens": 1, "input": [
        QUESTION, {"type": "item_reference", "id": response["output"][index]["id"]}]})
        for index in (0, -1))

    assert first.status == 200
    assert_error(last, 400, "input[1].id")


@pytest.mark.parametrize("fields, param", [
    ({"tools": None, "tool_choice": "required"}, "tool_choice"),
    ({"tool_choice": "any"}, "tool_choice"),
    ({"tool_choice": make_tool({"name": "other"})}, "tool_choice.function.name"),
    ({"tools": [{"type": "web_search"}]}, "tools[0].type"),
    ({"tools": make_tools() * 2}, "tools[3].function.name"),
    ({"tools": [make_tool({"name": "a b"})]}, "tools[0].function.name"),
    ({"tools": make_tools() * 43}, "tools"),
    ({"tools": [make_tool({"name": "f", "parameters": {"type": "string"}})]},
     "tools[0].function.parameters"),
    ({"messages": [{"role": "tool", "content": "1"}]}, "messages[0].tool_call_id")])
def test_bad_field_is_named(client, fields, param):
    assert_error(client.complete(CHAT | fields), 400, param)


@pytest.mark.parametrize("fields", [PARALLEL, TEXT_THEN_CALL], ids=["parallel", "after_text"])
def test_node_sdk_assembles_the_streamed_calls(cluster, client, fields):
    expected = list_functions(cluster.run_reference([CHAT | fields])[0])

    chat = call_sdk(client, "streamChatCompletion", CHAT | fields | {"tools": make_tools()})
    response = call_sdk(client, "streamResponse", RESPONSES | fields)

    for calls in (list_functions(chat["result"]["choices"][0]["message"]),
                  [item for item in response["result"]["output"] if "call_id" in item]):
        assert [{key: call[key] for key in ("name", "arguments")} for call in calls] == expected


def test_node_sdk_parses_structured_output(client):
    chat = call_sdk(client, "parseChatCompletion",
                    {"messages": [QUESTION]} | make_format_fields(PERSON_SCHEMA))
    response = call_sdk(client, "streamResponse",
                        {"input": [QUESTION]} | make_format_fields(PERSON_SCHEMA, True))

    jsonschema.validate(chat["result"]["choices"][0]["message"]["parsed"], PERSON_SCHEMA)
    jsonschema.validate(json.loads(response["result"]["output"][0]["content"][0]["text"]),
                        PERSON_SCHEMA)


@pytest.mark.parametrize("stream", [False, True])
def test_vercel_sdk_runs_a_tool_and_returns_an_object(client, stream):
    result = call_sdk(client, "runVercelTool", {
        "model": "moe-tiny", "stream": stream, "parameters": FUNCTIONS[0]["parameters"],
        "schema": PERSON_SCHEMA})["result"]

    assert result["inputs"]
    for arguments in result["inputs"]:
        jsonschema.validate(arguments, FUNCTIONS[0]["parameters"])
    jsonschema.validate(result["output"], PERSON_SCHEMA)
