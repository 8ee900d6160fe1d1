"""The rule invalid_json fails on each kind of invalid output."""

import pytest

from faults.constraints import check_json_outputs
from harness.constraints import PERSON_SCHEMA, make_format_fields


def make_call_reference(name, arguments):
    return {"finish_reason": "tool_calls",
            "tool_calls": [{"function": {"name": name, "arguments": arguments}}]}


@pytest.mark.parametrize("body, reference, is_valid", [
    (make_format_fields(PERSON_SCHEMA), {"text": '{"name": "", "age": 120, "tags": []}'}, True),
    (make_format_fields(PERSON_SCHEMA), {"text": '{"name": "", "age": 121, "tags": []}'}, False),
    (make_format_fields(PERSON_SCHEMA, is_responses_api=True), {"text": "{}"}, False),
    ({"response_format": {"type": "json_object"}}, {"text": "{"}, False),
    ({"response_format": {"type": "json_object"}}, {"text": "{", "finish_reason": "length"}, True),
    ({"tool_choice": "required"}, {"text": "Hi"}, False),
    ({}, make_call_reference("add", '{"a": 1, "b": 0.5}'), True),
    ({}, make_call_reference("add", '{"a": 0.5, "b": 1}'), False),
    ({}, make_call_reference("subtract", "{}"), False)])
def test_output_must_match_its_schema(body, reference, is_valid):
    rules = [rule for rule, _ in check_json_outputs(body, {"finish_reason": "stop"} | reference)]

    assert rules == ([] if is_valid else ["invalid_json"])
