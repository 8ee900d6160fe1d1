"""Turns an inventory of hosts into an archive of systemd units and configuration for each host."""

import argparse
import json
import os
import sys
import urllib.parse
from pathlib import Path
from typing import Any

from backup import add_backup
from host_files import HostFiles
from inventory import Host, Inventory, load_inventory
from ledger import add_ledger, list_monitor_addresses
from nodes import add_node, check_ports, list_nodes
from rollout_plan import build_rollout_plan, record_removed_hosts
from secret_store import SecretStore
from toml_table import InventoryError


def build_host_files(host: Host, inventory: Inventory, secrets: SecretStore) -> HostFiles:
    check_ports(host, inventory)
    files = HostFiles()
    if "ledger" in host.roles:
        add_ledger(host, inventory, secrets, files)
        if inventory.backup_options:
            add_backup(host, inventory, secrets, files)
    for node in list_nodes([host]):
        add_node(node, inventory, secrets, files)
    return files


def list_health_targets(inventory: Inventory) -> list[dict[str, Any]]:
    """Returns every process's health URL, in the format of Prometheus's file_sd_configs."""
    entries = [(host, "ledger", f"http://{address}/health") for host, address
               in zip(inventory.get_hosts("ledger"), list_monitor_addresses(inventory))]
    entries += [(node.host, node.role, node.format_health_url(inventory))
                for node in list_nodes(inventory.hosts)]
    return [{"targets": [url], "labels": {"machine": host.name, "role": role}}
            for host, role, url in entries]


def read_health_targets(path: Path) -> list[dict[str, Any]]:
    try:
        return list(json.loads(path.read_text()))
    except (FileNotFoundError, json.JSONDecodeError):
        return []  # No earlier run has completed that file.


def collect_addresses(targets: list[dict[str, Any]]) -> set[str]:
    return {str(urllib.parse.urlsplit(target["targets"][0]).hostname) for target in targets}


def check_ledger_hosts(inventory: Inventory, previous_targets: list[dict[str, Any]]) -> None:
    """The election rule is safe only if all members have the same list of members."""
    previous, current = ({target["labels"]["machine"]: target["targets"] for target in targets
                          if target["labels"]["role"] == "ledger"} for targets in (
        previous_targets, list_health_targets(inventory)))
    if previous != current and any(urls in previous.values() for urls in current.values()):
        raise InventoryError(
            f"the ledger hosts must stay {', '.join(previous)}, with the same addresses; got "
            f"{', '.join(current)}. For a new ledger, use a new --output-dir, with a copy of "
            "secrets/ if you will restore a backup")


def write_deployment(inventory: Inventory, output_directory: Path) -> None:
    previous_targets = read_health_targets(output_directory / "health-targets.json")
    check_ledger_hosts(inventory, previous_targets)
    secrets = SecretStore(output_directory / "secrets")
    files_by_name = {host.name: build_host_files(host, inventory, secrets)
                     for host in inventory.hosts}
    archive_directory = output_directory / "hosts"
    archive_directory.mkdir(exist_ok=True)
    for archive in archive_directory.glob("*.tar"):
        archive.unlink()
    for name, files in files_by_name.items():
        files.write_archive(archive_directory / f"{name}.tar")
    removed_directory = output_directory / "removed-hosts"
    record_removed_hosts(collect_addresses(previous_targets), inventory, removed_directory)
    (output_directory / "rollout.json").write_text(json.dumps(
        build_rollout_plan(inventory, files_by_name, secrets, removed_directory), indent=2))
    targets = [{"targets": [node.format_address(inventory, "-metrics")],
                "labels": {"machine": node.host.name, "__scheme__": "https"}
                | ({"autoscaled": "true"} if inventory.is_autoscaled(node.host) else {})}
               for node in list_nodes(inventory.hosts)]
    (output_directory / "prometheus-targets.json").write_text(json.dumps(targets, indent=2))
    (output_directory / "health-targets.json").write_text(
        json.dumps(list_health_targets(inventory), indent=2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Path, help="TOML file; see docs/deployment.md")
    parser.add_argument("--output-dir", type=Path, required=True,
                        help="receives hosts/NAME.tar; its secrets/ is reused by later runs")
    arguments = parser.parse_args()
    os.umask(0o077)  # The archives hold secrets.
    try:
        inventory = load_inventory(arguments.inventory)
        write_deployment(inventory, arguments.output_dir)
    except (InventoryError, ValueError) as error:
        sys.exit(f"error: {arguments.inventory}: {error}")
    except OSError as error:
        sys.exit(f"error: {error}")
    print(f"wrote {len(inventory.hosts)} archives to {arguments.output_dir / 'hosts'}")


if __name__ == "__main__":
    main()
