"""The rule wrong_text accepts part of a stop string only as the exact text of a cancel."""

from types import SimpleNamespace

import pytest

from faults.stream_checks import check_repeated_output

REFERENCE = {"token_ids": [1, 2, 3], "token_bytes": [b"go", b" ST", b"OP"], "text": "go ",
             "finish_reason": "stop"}


@pytest.mark.parametrize("token_count, text, finish_reason, is_correct", [
    (2, "go ST", "cancelled", True), (2, "go ", None, True), (3, "go ", "stop", True),
    (2, "go ST", None, False), (2, "go S", "cancelled", False), (2, "go STO", "cancelled", False),
    (1, "go ST", "cancelled", False), (3, "go STOP", "cancelled", False)])
def test_only_a_cancel_ends_inside_a_stop_string(token_count, text, finish_reason, is_correct):
    choice = {"token_ids": REFERENCE["token_ids"][:token_count], "text": text}
    response = SimpleNamespace(chunks=[{"has_whole_output": True, "choices": [choice]}],
                               received_count=token_count, starting_after=-1,
                               finish_reason=finish_reason)
    request = SimpleNamespace(reference=REFERENCE, generations=[response], body={"stop": ["STOP"]})

    rules = [rule for rule, _ in check_repeated_output(request)]

    assert rules == ([] if is_correct else ["wrong_text"])
