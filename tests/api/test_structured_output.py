"""response_format and text.format, checked by an independent validator."""

import concurrent.futures
import datetime
import json

import jsonschema
import pytest

from harness.constraints import END_TOKEN, PERSON_SCHEMA, make_format_fields, make_object_schema
from harness.expectations import assert_error, assert_stream_matches
from harness.load import kill_processes
from harness.program import wait_until
from harness.typed_events import read_events

CHAT = {"messages": [{"role": "user", "content": "Describe someone."}], "seed": 3}
BODY = CHAT | make_format_fields(PERSON_SCHEMA)
FORMATS = ["date", "time", "date-time", "duration", "email", "hostname", "ipv4", "ipv6", "uuid"]
SCHEMAS = {
    "person": PERSON_SCHEMA,
    "formats": make_object_schema(**{name: {"type": "string", "format": name} for name in FORMATS}),
    "patterns": make_object_schema(
        a={"type": "string", "pattern": r"^@[a-zA-Z0-9_]+$"},
        b={"type": "string", "pattern": r'\d{3}"é\\', "minLength": 8, "maxLength": 9}),
    "numbers": make_object_schema(
        a={"type": "number", "exclusiveMinimum": -0.1, "exclusiveMaximum": 0.1},
        b={"type": "integer", "multipleOf": 7, "minimum": 1000}, c={"type": "number"},
        d={"type": ["number", "null"], "multipleOf": 0.25, "minimum": -3, "maximum": 3}),
    "recursion": make_object_schema(
        children={"type": "array", "items": {"$ref": "#"}},
        next={"anyOf": [{"$ref": "#/$defs/link"}, {"type": "null"}]}) | {"$defs": {
            "link": make_object_schema(left={"$ref": "#"}, right={"$ref": "#"})}},
    "sets": make_object_schema(**{
        name: {"type": "array", "uniqueItems": True, "minItems": count, "items": items}
        for name, count, items in [
            ("a", 3, {"type": "integer", "minimum": 9, "maximum": 11}),
            ("b", 4, {"type": "string", "maxLength": 1}), ("c", 2, {"enum": ["x", "xy", 1]}),
            ("d", 1, {"type": "string", "pattern": "^[ab]$"}), ("e", 3, {"type": "string"})]}),
    "maps": make_object_schema(
        a={"type": "object", "patternProperties": {"^[ab]$": {"type": "null"}},
           "additionalProperties": False, "minProperties": 2},
        b={"type": "object", "propertyNames": {"maxLength": 1}, "minProperties": 9,
           "maxProperties": 10, "additionalProperties": {"anyOf": [{"not": {}}, {"const": 1}]}}),
    "beyond_strict": {"type": "object", "properties": {
        "pair": {"type": "array", "prefixItems": [{"type": "boolean"}, {}], "maxItems": 2},
        "map": {"additionalProperties": {"type": "integer"}},
        "pet": {"oneOf": [make_object_schema(kind={"const": kind}) for kind in ("cat", "dog")]}}},
}


def get_content(response):
    choice, = response.parse_json()["choices"]
    assert choice["finish_reason"] == "stop"
    return choice["message"]["content"]


@pytest.mark.parametrize("name", SCHEMAS)
def test_output_ends_by_default_and_is_valid(cluster, client, name):
    bodies = [CHAT | make_format_fields(SCHEMAS[name]) | {"seed": seed, "temperature": temperature}
              for seed, temperature in enumerate([0, 0.7, 1, 1, 1, 2, 2, 2])]

    checker = jsonschema.FormatChecker(["date", "email", "ipv4", "ipv6", "uuid"])
    checker.checks("time")(lambda text: datetime.time.fromisoformat(text.upper()).tzinfo)
    checker.checks("date-time")(lambda text: datetime.datetime.fromisoformat(text.upper()).tzinfo)

    references = cluster.run_reference(bodies)

    for reference in references:
        assert reference["finish_reason"] == "stop"
        jsonschema.Draft202012Validator(SCHEMAS[name], format_checker=checker).validate(
            json.loads(reference["text"]))
    assert get_content(client.complete(bodies[2])) == references[2]["text"]


@pytest.mark.sanitizer
def test_stream_resume_and_repeat_match_the_reference(cluster, client):
    body = BODY | {"top_p": 0.9, "top_k": 5, "frequency_penalty": 1}
    headers = {"Idempotency-Key": "structured"}

    stream = client.open_stream(body, headers).read_to_end()
    other_client = cluster.make_client(gateway=1)
    resumed = other_client.resume_stream(stream.request_id, 4).read_to_end()
    repeated = other_client.open_stream(body, headers).read_to_end()

    assert_stream_matches(stream, cluster.run_reference([body])[0])
    assert resumed.token_events == stream.token_events[5:]
    assert repeated.events == stream.events
    other_body = body | make_format_fields({"type": "object"}) | {"stream": True}
    assert client.complete(other_body, headers).status == 409


