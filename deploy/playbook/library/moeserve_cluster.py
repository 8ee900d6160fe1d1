"""An Ansible module that waits, on a gateway host, until the whole cluster is healthy."""

import collections
from typing import Any

from ansible.module_utils.basic import AnsibleModule
from ansible.module_utils.moeserve_common import (CONFIG_DIRECTORY, RolloutError, fetch_json,
                                                  list_ledger_problems, wait_for_check)

MAX_LISTED_PROBLEM_COUNT = 10


def list_node_problems(nodes: list[dict[str, Any]],
                       expected_nodes: list[dict[str, Any]]) -> list[str]:
    """Matches nodes by host and role, because the inventory may change their ports and names."""
    nodes_by_key = collections.defaultdict(list)
    for node in nodes:
        nodes_by_key[node["address"].rpartition(":")[0], node["role"]].append(node)
    problems = []
    expected_counts = collections.Counter(
        (node["host"], node["role"], node["machine"], node["is_autoscaled"])
        for node in expected_nodes)
    for (host, role, machine, is_autoscaled), expected_count in expected_counts.items():
        listed_nodes = nodes_by_key[host, role]
        if role == "controller":  # Only those that the nodes already know are listed.
            expected_count = len(listed_nodes)
        active_nodes = [node for node in listed_nodes
                        if node["state"] == "active" and "stale_seconds" not in node]
        if len(active_nodes) < expected_count and not is_autoscaled:
            problems.append(f"{role} of {machine} is not active")
        for node in active_nodes:
            if "restart_age_seconds" in node:
                problems.append(f"{role} of {machine} has restarted after a failure")
            if node.get("dependency_error"):
                problems.append(f"{role} of {machine}: {node['dependency_error']}")
    return problems


def list_problems(summary: dict[str, Any], expected_nodes: list[dict[str, Any]],
                  max_error_fraction: float) -> list[str]:
    """summary is a ClusterSummary of src/protocol/cluster/summary.proto."""
    traffic = summary["traffic"]
    if traffic["is_incomplete"] or not summary.get("ledger"):
        return ["the controller has just started"]
    problems = [] if summary["controller"]["is_leader"] else ["no controller leads"]
    problems += list_ledger_problems(summary["ledger"])
    problems += list_node_problems(summary["nodes"], expected_nodes)
    error_rate = traffic["refused_per_second"] + traffic["failed_per_second"]
    request_rate = max(traffic["refused_per_second"] + traffic["accepted_per_second"], error_rate)
    if error_rate > max_error_fraction * request_rate:
        problems.append(f"{error_rate / request_rate:.1%} of requests fail or get 503; "
                        f"max_error_fraction is {max_error_fraction:g}")
    if traffic["generating_stream_count"] > 0 and traffic["tokens_per_second"] == 0:
        problems.append("no open stream receives tokens")
    return problems


def main() -> None:
    module = AnsibleModule(argument_spec={
        "summary_url": {"required": True},
        "nodes": {"required": True, "type": "list"},
        **{name: {"required": True, "type": "float"}
           for name in ("max_error_fraction", "healthy_seconds", "timeout_seconds")}})
    parameters = module.params
    headers = {"Authorization": f"Bearer {(CONFIG_DIRECTORY / 'admin-key').read_text().strip()}"}

    def check_cluster() -> None:
        problems = list_problems(fetch_json(parameters["summary_url"], headers),
                                 parameters["nodes"], parameters["max_error_fraction"])
        if problems:
            raise RolloutError("; ".join(problems[:MAX_LISTED_PROBLEM_COUNT]))

    try:
        wait_for_check(check_cluster, parameters["timeout_seconds"], parameters["healthy_seconds"])
    except RolloutError as error:
        module.fail_json(msg=f"The cluster is {error}")
    module.exit_json(changed=False)


if __name__ == "__main__":
    main()
