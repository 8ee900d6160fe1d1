"""Choices and prompt logprobs hold under faults, and their rules fail on a falsified history."""

import copy

import pytest

from faults.choice_checks import add_choice_references, check_choice_tenants
from faults.history import FaultLog
from faults.testing import run_harness


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    history = run_harness(
        tmp_path_factory.mktemp("choices"), "--rate=2", "--behaviors=read", "--duration=10",
        "--choice-tenant-rate=0.7", "--nodes=2", "--fault-interval=2",
        "--faults", "orchestrator:kill", "gateway:kill", "postgres:freeze")
    add_choice_references(history.run["choice_tenants"], history.directory / "model")
    return history


def falsify_nothing(request, row):
    pass


def swap_choices(request, row):
    request["reference"].reverse()


def bill_each_prefill(request, row):
    row["usage"]["expert_calls"] += 92 * (row["usage"]["prompt_tokens"] - 1)


def drop_prompt_logprob(request, row):
    request["reference"][0]["prompt_logprobs"].pop()


def test_promises_hold_and_each_falsification_is_caught(history):
    for falsify, expected_rule in [(falsify_nothing, None), (swap_choices, "wrong_token"),
                                   (bill_each_prefill, "wrong_bill"),
                                   (drop_prompt_logprob, "wrong_logprobs")]:
        tenants = copy.deepcopy(history.run["choice_tenants"])
        for tenant in tenants:
            requests = {request["index"]: request for request in tenant["requests"]}
            for row in tenant["rows"]:
                request = requests[row["seed"]]
                if row["status"] == "completed" and (
                        falsify != drop_prompt_logprob or "prompt_logprobs" in request["body"]):
                    falsify(request, row)

        rules = {rule for rule, _ in check_choice_tenants(tenants, FaultLog(history.run["faults"]))}

        assert expected_rule in rules if expected_rule else not rules
