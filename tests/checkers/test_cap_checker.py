"""Monthly caps hold under faults, and their rules fail on a history with a falsified detail."""

import copy

import pytest

from faults.cap_checks import (check_capped_tenants, count_crossing_delivery,
                               count_largest_delivery, list_requests)
from faults.check import add_capped_references
from faults.history import FaultLog
from faults.testing import run_harness


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    history = run_harness(
        tmp_path_factory.mktemp("caps"), "--rate=3", "--behaviors=read", "--capped-tenant-rate=1",
        "--duration=8", "--fault-interval=2", "--faults", "gateway:kill", "gateway:cut_link",
        "postgres:freeze")
    add_capped_references(history.run["capped_tenants"], history.directory / "model")
    return history


@pytest.fixture
def tenant(history):
    """A tenant that got insufficient_quota."""
    return copy.deepcopy(next(tenant for tenant in history.run["capped_tenants"]
                              if "insufficient_quota" in str(tenant["requests"])))


def find_violated_rules(history, tenant):
    return {rule for rule, _ in check_capped_tenants([tenant], FaultLog(history.run["faults"]))}


def test_caps_hold_under_faults(history, tenant):
    assert history.counts["tenants at their cap"] > 0
    assert find_violated_rules(history, tenant) == set()


def test_catches_a_bill_above_the_cap(history, tenant):
    tenant["usage"]["expert_calls"] = tenant["cap"] + 30000
    assert find_violated_rules(history, tenant) == {"cap_exceeded"}


def test_catches_an_excess_of_the_whole_crossing_delivery(history, tenant):
    tenant["usage"]["expert_calls"] = tenant["cap"] + count_crossing_delivery(
        list_requests(tenant), count_largest_delivery)
    assert find_violated_rules(history, tenant) == {"cap_exceeded"}


def test_catches_a_final_error_below_the_cap(history, tenant):
    tenant["cap"] = tenant["usage"]["expert_calls"] + 1
    assert find_violated_rules(history, tenant) == {"refused_below_cap"}


def test_catches_a_stream_that_ends_without_its_cap_error(history):
    tenants = copy.deepcopy(history.run["capped_tenants"])
    for request in [request for tenant in tenants for request in tenant["requests"]]:
        for log in request["exchanges"]:
            log["events"] = [event for event in log["events"] if "position" in event[1]]
            if "insufficient_quota" in (log["content"] or ""):
                log.update(status=None, content=None)

    rules = set().union(*(find_violated_rules(history, tenant) for tenant in tenants))

    assert {"silent_ending", "never_completed"} <= rules
