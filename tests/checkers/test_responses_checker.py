"""Shows that the checker's rules can fail for /v1/responses too."""

import copy
import json

import pytest

from faults.check import Checker, add_references
from faults.history import read_requests
from faults.testing import run_harness

FIRST_DELTA_INDEX = 4


@pytest.fixture(scope="module")
def recorded_stream(tmp_path_factory):
    """The run, and the record and reference result of one completed stream of /v1/responses."""
    history = run_harness(tmp_path_factory.mktemp("responses"), "--extended-api", "--rate=20",
                          "--duration=4", "--nodes=1", "--behaviors=read",
                          # Hedged and retried calls are executed but not billed.
                          "--orchestrator-flag=--no-hedging",
                          "--orchestrator-flag=--suspect-timeout=60", "--faults")
    return next((history.run, record, reference) for record, reference in add_references(
        read_requests(history.directory), history.directory / "model")
        if "input" in record["body"] and record["exchanges"][0]["events"])


@pytest.mark.parametrize("event_index, path, value, expected_rule", [
    (FIRST_DELTA_INDEX, ["token_ids"], [-1], "wrong_token"),
    (FIRST_DELTA_INDEX, ["delta"], "\0?", "wrong_text"),
    (FIRST_DELTA_INDEX, ["position"], 1, "gap"),
    (-1, ["type"], "response.in_progress", "silent_ending"),
    (-1, ["response", "id"], "resp-other", "request_id"),
    (-1, ["response", "status"], "cancelled", "wrong_ending"),
    (-1, ["response", "token_ids"], [], "wrong_token"),
    (-1, ["response", "output", 0, "content", 0, "text"], "\0?", "wrong_text"),
    (-1, ["response", "usage", "expert_calls"], 1, "wrong_bill")])
def test_catches_falsified_field(recorded_stream, event_index, path, value, expected_rule):
    run, record, reference = copy.deepcopy(recorded_stream)
    event = record["exchanges"][0]["events"][event_index]
    parent = message = json.loads(event[1])
    for key in path[:-1]:
        parent = parent[key]
    parent[path[-1]] = value
    event[1] = json.dumps(message)
    checker = Checker(run)

    checker.check_request(record, reference)

    assert expected_rule in checker.violations


@pytest.mark.parametrize("text", ["", "x"])
def test_catches_delta_without_a_position_or_a_cancel(recorded_stream, text):
    run, record, reference = copy.deepcopy(recorded_stream)
    events = record["exchanges"][0]["events"]
    delta = {"type": "response.output_text.delta", "delta": text}
    events.insert(-1, (events[-1][0], json.dumps(delta)))
    checker = Checker(run)

    checker.check_request(record, reference)

    assert "wrong_text" in checker.violations


def test_rules_hold_with_hedges(tmp_path):
    """Delayed calls force hedges. With `reread`, executed calls need not equal billed ones."""
    history = run_harness(tmp_path, "--extended-api", "--rate=20", "--duration=8", "--nodes=1",
                          "--behaviors", "read", "reread", "--controller-flag=--spares=under-load",
                          "--controller-flag=--loaded-streams=1",
                          "--expert-host-flag=--fault-delay-fraction=0.01",
                          "--expert-host-flag=--fault-delay=100ms", "--faults")

    assert history.counts["hedges since the last restart"] > 0