def test_json_object_in_completions_chat_and_responses(client):
    value = {"type": "json_object"}

    completion = client.complete({"prompt": "Hi", "max_tokens": 999, "response_format": value})
    chat = client.complete(CHAT | {"response_format": value})
    response = list(read_events(client.send_request("POST", "/v1/responses", {
        "input": CHAT["messages"], "seed": CHAT["seed"], "text": {"format": value},
        "stream": True})))[-1]["response"]

    assert isinstance(json.loads(completion.parse_json()["choices"][0]["text"]), dict)
    assert isinstance(json.loads(get_content(chat)), dict)
    assert response["output"][0]["content"][0]["text"] == get_content(chat)
    assert (response["status"], response["text"]) == ("completed", {"format": value})


def test_no_parameter_makes_the_output_invalid(client):
    whitespace = [client.post_json("/tokenize", {"prompt": text, "add_special_tokens": False})
                  for text in (" ", "\n", "    ")]
    biases = {str(result["tokens"][0]): 100 for result in whitespace}

    for fields in [{"logit_bias": biases}, {"logit_bias": {str(END_TOKEN): 100}},
                   {"logit_bias": {str(END_TOKEN): -100}}, {"stop": [",", "}"]},
                   {"ignore_eos": True}]:
        jsonschema.validate(json.loads(get_content(client.complete(BODY | fields))), PERSON_SCHEMA)


def test_number_of_a_schema_is_parsed_exactly(client):
    values = [1.380649e-23, 0.9500000000000001, 44.623101724366556]

    response = client.complete(CHAT | make_format_fields({"const": values}))

    assert json.loads(get_content(response)) == values


def test_header_names_what_is_ignored(client):
    schema = {"type": "string", "maxLenght": 1, "a,\r\né": 1}
    fields = {"service_tier": "flex", "stop": "a", "min_tokens": 1, "response_format": {
        "type": "json_schema", "json_schema": {"name": "a", "schema": schema}}}

    assert client.complete(CHAT | fields).headers["x-ignored-parameters"].split(", ") == [
        "service_tier", "stop", "min_tokens",
        "response_format.json_schema.schema#/a%2C%0D%0A%C3%A9",
        "response_format.json_schema.schema#/maxLenght"]
    assert "x-ignored-parameters" not in client.complete(BODY | {"service_tier": "auto"}).headers


def test_truncated_output_is_a_prefix_that_ends_with_length(client):
    choice, = client.complete(BODY | {"max_tokens": 6}).parse_json()["choices"]

    assert choice["finish_reason"] == "length"
    assert get_content(client.complete(BODY)).startswith(choice["message"]["content"])


@pytest.mark.parametrize("schema, text", [
    ({"$ref": "#/$defs/missing"}, '"$ref"'), ({"pattern": "[a"}, '"pattern"'),
    (make_object_schema(a={"not": {"const": 1}}), '#/properties/a, the keyword "not"'),
    ({"description": "a" * 300_000}, "262144 bytes"), ("object", "must be an object")],
    ids=["reference", "pattern", "keyword", "size", "type"])
def test_bad_schema_is_refused_and_not_billed(cluster, schema, text):
    client = cluster.create_tenant()

    response = client.complete(CHAT | make_format_fields(schema))

    assert text in assert_error(response, 400, "response_format.json_schema.schema")["message"]
    assert client.get_json("/v1/usage")["requests"] == 0


def test_compilation_counts_against_the_tenant_unless_cached(cluster):
    """The tenant may use 0.5% of a core, which the compilations exceed on any machine."""
    client = cluster.create_tenant(expert_calls_per_second=5000)

    def complete(count):
        schema = {"pattern": f"^(a?){{{count}}}a{{300}}$"}
        return client.complete({"prompt": [1], "max_tokens": 1} | make_format_fields(schema))

    assert [complete(100).status for _ in range(20)] == [200] * 20
    with concurrent.futures.ThreadPoolExecutor(40) as threads:
        responses = list(threads.map(complete, range(260, 300)))
    refusal = next(response for response in responses if response.status != 200)
    assert "CPU time" in refusal.parse_json(429)["error"]["message"]
    assert cluster.make_client().complete(BODY).status == 200


def test_failover_rebuilds_the_state(start_cluster):
    cluster = start_cluster(expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.001"])
    body = CHAT | make_format_fields(SCHEMAS["formats"])
    stream = cluster.make_client().open_stream(body).read_tokens(12)

    kill_processes(cluster.get_pids("orchestrator"))

    assert_stream_matches(stream.read_to_end(), cluster.run_reference([body])[0])
    wait_until(lambda: cluster.sum_counter("gateway", "failovers_total") > 0, "a failover")
