"""Tools of imported models. test_transformers.py compares the built-in formats with templates."""

import json

import jsonschema
import pytest

from harness.checkpoints import (MESSAGE_END, import_checkpoint, make_config, spell_tokens,
                                 write_checkpoint)
from harness.constraints import join_tool_calls, make_format_fields, make_object_schema, make_tool
from harness.known_issues import check_known_issue, mark_known_issue
from harness.program import run_moeserve

SCHEMA = make_object_schema(a={"enum": ["<c>", 'x"}']})
TOOLS = [make_tool({"name": "add", "parameters": SCHEMA})]
QUESTION = {"role": "user", "content": "Add."}
TOOL_FORMAT = {"layout": "messages", "default_system": "Call.",
               "markers": ["<|im_start|>", "<c>", "<f>"],
               "list": ["L:", "<|im_end|>"], "result": ["R:", "<|im_end|>"],
               "calls": ["[", "(", "), ", ")]"]}


def write_format(directory, **tool_changes):
    path = directory / "format.json"
    path.write_text(json.dumps({role: [f"{role}:", "<|im_end|>"] for role in (
        "system", "user", "assistant")} | {"tools": TOOL_FORMAT | tool_changes}))
    return f"--chat-format={path}"


def start_model(directory, start_cluster, format_flag):
    checkpoint = write_checkpoint(directory / "a", make_config("mixtral", eos_token_id=MESSAGE_END))
    return start_cluster(model_dir=import_checkpoint(checkpoint, format_flag))


def spell_prompt(client, message):
    results = [{"role": "tool", "tool_call_id": call["id"], "content": "3"}
               for call in message["tool_calls"]]
    body = {"messages": [QUESTION, message, *results], "tools": [make_tool({"name": "add"})]}
    return spell_tokens(client.post_json("/tokenize", body)["tokens"])


def get_streamed_choice(cluster, fields):
    """Also checks that the stream, the whole response and the reference agree."""
    client = cluster.make_client()
    body = {"messages": [QUESTION], "tools": TOOLS, "seed": 1, "max_tokens": 200} | fields
    [choice] = client.complete(body).parse_json()["choices"]
    stream = client.open_stream(body)
    stream.read_to_end()
    deltas = [event["choices"][0]["delta"] for event in stream.token_events]
    calls = join_tool_calls(call for delta in deltas for call in delta.get("tool_calls", []))
    assert [call["function"] for call in calls] == [
        call["function"] for call in choice["message"].get("tool_calls", [])]
    text = "".join(delta.get("content", "") for delta in deltas)
    assert text == (choice["message"]["content"] or "")
    assert stream.token_ids == cluster.run_reference([body])[0]["token_ids"]
    for call in calls:
        jsonschema.validate(json.loads(call["function"]["arguments"]), SCHEMA)
    return choice


def force_text(text):
    """Returns the fields with which free text starts with `text`, whose bytes are distinct."""
    return {"temperature": 0, "presence_penalty": 2,
            "frequency_penalty": 2, "parallel_tool_calls": False,
            "logit_bias": {byte: 100 - index / 2 for index, byte in enumerate(text.encode())}}


def test_text_marker_starts_calls_only_where_the_grammar_allows_them(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "granitemoe", eos_token_id=MESSAGE_END, logits_scaling=1000.0))  # The biases decide.
    cluster = start_cluster(model_dir=import_checkpoint(checkpoint, write_format(tmp_path)))

    choice = get_streamed_choice(cluster, force_text("x<c>["))
    assert (choice["finish_reason"], choice["message"]["content"]) == ("tool_calls", "x")
    arguments = choice["message"]["tool_calls"][0]["function"]["arguments"]
    assert spell_prompt(cluster.make_client(), choice["message"]) == (
        'system:Call.<|im_end|>L:[\n    {\n        "type": "function",\n        "function": {\n'
        '            "name": "add"\n        }\n    }\n]<|im_end|>user:Add.<|im_end|>'
        f"assistant:x<c>[add({arguments})]<|im_end|>R:3<|im_end|>assistant:")

    for text in ("<cx>", "x<c", "<c> a"):
        choice = get_streamed_choice(cluster, force_text(text) | {"max_tokens": len(text)})
        assert choice["message"]["content"] == text and "tool_calls" not in choice["message"]
    choice = get_streamed_choice(cluster, force_text('"<c>[') | {"response_format": {
        "type": "json_schema", "json_schema": {"name": "a", "schema": {"const": "<c>["}}}})
    assert (choice["finish_reason"], choice["message"]["content"]) == ("stop", '"<c>["')
    for text in ("<c>[", "<f>["):
        choice = get_streamed_choice(cluster, force_text(text) | {"stop": ["<", ">"]})
        assert (choice["finish_reason"], choice["message"]["content"]) == ("tool_calls", None)
        assert f"assistant:{text}add(" in spell_prompt(cluster.make_client(), choice["message"])
    # With a format, only a call that the model writes without a mask is made.
    for text, content in [("<c>[", None), ("x<c>[", "[7]"), ("<x>[", "[7]"), ("<c>x[", "[7]")]:
        choice = get_streamed_choice(cluster, force_text(text) | make_format_fields({"const": [7]}))
        assert bool(choice["message"].get("tool_calls")) == (content is None)
        assert content is None or json.loads(choice["message"]["content"]) == [7]
    for token in (ord("<"), MESSAGE_END - 1):  # Either marker.
        choice = get_streamed_choice(cluster, {
            "tool_choice": "required", "parallel_tool_calls": False, "logit_bias": {token: 100}})
        assert (choice["finish_reason"], choice["message"]["content"]) == ("tool_calls", None)


