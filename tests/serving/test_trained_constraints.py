"""At temperature 0, a constraint keeps each answer of a trained model that is valid without it.

MOESERVE_GRANITE_DIRECTORY must name an import of ibm-granite/granite-3.1-1b-a400m-instruct.
"""

import concurrent.futures
import json
import os

import jsonschema
import pytest

from harness.constraints import make_format_fields, make_tool
from harness.load import NO_ADMISSION_LIMITS

MODEL_DIRECTORY = os.environ.get("MOESERVE_GRANITE_DIRECTORY")
STRING, INTEGER, BOOLEAN = {"type": "string"}, {"type": "integer"}, {"type": "boolean"}
POSITIVE = {"type": "number", "exclusiveMinimum": 0}
INSTRUCTION = "Answer with only a JSON object, without Markdown."


def make_string(format_name):
    return STRING | {"format": format_name}


def make_array(items, **keywords):
    return {"type": "array", "items": items, **keywords}


TASKS = [
    ("Mira is 31 years old.", {"name": STRING, "age": INTEGER | {"minimum": 0, "maximum": 120}}),
    ("The learning rate is 2e-5, for 3 epochs.", {"rate": POSITIVE, "epochs": INTEGER}),
    ("The tolerance is 0.0000003.", {"tolerance": POSITIVE}),
    ("The tower is at 48.85836989 N, 2.29448132 E.", dict.fromkeys(
        ["latitude", "longitude"], {"type": "number", "minimum": -90, "maximum": 90})),
    ("The message id is 1234567890123456789012.", {"id": INTEGER}),
    ("Pi is 3.14159265358979323846.", {"pi": {"type": "number"}}),
    ("The population is 8.1e9.", {"population": INTEGER | {"minimum": 0}}),
    ("The price is 19.90 EUR.", {"price": POSITIVE, "currency": {"enum": ["EUR", "USD"]}}),
    ("The status page is https://example.com:8443/status?page=2#top.", {"url": make_string("uri")}),
    ("The file is at s3://bucket/red%20car.txt.", {"uri": make_string("uri")}),
    ("The record is 00000000-0000-0000-0000-00000000000A.", {"uuid": make_string("uuid")}),
    ("Write to Sean.O'Neil@Example.COM.", {"email": make_string("email")}),
    ("The server DB-1 has the address 2001:DB8::1.",
     {"host": make_string("hostname"), "address": make_string("ipv6")}),
    ("It started at 2026-03-01T12:00:00.123456789Z.", {"start": make_string("date-time")}),
    ("The timeout is PT86400S.", {"timeout": make_string("duration")}),
    (r'The text is "Great job \ud83d\udc4d".', {"text": STRING}),
    (r'The color is "gr\u00fcn".', {"color": {"enum": ["grün", "rot"]}}),
    ("Die Stadt heißt 東京, in Japan.", {"city": STRING, "country": STRING}),
    ("The tags are red, green and blue.", {"tags": make_array(STRING, uniqueItems=True)}),
    ("The primes are 2, 3, 5 and 7.", {"primes": make_array(INTEGER, uniqueItems=True)}),
    ("Ann scored 3 and Bob scored 5.",
     {"scores": {"type": "object", "additionalProperties": INTEGER, "minProperties": 1}}),
    ("Ann is 20 and Bob is 30. Each person has a name and an age.", {"people": make_array(
        {"type": "object", "properties": {"age": INTEGER, "name": STRING}})}),
    ("Book Rome for 2 guests and 3 nights.",
     {"city": STRING, "guests": INTEGER, "nights": INTEGER}),
    ("The laundry is done, and has no owner.",
     {"task": STRING, "done": BOOLEAN, "owner": {"type": ["string", "null"]}}),
    ("The point is at [1.50, -2.0].",
     {"point": {"type": "array", "items": [{"type": "number"}] * 2, "additionalItems": False}}),
]


def parse_valid_json(text, schema):
    try:
        jsonschema.Draft7Validator(schema).validate(json.loads(text))
        return json.loads(text)
    except (ValueError, jsonschema.ValidationError):
        return None


