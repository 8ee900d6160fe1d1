"""Shows that the rules on arrays can fail: each test falsifies one detail of a real history."""

import copy
import json

import pytest

from faults.array_checks import add_array_references, check_arrays
from faults.client import is_successful
from faults.history import FaultLog
from faults.testing import run_harness
from harness.expectations import count_expert_calls


@pytest.fixture(scope="module")
def recorded_arrays(tmp_path_factory):
    history = run_harness(tmp_path_factory.mktemp("arrays"), "--rate=5", "--array-rate=5",
                          "--unseeded-streams", "--duration=3", "--nodes=2", "--behaviors=read",
                          "--faults")
    add_array_references(history.run["arrays"]["requests"], history.directory / "model")
    return history.run["arrays"]


@pytest.fixture
def arrays(recorded_arrays):
    return copy.deepcopy(recorded_arrays)


def find_violated_rules(arrays):
    return {rule for rule, _ in check_arrays(arrays, FaultLog([]))}


def find_last_answer(arrays, is_stream=False):
    request = next(request for request in arrays["requests"]
                   if ("stream" in request["body"]) == is_stream)
    return list(filter(is_successful, request["exchanges"]))[-1]


def test_real_history_passes(arrays):
    assert len(arrays["rows"]) > len(arrays["requests"])
    assert find_violated_rules(arrays) == set()


def test_catches_a_wrong_choice(arrays):
    log = find_last_answer(arrays)
    content = json.loads(log["content"])
    content["choices"][-1]["token_ids"][0] ^= 1
    log["content"] = json.dumps(content)
    assert find_violated_rules(arrays) == {"wrong_token"}


def test_catches_a_second_seed(arrays):
    find_last_answer(arrays)["headers"]["x-seed"] = "1"
    assert find_violated_rules(arrays) == {"request_id"}


@pytest.mark.parametrize("name, value, rule", [
    ("token_ids", [-1], "wrong_token"), ("text", "\0\0", "wrong_text")])
def test_catches_a_wrong_event_in_an_interrupted_stream(arrays, name, value, rule):
    log = find_last_answer(arrays, is_stream=True)
    receive_time, data = log["events"][0]
    chunk = json.loads(data)
    chunk["choices"][0][name] = value
    log["events"] = [(receive_time, json.dumps(chunk))]
    assert find_violated_rules(arrays) == {rule, "never_completed"}


def test_catches_a_stream_that_lacks_a_token(arrays):
    del find_last_answer(arrays, is_stream=True)["events"][-3]  # Then finish_reason and [DONE].
    assert "wrong_token" in find_violated_rules(arrays)


def test_catches_a_second_seed_in_an_interrupted_stream(arrays):
    log = find_last_answer(arrays, is_stream=True)
    log["events"], log["headers"]["x-seed"] = [], "1"
    assert find_violated_rules(arrays) == {"request_id", "never_completed"}


def test_catches_a_refused_repeat(arrays):
    find_last_answer(arrays).update(status=409, content=None)
    assert find_violated_rules(arrays) == {"unexpected_status", "never_completed"}


def test_catches_a_prompt_with_another_seed(arrays):
    arrays["rows"][0]["seed"] = 1
    assert find_violated_rules(arrays) == {"lost_request", "unknown_row"}


def test_catches_a_second_row(arrays):
    arrays["rows"].append(arrays["rows"][0])
    assert find_violated_rules(arrays) == {"duplicate_request"}


@pytest.mark.parametrize("token_delta, call_delta, rule", [
    (1, 0, "overbilled"), (-1, 0, "underbilled"), (0, 1, "wrong_bill")])
def test_catches_an_inexact_bill(arrays, token_delta, call_delta, rule):
    usage = arrays["rows"][0]["usage"]
    usage["completion_tokens"] += token_delta
    usage["expert_calls"] = call_delta + count_expert_calls(usage["prompt_tokens"], 0,
                                                            usage["completion_tokens"])
    assert find_violated_rules(arrays) == {rule}