def test_masked_point_ends_an_integer_unless_a_digit_is_likely(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "granitemoe", eos_token_id=MESSAGE_END, logits_scaling=1000.0))
    cluster = start_cluster(model_dir=import_checkpoint(checkpoint))
    client = cluster.make_client()

    # After the 2, the point is the most likely token, and the 5 the most likely valid one.
    for digit_bias, expected_text in [(96.1, "2"), (98, "25")]:
        body = force_text("2") | make_format_fields({"type": "integer"}) | {
            "prompt": [1], "max_tokens": 9, "seed": 1,
            "logit_bias": {ord("2"): 100, ord("."): 99.9, ord("5"): digit_bias, MESSAGE_END: 50}}
        stream = client.open_stream(body).read_to_end()

        texts = [event["choices"][0]["text"] for event in stream.token_events]
        assert "".join(texts) == expected_text
        assert stream.token_ids == cluster.run_reference([body])[0]["token_ids"]


@mark_known_issue("a mask cannot tell the integer 8.1e9 from the invalid 8.1")
def test_integer_may_have_a_fraction_before_its_exponent(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "granitemoe", eos_token_id=MESSAGE_END, logits_scaling=1000.0))
    client = start_cluster(model_dir=import_checkpoint(checkpoint)).make_client()

    def complete(type_name):
        body = {"prompt": [1], "max_tokens": 5} | make_format_fields({"type": type_name})
        return client.complete(body | force_text("8.1e9")).parse_json()["choices"][0]["text"]

    assert complete("number") == "8.1e9"
    text = complete("integer")
    with check_known_issue():
        assert text == "8.1e9"


@mark_known_issue("a mask cannot tell 2e-5 from the invalid 2 if the maximum is 1")
def test_number_may_exceed_its_maximum_before_its_exponent(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "granitemoe", eos_token_id=MESSAGE_END, logits_scaling=1000.0))
    client = start_cluster(model_dir=import_checkpoint(checkpoint)).make_client()

    def complete(maximum):
        body = {"prompt": [1], "max_tokens": 4} | make_format_fields({"maximum": maximum})
        return client.complete(body | force_text("2e-5")).parse_json()["choices"][0]["text"]

    assert complete(2) == "2e-5"
    text = complete(1)
    with check_known_issue():
        assert text == "2e-5"


def test_qwen3_format_makes_parallel_calls_and_renders_them(tmp_path, start_cluster):
    cluster = start_model(tmp_path, start_cluster, "--chat-format=qwen3")

    # A further call starts with a line feed, which needs the model's unmasked choice.
    fields = {"tool_choice": "required", "max_tokens": 900, "logit_bias": {ord("\n"): 6}}
    choices = [get_streamed_choice(cluster, fields | {"seed": seed}) for seed in range(4)]
    # The arguments of the only tool may precede its name.
    choice = get_streamed_choice(cluster, {
        "tool_choice": "required", "parallel_tool_calls": False, "logit_bias": {ord("a"): 100},
        "return_token_ids": True})
    assert choice["message"]["tool_calls"][0]["function"]["name"] == "add"
    assert spell_tokens(choice["token_ids"]).startswith('<tool_call>\n{"arguments": {')
    # Otherwise the next turn would pay for the call again.
    assert spell_tokens(choice["token_ids"]) in spell_prompt(cluster.make_client(),
                                                             choice["message"])

    message = max((choice["message"] for choice in choices),
                  key=lambda message: len(message["tool_calls"]))
    # Ids from elsewhere have no spelling.
    message["tool_calls"] = [call | {"id": f"other-{index}"}
                             for index, call in enumerate(message["tool_calls"])]
    calls = [f'<tool_call>\n{{"name": "add", "arguments": {call["function"]["arguments"]}}}\n'
             "</tool_call>" for call in message["tool_calls"]]
    assert len(calls) > 1
    assert spell_prompt(cluster.make_client(), message | {"content": "Yes."}).endswith(
        "<|im_start|>assistant\n" + "\n".join(["Yes.", *calls]) + "<|im_end|>\n<|im_start|>user"
        + "\n<tool_response>\n3\n</tool_response>" * len(calls)
        + "<|im_end|>\n<|im_start|>assistant\n")


