"""Checks of the nodes' exits, memory and logs. Each yields (rule, message)."""

import re

from faults.ledger_checks import sum_counter

# Resident memory is rounded up to a multiple of this.
HUGE_PAGE_BYTES = 2 << 20


def check_faults(run):
    for fault in run["faults"] or []:
        if fault["kind"] == "crash" or fault.get("exit_status"):
            yield "crash", f"{fault['nodes']} exited with status {fault['exit_status']}"
        if not fault.get("is_recovered", True):
            yield "ledger_not_recovered", f"not every member rejoined after {fault}"
        if not fault.get("is_reported", True):
            yield "unreported_damage", f"no log reports {fault}"


def list_active_nodes(status):
    """Returns (role, machine) of each. The autoscaler may replace one worker with another."""
    return sorted((node["role"], re.sub(r"^worker-\d+$", "worker", node["machine"]))
                  for node in status["nodes"] if node["state"] == "active")


def check_membership(run):
    """Every node is a member again once its faults have ended."""
    before, after = map(list_active_nodes, (run["status_before"], run["status_after"]))
    if before != after:
        yield "lost_node", f"expected the active nodes {before}; got {after}"


def check_memory(run):
    for reserved_bytes, resident_bytes, budget_bytes in run["kv_samples"]:
        if reserved_bytes > budget_bytes or resident_bytes >= budget_bytes + HUGE_PAGE_BYTES:
            yield "kv_memory_exceeded", (f"expected at most {budget_bytes} bytes; got "
                                         f"{reserved_bytes} reserved and {resident_bytes} resident")
    for role, name in (("gateway", "stream_count"), ("orchestrator", "session_count"),
                       ("orchestrator", "kv_bytes")):
        if count := sum_counter(run["status_after"], role, name):
            yield "leaked_stream", f"{name} of the {role}s is {count} after the last request"


def check_probes(run):
    """Only faults.run records these fields; faults.record has no exclusive use of the cluster."""
    if float("inf") in run.get("session_release_seconds", {}).values():
        yield "leaked_stream", f"a session outlived its client: {run['session_release_seconds']}"
    if run.get("release_time") == float("inf"):
        yield "unreleased_memory", "weights or cached prefixes outlived the idle timeout"
    for location in run.get("logged_secrets", []):
        yield "logged_secret", f"{location} has a key, a password or a part of a prompt"


def check_nodes(run):
    for check in (check_faults, check_membership, check_memory, check_probes):
        yield from check(run)
