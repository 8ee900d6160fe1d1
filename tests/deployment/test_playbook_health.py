"""The playbook's check of the cluster before each batch."""

import copy

import ansible.module_utils
import pytest

from harness.program import REPOSITORY_ROOT

PLAYBOOK_DIRECTORY = REPOSITORY_ROOT / "deploy/playbook"
ROLES = ["controller", "gateway", "gateway", "orchestrator", "expert-host"]
SUMMARY = {
    "controller": {"is_leader": True},
    "ledger": {"primary": "a", "reason": "", "members": [
        {"name": "a", "state": "primary", "is_etcd_reachable": True},
        {"name": "b", "state": "standby", "is_etcd_reachable": True}]},
    "traffic": {"is_incomplete": False, "accepted_per_second": 100, "refused_per_second": 0.5,
                "failed_per_second": 0.4, "generating_stream_count": 9, "tokens_per_second": 90},
    "nodes": [{"address": f"10.0.0.1:{7000 + index}", "role": role, "state": "active"}
              for index, role in enumerate(ROLES)]}


@pytest.fixture
def list_problems(monkeypatch):
    monkeypatch.setattr(ansible.module_utils, "__path__", [
        *ansible.module_utils.__path__, str(PLAYBOOK_DIRECTORY / "module_utils")])
    monkeypatch.syspath_prepend(PLAYBOOK_DIRECTORY / "library")
    import moeserve_cluster

    return lambda summary, is_autoscaled=False: moeserve_cluster.list_problems(summary, [
        {"host": "10.0.0.1", "role": role, "machine": "a", "is_autoscaled": is_autoscaled}
        for role in ROLES], max_error_fraction=0.01)


@pytest.mark.parametrize("path, changes, expected_problem", [
    (["controller"], {"is_leader": False}, "no controller leads"),
    (["ledger"], {"primary": "", "reason": "x"}, "the ledger has no primary: x"),
    (["ledger", "members", 1], {"state": "restarted"}, "ledger member b is restarted"),
    (["ledger", "members", 1], {"is_etcd_reachable": False}, "the etcd of b is unreachable"),
    (["traffic"], {"is_incomplete": True}, "the controller has just started"),
    (["traffic"], {"failed_per_second": 1}, "1.5% of requests fail or get 503"),
    (["traffic"], {"refused_per_second": 100}, "50.2% of requests fail or get 503"),
    (["traffic"], {"tokens_per_second": 0}, "no open stream receives tokens"),
    (["nodes", 0], {"state": "unreachable"}, "controller of a is not active"),
    (["nodes", 1], {"address": "10.0.0.2:7001"}, "gateway of a is not active"),
    (["nodes", 2], {"dependency_error": "x"}, "gateway of a: x"),
    (["nodes", 3], {"stale_seconds": 2}, "orchestrator of a is not active"),
    (["nodes", 4], {"restart_age_seconds": 3}, "expert-host of a has restarted after a failure"),
])
def test_each_fault_is_one_problem(list_problems, path, changes, expected_problem):
    summary = part = copy.deepcopy(SUMMARY)
    for key in path:
        part = part[key]
    part.update(changes)

    [problem] = list_problems(summary)

    assert problem.startswith(expected_problem)


def test_a_new_controller_and_a_stopped_autoscaled_worker_are_no_problem(list_problems):
    assert list_problems(SUMMARY | {"nodes": SUMMARY["nodes"][1:]}) == []
    assert list_problems(SUMMARY | {"nodes": SUMMARY["nodes"][:3]}, is_autoscaled=True) == []
