"""Schemas and tools, in the forms of chat and of /v1/responses."""

# The control token with which a seeded model starts each call.
TOOL_CALL_MARKER = 5
END_TOKEN = 2


def make_object_schema(**properties):
    return {"type": "object", "properties": properties, "required": list(properties),
            "additionalProperties": False}


PERSON_SCHEMA = make_object_schema(
    name={"type": "string"}, age={"type": "integer", "minimum": 0, "maximum": 120},
    tags={"type": "array", "items": {"enum": ["red", "grün", 'a"b']}})
FUNCTIONS = [
    {"name": "get_weather", "description": "Returns the weather.", "strict": True,
     "parameters": make_object_schema(city={"type": "string", "minLength": 1})},
    {"name": "add", "parameters": make_object_schema(a={"type": "integer"}, b={"type": "number"})},
    {"name": "get_time"}]


def make_format_fields(schema, is_responses_api=False):
    details = {"name": "result", "strict": True, "schema": schema}
    if is_responses_api:
        return {"text": {"format": {"type": "json_schema", **details}}}
    return {"response_format": {"type": "json_schema", "json_schema": details}}


def make_tool(function, is_responses_api=False):
    return {"type": "function", **(function if is_responses_api else {"function": function})}


def make_tools(is_responses_api=False):
    return [make_tool(function, is_responses_api) for function in FUNCTIONS]


def join_tool_calls(deltas):
    """Returns the `tool_calls` of a message, from those of its deltas."""
    calls = []
    for delta in deltas:
        if delta["index"] == len(calls):
            calls.append({"id": delta["id"], "type": delta["type"],
                          "function": dict(delta["function"])})
        else:
            assert (delta["index"], set(delta)) == (len(calls) - 1, {"index", "function"}), delta
            calls[-1]["function"]["arguments"] += delta["function"]["arguments"]
    return calls
