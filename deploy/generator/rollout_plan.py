"""Describes the hosts and their units to deploy/playbook."""

import hashlib
import ipaddress
import json
from pathlib import Path
from typing import Any

from host_files import CONFIG_DIRECTORY, UNIT_DIRECTORY, HostFiles
from inventory import Host, Inventory
from ledger import MONITOR_PORT
from nodes import list_nodes
from secret_store import SecretStore

MEMBER_CONFIG_FILE = f"{CONFIG_DIRECTORY}/ledger-member.json"
LEDGER_PACKAGES = ["postgresql-15", "patroni", "python3-etcd", "etcd-server", "etcd-client"]


def compute_digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()


def compute_unit_digest(unit: str, role: str, files: HostFiles) -> str:
    """Covers the files that the unit reads only when it starts."""
    contents = files.get_contents()
    # Adding or removing another unit of the host changes After=.
    texts = [line for line in contents.pop(f"{UNIT_DIRECTORY}/{unit}").splitlines()
             if not line.startswith("After=")]
    if role == "ledger":
        texts.append(json.dumps(json.loads(contents[MEMBER_CONFIG_FILE]) | {"client_hosts": []}))
        texts.append(contents.get(f"{CONFIG_DIRECTORY}/pgbackrest.conf", ""))
    for text in texts:  # Grows by the files that it names.
        texts += [contents.pop(path) for path in sorted(contents) if path in text]
    return compute_digest(texts)


def describe_host(host: Host, inventory: Inventory, files: HostFiles) -> dict[str, Any]:
    nodes = {f"moeserve-{node.name}.service": node for node in list_nodes([host])}
    units = []
    for unit in files.list_units():
        node = nodes.get(unit)
        role = node.role if node else "ledger"
        units.append({"name": unit, "role": role, "digest": compute_unit_digest(unit, role, files),
                      "health_url": node.format_health_url(inventory) if node
                      else f"http://{host.address}:{MONITOR_PORT}/health"})
    packages = LEDGER_PACKAGES + ["pgbackrest"] * bool(inventory.backup_options)
    return {"name": host.name, "address": str(host.address), "units": units,
            "digest": compute_digest(files.get_contents()),
            "packages": packages if "ledger" in host.roles else [],
            "is_autoscaled": inventory.is_autoscaled(host)}


def record_removed_hosts(previous_addresses: set[str], inventory: Inventory,
                         directory: Path) -> None:
    """Keeps a file for each address that has left the inventory, until the playbook has stopped
    that host and deletes it."""
    directory.mkdir(exist_ok=True)
    addresses = {str(host.address) for host in inventory.hosts}
    for address in previous_addresses - addresses:
        (directory / address).touch()
    for address in addresses:
        (directory / address).unlink(missing_ok=True)


def build_rollout_plan(inventory: Inventory, files_by_name: dict[str, HostFiles],
                       secrets: SecretStore, removed_directory: Path) -> dict[str, Any]:
    gateway = list_nodes(inventory.hosts, ("gateway",))[0]
    member_files = files_by_name[inventory.get_hosts("ledger")[0].name].get_contents()
    return {
        "hosts": [describe_host(host, inventory, files_by_name[host.name])
                  for host in inventory.hosts],
        "removed_addresses": sorted((path.name for path in removed_directory.glob("[0-9]*[0-9]")),
                                    key=ipaddress.IPv4Address),
        "common": {
            "program": inventory.program,
            "model_directory": inventory.model_directory,
            "certificate_file": inventory.endpoint.certificate_file,
            "key_file": inventory.endpoint.key_file,
            "install": inventory.install_settings,
            "secret_digest": hashlib.sha256(
                secrets.get_password("cluster-secret").encode()).hexdigest(),
            "ledger_clients": json.loads(member_files[MEMBER_CONFIG_FILE])["client_hosts"]},
        "gateway_host": gateway.host.name,
        "backup_hosts": [host.name for host in inventory.get_hosts("ledger")
                         if inventory.backup_options],
        "summary_url": gateway.format_health_url(inventory).replace("/health", "/admin/summary"),
        "nodes": [{"host": str(node.host.address), "role": node.role, "machine": node.host.name,
                   "is_autoscaled": inventory.is_autoscaled(node.host)}
                  for node in list_nodes(inventory.hosts)]}
