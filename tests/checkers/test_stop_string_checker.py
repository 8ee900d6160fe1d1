"""The rule wrong_text accepts part of a delimiter only as the exact text of a cancel."""

from types import SimpleNamespace

import pytest

from faults.stream_checks import check_repeated_output

REFERENCE = {"token_ids": [1, 2, 3], "token_bytes": [b"go", b" ST", b"OP"], "text": "go ",
             "content": "go ", "finish_reason": "stop"}
CALL_REFERENCE = {"token_ids": [1, 2, 3], "token_bytes": [b"go", b"<tool", b"_call>"],
                  "text": "goadd{}", "content": "go", "finish_reason": "tool_calls"}


def find_violated_rules(reference, body, token_count, text, finish_reason):
    choice = {"token_ids": reference["token_ids"][:token_count], "text": text}
    response = SimpleNamespace(chunks=[{"has_whole_output": True, "choices": [choice]}],
                               received_count=token_count, starting_after=-1,
                               finish_reason=finish_reason)
    request = SimpleNamespace(reference=reference, generations=[response], body=body)
    return [rule for rule, _ in check_repeated_output(request)]


@pytest.mark.parametrize("token_count, text, finish_reason, is_correct", [
    (2, "go ST", "cancelled", True), (2, "go ", None, True), (3, "go ", "stop", True),
    (2, "go ST", None, False), (2, "go S", "cancelled", False), (2, "go STO", "cancelled", False),
    (1, "go ST", "cancelled", False), (3, "go STOP", "cancelled", False)])
def test_only_a_cancel_ends_inside_a_stop_string(token_count, text, finish_reason, is_correct):
    rules = find_violated_rules(REFERENCE, {"stop": ["STOP"]}, token_count, text, finish_reason)

    assert rules == ([] if is_correct else ["wrong_text"])


@pytest.mark.parametrize("body, text, finish_reason, is_correct", [
    ({"tools": []}, "go<tool", "cancelled", True), ({}, "go<tool", "cancelled", False),
    ({"tools": []}, "go<tool", None, False), ({"tools": []}, "go<too", "cancelled", False)])
def test_only_a_cancel_ends_inside_a_marker(body, text, finish_reason, is_correct):
    rules = find_violated_rules(CALL_REFERENCE, body, 2, text, finish_reason)

    assert rules == ([] if is_correct else ["wrong_text"])