def compare_answers(client, mode, fact, properties):
    """Returns the valid unconstrained value or None, and the constrained value."""
    schema = {"type": "object", "properties": dict(sorted(properties.items()))}
    question = f"{fact} Use the keys {', '.join(map(json.dumps, properties))}."
    prompt = {"messages": [{"role": "system", "content": INSTRUCTION},
                           {"role": "user", "content": question}]}
    if mode == "tool":
        prompt = {"messages": [{"role": "user", "content": f"Store this record: {fact}"}],
                  "tools": [make_tool({"name": "store_record", "description": "Stores a record.",
                                       "parameters": schema})]}
        fields = {"tool_choice": "required"}
    elif mode == "object":
        schema, fields = {"type": "object"}, {"response_format": {"type": "json_object"}}
    else:
        if mode == "required":
            schema |= {"properties": properties, "required": list(properties),
                       "additionalProperties": False}
        fields = make_format_fields(schema)
    options = {"temperature": 0, "max_tokens": 200}
    tokens = client.post_json("/tokenize", prompt)["tokens"]
    text = client.complete(options | {"prompt": tokens}).parse_json()["choices"][0]["text"]
    choice, = client.complete(options | prompt | fields).parse_json()["choices"]
    assert choice["finish_reason"] != "length", (mode, fact, choice)
    if mode == "tool":
        answer = choice["message"]["tool_calls"][0]["function"]["arguments"]
        calls = parse_valid_json(text.removeprefix("<tool_call>"), make_array(
            {"type": "object", "required": ["arguments"]}, minItems=1))
        text = json.dumps(calls[0]["arguments"]) if calls else ""
    else:
        answer = choice["message"]["content"]
    jsonschema.Draft7Validator(schema).validate(json.loads(answer))
    expected = parse_valid_json(text, schema)
    if expected is not None and mode != "object":  # Keys outside `properties` are masked.
        expected = {key: value for key, value in expected.items() if key in properties}
    return expected, json.loads(answer)


@pytest.mark.skipif(not MODEL_DIRECTORY, reason="needs MOESERVE_GRANITE_DIRECTORY")
@pytest.mark.parametrize("mode", ["object", "required", "optional", "tool"])
def test_constraint_keeps_a_valid_answer(start_cluster, mode):
    client = start_cluster(model_dir=MODEL_DIRECTORY, orchestrator_flag=NO_ADMISSION_LIMITS,
                           no_pinning=True).make_client()

    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        pairs = list(threads.map(lambda task: compare_answers(client, mode, *task), TASKS))

    valid_pairs = [pair for pair in pairs if pair[0] is not None]
    print(f"{mode}: {len(valid_pairs)} of {len(pairs)} answers are valid without the constraint")
    assert len(valid_pairs) > len(pairs) / 2
    assert [pair for pair in valid_pairs if pair[0] != pair[1]] == []


@pytest.mark.skipif(not MODEL_DIRECTORY, reason="needs MOESERVE_GRANITE_DIRECTORY")
def test_numbers_are_right_without_the_schema_in_the_prompt(start_cluster):
    client = start_cluster(model_dir=MODEL_DIRECTORY, orchestrator_flag=NO_ADMISSION_LIMITS,
                           no_pinning=True).make_client()

    for text, expected in [("Oslo has 7 degrees today.", {"city": "Oslo", "temperature": 7}),
                           ("It is 21.5 degrees in Rome.", {"temperature": 21}),
                           ("Revenue was $3.4 million.", {"revenue": 3400000}),
                           ("call Tom at 555-1234.", {"name": "Tom", "phone": 5551234})]:
        schema = {"type": "object", "required": list(expected), "properties": {
            name: STRING if isinstance(value, str) else INTEGER
            for name, value in expected.items()}}
        response = client.post_json("/v1/chat/completions", {
            "messages": [{"role": "user", "content": f"Extract: {text}"}], "temperature": 0,
            "max_tokens": 60, **make_format_fields(schema)})

        assert json.loads(response["choices"][0]["message"]["content"]) == expected
