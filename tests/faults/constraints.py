"""Draws requests with schemas and tools, and checks their calls.

For the other rules, the names and arguments of the calls continue an output's text.
"""

import json
import random

import jsonschema

from harness.constraints import (FUNCTIONS, PERSON_SCHEMA, TOOL_CALL_MARKER, make_format_fields,
                                 make_object_schema, make_tool, make_tools)

KIND_WEIGHTS = {"none": 3, "schema": 2, "object": 1, "required": 2, "named": 1, "auto": 2,
                "auto_or_schema": 1}


def constrain_request(run_seed, request):
    """Adds vLLM's sampling options, schemas and tools, which turn a text prompt into a chat."""
    generator = random.Random(f"constraint {run_seed} {request['index']}")
    body = request["body"]
    if generator.random() < 0.3:
        body |= {"min_p": generator.choice([0, 0.05]), "min_tokens": generator.randint(0, 1),
                 "repetition_penalty": generator.choice([0.7, 1, 1.3])}
    if generator.random() < 0.15:
        token = str(generator.randrange(300, 8192))
        body |= {"stop_token_ids": [int(token)],
                 "min_tokens": generator.randint(0, body.get("max_tokens", 0))}
        body.setdefault("logit_bias", {})[token] = generator.uniform(4, 12)
    kind, = generator.choices(list(KIND_WEIGHTS), KIND_WEIGHTS.values())
    # A long prompt leaves no room for more output.
    if kind == "none" or isinstance(body.get("prompt"), list) and len(body["prompt"]) > 200:
        return
    is_responses_api = "input" in body
    if generator.random() < 0.7:  # Most outputs then end by themselves.
        body["max_output_tokens" if is_responses_api else "max_tokens"] += 150
    if kind == "object":
        value = {"type": "json_object"}
        body |= {"text": {"format": value}} if is_responses_api else {"response_format": value}
    elif kind.endswith("schema"):
        body |= make_format_fields(PERSON_SCHEMA, is_responses_api)
    if kind in ("object", "schema") or isinstance(body.get("prompt"), list):
        return
    if "prompt" in body:
        body["messages"] = [{"role": "user", "content": body.pop("prompt")}]
        body.pop("logprobs", None)
    body["tools"] = make_tools(is_responses_api)
    if kind == "required":
        body["tool_choice"] = "required"
    elif kind == "named":
        body["tool_choice"] = make_tool({"name": generator.choice(FUNCTIONS)["name"]},
                                        is_responses_api)
    elif kind == "auto":  # The calls then start at once, after some text, or never.
        body.setdefault("logit_bias", {})[str(TOOL_CALL_MARKER)] = generator.uniform(4, 14)


def flatten_output(text, tool_calls):
    return (text or "") + "".join(call["function"].get("name", "") + call["function"]["arguments"]
                                  for call in tool_calls or [])


def flatten_reference(reference):
    """Also removes from `token_bytes` the line break after each name, which is not delivered."""
    reference["content"] = reference["text"]
    reference["text"] = flatten_output(reference["text"], reference.get("tool_calls"))
    is_in_name = False
    for position, token in enumerate(reference["token_ids"]):
        token_bytes = reference["token_bytes"][position]
        is_in_name |= token == TOOL_CALL_MARKER and "tool_calls" in reference
        if is_in_name and b"\n" in token_bytes:
            reference["token_bytes"][position] = token_bytes.replace(b"\n", b"", 1)
            is_in_name = False


def check_tool_calls(request):
    """Each call has the reference's name and arguments, and one id on every connection."""
    expected = [call["function"] for call in request.reference.get("tool_calls", [])]
    ids = set()
    for response in request.generations:
        for message in [*response.chunks, response.json]:
            choice, = message.get("choices") or [{}]
            part = choice.get("delta") or choice.get("message") or choice
            for index, call in enumerate(part.get("tool_calls") or []):
                index = call.get("index", index)
                function = call["function"]
                if not (index < len(expected)
                        and function.get("name", expected[index]["name"]) == expected[index]["name"]
                        and function["arguments"] in expected[index]["arguments"]
                        and ("name" in function) == bool(call.get("id"))):
                    yield "wrong_tool_call", f"expected a part of {expected}; got {call}"
                if "id" in call:
                    ids.add((index, call["id"]))
    if not len(ids) == len(dict(ids)) == len({call_id for _, call_id in ids}):
        yield "wrong_tool_call", f"expected one distinct id for each call; got {sorted(ids)}"


def list_json_outputs(body, reference):
    """Returns (text, schema) for each part of an output that ended by itself."""
    if reference["finish_reason"] == "length":
        return []
    if calls := reference.get("tool_calls"):
        schemas = {function["name"]: function.get("parameters", make_object_schema())
                   for function in FUNCTIONS}
        return [(call["function"]["arguments"], schemas.get(call["function"]["name"], False))
                for call in calls]
    if body.get("tool_choice", "auto") != "auto":
        return [("null", False)]  # A call was required.
    if output_format := body.get("response_format") or body.get("text", {}).get("format"):
        return [(reference["text"],
                 {"type": "object"} if output_format["type"] == "json_object" else PERSON_SCHEMA)]
    return []


def check_json_outputs(body, reference):
    """The reference shares the cluster's grammar, so another library validates its output."""
    for text, schema in list_json_outputs(body, reference):
        try:
            jsonschema.Draft202012Validator(schema).validate(json.loads(text))
        except (ValueError, jsonschema.ValidationError):
            yield "invalid_json", f"expected a value of {schema}; got {text!r} in {reference}"
