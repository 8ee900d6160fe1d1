"""Waits until every node of the inventory serves."""

import collections

from runner.admin_client import AdminClient
from runner.bundle import Bundle, RunnerError


def list_missing_nodes(bundle: Bundle, client: AdminClient) -> list[str]:
    missing = collections.Counter({
        f"{role} on {address}": host["gateway-count"] if role == "gateway" else 1
        for address, host in bundle.read_hosts().items()
        for role in host["roles"] if role not in ("ledger", "controller")})
    status = client.fetch_json("GET", "/admin/status")
    missing -= collections.Counter(f"{node['role']} on {node['machine']}"
                                   for node in status["nodes"] if node["state"] == "active")
    members = {member["name"] for member in status.get("ledger", {}).get("members", [])
               if member["state"] in ("primary", "standby")}
    return [*missing, *(f"ledger on {address}" for address in bundle.list_addresses("ledger")
                        if address not in members)]


def wait_for_cluster(bundle: Bundle, client: AdminClient) -> None:
    for _ in client.iterate_attempts():
        if not (missing := list_missing_nodes(bundle, client)):
            return
    raise RunnerError(f"--timeout expired before these were ready: {', '.join(missing)}")