@pytest.mark.parametrize("changes, message", [
    ({"layout": "xml"}, "layout must be inline or messages; got xml"),
    ({"layout": "inline"}, "must have no special token"),
    ({"markers": []}, "markers must not be empty"),
    ({"markers": ["[CALL]"]}, "starts with < and is ASCII, as calls[0] must then be; got [CALL]"),
    ({"calls": ["", "a", ",", ""]}, "calls[1] must start with a character that no tool name has"),
    ({"calls": ["", "(", ",", "))"]}, "shorter than calls[3]"),
    ({"calls": ["("]}, "calls must have 4 strings; got 1"),
])
def test_bad_tool_format_is_refused(tmp_path, changes, message):
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral"))

    result = run_moeserve("model", "import", checkpoint, "--model-dir", tmp_path / "b",
                          write_format(tmp_path, **changes), check=False)

    assert result.returncode != 0 and message in result.stderr, result.stderr


@mark_known_issue("arguments that are invalid for one tool would force the name of another")
def test_arguments_may_precede_the_name_of_one_of_several_tools(tmp_path, start_cluster):
    cluster = start_model(tmp_path, start_cluster, "--chat-format=qwen3")

    choice = get_streamed_choice(cluster, {
        "tools": [*TOOLS, make_tool({"name": "subtract", "parameters": SCHEMA})],
        "tool_choice": "required", "parallel_tool_calls": False, "logit_bias": {ord("a"): 100},
        "return_token_ids": True})

    assert choice["finish_reason"] == "tool_calls"
    with check_known_issue():
        assert spell_tokens(choice["token_ids"]).startswith('<tool_call>\n{"arguments": {')


def test_stop_token_does_not_end_a_text_marker(tmp_path, start_cluster):
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "granitemoe", eos_token_id=MESSAGE_END, logits_scaling=1000.0))
    cluster = start_cluster(model_dir=import_checkpoint(checkpoint, write_format(tmp_path)))

    for byte in b"<c>[":
        choice = get_streamed_choice(cluster, force_text("x<c>[") | {"stop_token_ids": [byte]})
        assert (choice["finish_reason"], choice["message"]["content"]) == ("tool_calls", "x")
    choice = get_streamed_choice(cluster, force_text("x<c>ab") | {"stop_token_ids": [ord("c")]})
    assert (choice["finish_reason"], choice["message"]["content"]) == ("stop", "x<")


@mark_known_issue("the whole of a format needs more states, and additionalProperties is compiled")
def test_schema_of_the_previous_release_is_accepted(tmp_path, start_cluster):
    client = start_model(tmp_path, start_cluster, "--chat-format=qwen3").make_client()
    schemas = [{"type": "string", "format": "uri", "minLength": 20},
               {"type": "string", "format": "ipv6", "pattern": "^.{1,64}$"},
               {"properties": {"a": {}}, "additionalProperties": {"oneOf": [
                   make_object_schema(b={}), make_object_schema(c={})]}}]

    statuses = [client.complete({"prompt": [1], "max_tokens": 1, **make_format_fields(item)}).status
                for item in schemas]

    with check_known_issue():
        assert statuses == [200] * len(schemas)


@pytest.fixture
def biased_cluster(tmp_path, start_cluster):
    """A cluster whose tokens a request's `logit_bias` decides."""
    checkpoint = write_checkpoint(tmp_path / "a", make_config(
        "granitemoe", eos_token_id=MESSAGE_END, logits_scaling=1000.0))
    return start_cluster(model_dir=import_checkpoint(checkpoint, write_format(tmp_path)))


@mark_known_issue("min_tokens excludes a stop token before it is known to start a marker")
def test_min_tokens_does_not_suppress_a_text_marker(biased_cluster):
    choice = get_streamed_choice(biased_cluster, force_text("<c>[") | {
        "stop_token_ids": [ord("<")], "min_tokens": 50, "max_tokens": 50})

    with check_known_issue():
        assert "tool_calls" in choice["message"]


@mark_known_issue("the logits at the point of 2.345 do not show whether it separates thousands")
def test_point_between_thousands_does_not_end_an_integer(biased_cluster):
    body = force_text("2") | make_format_fields({"type": "integer"}) | {
        "prompt": [1], "max_tokens": 2,
        "logit_bias": {ord("2"): 100, ord("."): 99.9, ord("3"): 96.2, MESSAGE_END: 50}}

    text = biased_cluster.make_client().complete(body).parse_json()["choices"][0]["text"]

    with check_known_issue():
        assert text == "23"


@mark_known_issue("JSON has no leading zero, so the 0 of 08 is the whole integer")
def test_leading_zero_does_not_end_an_integer(biased_cluster):
    client = biased_cluster.make_client()
    body = {"prompt": [1], "max_tokens": 2} | make_format_fields({"type": "integer"})

    text = client.complete(body | force_text("08")).parse_json()["choices"][0]["text"]

    with check_known_issue():
        assert json.loads(text) == 8
