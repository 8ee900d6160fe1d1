"""Shows that the checker can fail: each test falsifies one detail of a real, correct history."""

import copy
import json
import types

import pytest

from faults.check import Checker, add_references
from faults.client import is_successful
from faults.history import read_requests
from faults.testing import run_harness


@pytest.fixture(scope="module")
def recorded_history(tmp_path_factory):
    history = run_harness(tmp_path_factory.mktemp("checker"), "--rate=20", "--duration=6",
                          "--nodes=2", "--behaviors=read", "--orchestrator-flag=--no-hedging",
                          "--orchestrator-flag=--suspect-timeout=60", "--faults")
    return types.SimpleNamespace(run=history.run, requests=list(add_references(
        read_requests(history.directory), history.directory / "model")))


@pytest.fixture
def history(recorded_history):
    """A copy, with the `log`, `events`, `tenant` and `row` of one completed stream."""
    history = copy.deepcopy(recorded_history)
    history.record, history.log = next(
        (record, log) for record, _ in history.requests for log in record["exchanges"]
        if is_successful(log) and len(log["events"]) > 8)
    history.events = history.log["events"]
    history.tenant = history.run["tenants"][history.record["tenant"]]
    history.row = next(row for row in history.tenant["rows"]
                       if row["seed"] == history.record["index"])
    return history


def find_violated_rules(history):
    checker = Checker(history.run)
    for record, reference in history.requests:
        checker.check_request(record, reference)
    checker.check_run()
    return set(checker.violations)


def replace_choice_field(event, name, value):
    chunk = json.loads(event[1])
    chunk["choices"][0][name] = value
    event[1] = json.dumps(chunk)


def test_real_history_passes_and_its_billed_calls_equal_executed_calls(history):
    assert history.run["faults"] == [] and history.run["is_uninterrupted"]
    assert find_violated_rules(history) == set()


def test_catches_duplicated_position(history):
    history.events.insert(2, history.events[2])
    assert find_violated_rules(history) == {"duplicate_position"}


def test_catches_gap(history):
    del history.events[2]
    assert "gap" in find_violated_rules(history)


def test_catches_wrong_token(history):
    token_id, = json.loads(history.events[2][1])["choices"][0]["token_ids"]
    replace_choice_field(history.events[2], "token_ids", [token_id ^ 1])
    assert find_violated_rules(history) == {"wrong_token"}


def test_catches_wrong_text(history):
    replace_choice_field(history.events[2], "text", "?")
    assert find_violated_rules(history) == {"wrong_text"}


def test_catches_missing_last_token(history):
    del history.events[-4]  # The finish_reason, the usage and [DONE] follow it.
    assert "wrong_ending" in find_violated_rules(history)


def test_catches_ending_without_terminal_event(history):
    del history.events[-3:]
    assert "silent_ending" in find_violated_rules(history)


def test_catches_lost_request(history):
    history.tenant["rows"].remove(history.row)
    assert "lost_request" in find_violated_rules(history)


def test_catches_request_that_is_recorded_twice(history):
    history.tenant["rows"].append(history.row | {"id": "cmpl-other"})
    assert "refused_but_recorded" in find_violated_rules(history)


def test_catches_request_that_never_ends(history):
    history.row["status"] = "running"
    assert "no_outcome" in find_violated_rules(history)


@pytest.mark.parametrize("error", [-1, 1])
def test_catches_bill_that_is_off_by_one_call(history, error):
    history.row["usage"]["expert_calls"] += error
    assert find_violated_rules(history) >= {"wrong_bill", "wrong_usage"}


def test_catches_usage_that_is_off_by_one_call(history):
    history.tenant["usage"]["expert_calls"] += 1
    assert find_violated_rules(history) == {"wrong_usage", "billed_differs_from_executed"}


def test_catches_bill_for_token_that_was_not_delivered(history):
    del history.events[-4:]
    history.log["ending"] = "dropped"
    assert "overbilled" in find_violated_rules(history)


def test_catches_delivered_token_that_is_not_billed(history):
    history.row["usage"]["completion_tokens"] -= 1
    assert "underbilled" in find_violated_rules(history)


def test_catches_token_that_only_a_superseded_connection_delivered(history):
    del history.events[4:]
    history.log["ending"] = "closed"
    history.record["exchanges"].append(history.log | {
        "kind": "resume", "start_time": history.log["end_time"], "events": history.events[:2]})
    history.row["usage"]["completion_tokens"] = 2
    assert "underbilled" in find_violated_rules(history)


def add_gateway_fault(history, kind):
    history.run["faults"] = [{"role": "gateway", "nodes": [f"gateway-{history.log['gateway']}"],
                              "kind": kind, "start_time": history.log["start_time"],
                              "end_time": history.log["end_time"]}]


@pytest.mark.parametrize("kind, is_excused", [("kill", True), ("drop_inbound", True),
                                              ("freeze", False), ("drain", False),
                                              ("drop_outbound", False)])
def test_only_a_gateway_that_dies_or_gets_no_acknowledgement_may_underbill(
        history, kind, is_excused):
    del history.events[4:]
    history.log["ending"] = "timeout"
    history.row["usage"]["completion_tokens"] = 2
    add_gateway_fault(history, kind)
    assert ("underbilled" in find_violated_rules(history)) != is_excused


@pytest.mark.parametrize("status, is_frozen, call_difference, is_excused", [
    ("cancelled", True, -96, True), ("cancelled", True, 96, False),
    ("cancelled", False, -96, False), ("completed", True, -96, False)])
def test_only_a_faulty_gateway_may_raise_the_bill_of_a_cancelled_request(
        history, status, is_frozen, call_difference, is_excused):
    history.row["status"] = status
    report = copy.deepcopy(history.row)
    report["usage"]["expert_calls"] += call_difference
    history.record["exchanges"].append(
        history.log | {"kind": "cancel", "events": [], "content": json.dumps(report)})
    if is_frozen:
        add_gateway_fault(history, "freeze")
    assert ("outcome_changed" in find_violated_rules(history)) != is_excused


def test_catches_cached_prefix_that_no_earlier_request_of_the_tenant_had(history):
    history.record |= {"prefix_name": "unique", "prefix_length": 64}
    history.row["usage"]["prompt_tokens_details"]["cached_tokens"] = 64
    assert "foreign_prefix" in find_violated_rules(history)


def test_catches_memory_that_is_never_released(history):
    history.run["release_time"] = float("inf")
    assert find_violated_rules(history) == {"unreleased_memory"}


def test_catches_session_that_outlives_its_client(history):
    history.run["session_release_seconds"]["cancel"] = float("inf")
    assert find_violated_rules(history) == {"leaked_stream"}


def test_catches_refusal_without_retry_hint(history):
    history.record["exchanges"].insert(0, history.log | {
        "status": 503, "headers": {}, "events": [],
        "content": json.dumps({"error": {"code": "overloaded", "retryable": True}})})
    assert find_violated_rules(history) == {"no_retry_hint"}


def test_catches_tenant_above_its_rate_quota(history):
    history.run["tenants"][-1]["usage"]["expert_calls"] += 10**9
    assert "quota_exceeded" in find_violated_rules(history)
