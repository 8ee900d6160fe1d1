"""Parses and validates the inventory of hosts."""

import collections
import dataclasses
import ipaddress
import re
import tomllib
from pathlib import Path

from addresses import expand_range, resolve_address
from backup_table import MOUNTED_TYPES, parse_backup_options
from flag_table import FLAG_TABLE, validate_flag_value, describe_unknown_flag
from toml_table import InventoryError, Table

NODE_ROLES = ("controller", "expert-host", "orchestrator", "gateway")
ROLES = ("ledger", *NODE_ROLES)
WORKER_ROLES = {"orchestrator", "expert-host"}
MAX_GATEWAY_COUNT = 64
MIN_LEDGER_HOST_COUNT = 3
MAX_PORT = 65535
# Gateway N of a host adds N to its three ports.
DEFAULT_PORTS = {"controller": 7400, "controller-metrics": 9400,
                 "expert-host": 7200, "expert-host-metrics": 9200,
                 "orchestrator": 7100, "orchestrator-metrics": 7101,
                 "gateway": 8000, "gateway-peer": 8100, "gateway-metrics": 10000}
DEFAULT_MAX_CONNECTIONS = 800
POSTGRES_CONNECTION_LIMIT = 262143
# Each count has one more than the process keeps open, since a new connection ends its predecessor.
GATEWAY_CONNECTION_COUNT = 8
CONTROLLER_CONNECTION_COUNT = 2
RESERVED_CONNECTION_COUNT = 30  # For Patroni, the monitors, backups and operators.
PROTECTED_PATH_PATTERNS = {"ProtectSystem": "/(usr|boot|efi|etc)/",  # By systemd's setting.
                           "ProtectHome": "/(home|root|run/user)/", "PrivateTmp": "(/var)?/tmp/"}

FlagValue = str | int | float | bool | list[str | int]
Flags = dict[str, FlagValue]


@dataclasses.dataclass(frozen=True)
class Host:
    name: str
    address: ipaddress.IPv4Address
    roles: list[str]
    gateway_count: int
    flags: dict[str, Flags]  # By node role; includes the cluster-wide flags.


@dataclasses.dataclass(frozen=True)
class Endpoint:
    port: int
    certificate_file: str  # Both are empty for plain HTTP.
    key_file: str


@dataclasses.dataclass(frozen=True)
class Inventory:
    hosts: list[Host]
    program: str
    model_directory: str
    endpoint: Endpoint
    ports: dict[str, int]  # Has the keys of DEFAULT_PORTS.
    max_ledger_connections: int
    autoscaling_flags: Flags  # Of the controllers; empty without autoscaling.
    other_ledger_clients: list[ipaddress.IPv4Address]
    backup_options: dict[str, str]  # Of pgBackRest; empty without backups.
    install_settings: dict[str, str | int]  # The table `install`, with absolute paths.

    def list_backup_unit_settings(self) -> list[str]:
        """Relaxes the sandbox for mounted repositories. ReadWritePaths is resolved when a unit
        starts: a failed mount would prevent that, and a later one would stay read-only."""
        paths = [value for name, value in self.backup_options.items()
                 if re.fullmatch(r"repo\d-path", name)
                 and self.backup_options.get(f"{name[:5]}-type", "posix") in MOUNTED_TYPES]
        settings = {"ProtectSystem": "full"} if paths else {}
        for name, pattern in PROTECTED_PATH_PATTERNS.items():
            if any(re.match(pattern, f"{path}/") for path in paths):
                settings[name] = "no"
        return [f"{name}={value}" for name, value in settings.items()]

    def get_hosts(self, role: str) -> list[Host]:
        return [host for host in self.hosts if role in host.roles]

    def is_autoscaled(self, host: Host) -> bool:
        return bool(self.autoscaling_flags) and set(host.roles) == WORKER_ROLES


def parse_flags(parent: Table) -> dict[str, Flags]:
    roles = parent.get_table("flags")
    roles.check_keys(NODE_ROLES)
    for role in NODE_ROLES:
        flags = roles.get_table(role)
        for name, value in flags.values.items():
            if name not in FLAG_TABLE[role]:
                raise InventoryError(
                    f"unknown flag {flags.prefix}{name}; {describe_unknown_flag(role, name)}")
            flags.check_value(isinstance(value, (str, int, float, list)), name,
                              "a string, number, boolean or array")
            is_valid, expected = validate_flag_value(role, name, value)
            flags.check_value(is_valid, name, expected)
    return {role: roles.get_table(role).values for role in NODE_ROLES}


def parse_hosts(name_pattern: str, table: Table, cluster_flags: dict[str, Flags]) -> list[Host]:
    names = expand_range(name_pattern, "a host name")
    for name in names:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}", name):
            raise InventoryError(
                f"a host name must have 1 to 63 ASCII letters, digits or . _ -; got {name!r}")
    table.check_keys(("address", "roles", "gateway-count", "flags"))
    address_key = f"{table.prefix}address"
    addresses = expand_range(table.get_value("address", ""), address_key)
    if len(addresses) != len(names):
        raise InventoryError(f"{address_key} must have as many addresses as {name_pattern} has "
                             f"names, {len(names)}; got {len(addresses)}")
    roles: list[str] = table.get_value("roles", [])
    table.check_value(bool(roles) and all(role in ROLES for role in roles), "roles",
                      f"one or more of {', '.join(ROLES)}")
    gateway_count = table.get_integer("gateway-count", 1, MAX_GATEWAY_COUNT)
    flags = {role: cluster_flags[role] | values for role, values in parse_flags(table).items()}
    return [Host(name, resolve_address(address, address_key), roles, gateway_count, flags)
            for name, address in zip(names, addresses)]


def parse_install_settings(table: Table, base_directory: Path) -> dict[str, str | int]:
    source_keys = ("model-source", "certificate-source", "key-source")
    table.check_keys(("model-preset", "model-seed", *source_keys))
    settings: dict[str, str | int] = {
        key: str((base_directory / Path(table.get_value(key, "")).expanduser()).absolute())
        for key in source_keys if key in table.values}
    if table.values.keys() & {"model-preset", "model-seed"}:
        table.check_value("model-source" not in settings, "model-source",
                          "absent with model-preset")
        settings["model-preset"] = table.get_value("model-preset", "")
        settings["model-seed"] = table.get_value("model-seed", 0)
        for key in ("model-preset", "model-seed"):
            table.check_value(key in table.values, key, "set to generate a model")
    return settings


def parse_endpoint(table: Table) -> Endpoint:
    table.check_keys(("port", "certificate-file", "key-file", "plain-http"))
    certificate_file = table.get_path("certificate-file", "")
    if table.get_value("plain-http", False):
        for key in ("certificate-file", "key-file"):
            table.check_value(key not in table.values, key, "absent with plain-http = true")
    elif not certificate_file:
        raise InventoryError("endpoint.certificate-file is required; to send API keys and prompts "
                             "unencrypted instead, set endpoint.plain-http = true")
    return Endpoint(table.get_integer("port", 443 if certificate_file else 80, MAX_PORT),
                    certificate_file, table.get_path("key-file", certificate_file))


def parse_ports(table: Table) -> dict[str, int]:
    table.check_keys(DEFAULT_PORTS)
    return {name: table.get_integer(name, default, MAX_PORT - MAX_GATEWAY_COUNT)
            for name, default in DEFAULT_PORTS.items()}


def parse_max_connections(table: Table) -> int:
    table.check_keys(("max-connections", "other-clients"))
    return table.get_integer("max-connections", DEFAULT_MAX_CONNECTIONS, POSTGRES_CONNECTION_LIMIT)


def parse_other_clients(table: Table) -> list[ipaddress.IPv4Address]:
    addresses: list[object] = table.get_value("other-clients", [])
    try:
        return [ipaddress.IPv4Address(address) for pattern in addresses
                for address in expand_range(str(pattern), "ledger.other-clients")]
    except ValueError as error:
        raise InventoryError(f"ledger.other-clients must be IPv4 addresses: {error}") from error


def parse_autoscaling(table: Table, hosts: list[Host]) -> Flags:
    """Only hosts with both compute roles and no other are started and stopped."""
    if not table.values:
        return {}
    command_keys = ("start-command", "stop-command")
    table.check_keys(command_keys)
    names: list[str | int] = [host.name for host in hosts if set(host.roles) == WORKER_ROLES]
    if not names:
        raise InventoryError(
            "autoscaling needs a host whose roles are exactly orchestrator and expert-host")
    flags: Flags = {"workers": names}
    for key in command_keys:
        command = table.get_value(key, "")
        table.check_value("$1" in command or "${1" in command, key,
                          "a shell command that uses $1, the host's name")
        flags[f"worker-{key}"] = command
    return flags


def check_ledger_connections(inventory: Inventory) -> None:
    gateway_count = sum(host.gateway_count for host in inventory.get_hosts("gateway"))
    required_count = (GATEWAY_CONNECTION_COUNT * gateway_count + RESERVED_CONNECTION_COUNT
                      + CONTROLLER_CONNECTION_COUNT * len(inventory.get_hosts("controller")))
    if required_count > inventory.max_ledger_connections:
        raise InventoryError(
            f"ledger.max-connections must be at least {required_count} for {gateway_count} "
            f"gateways; got {inventory.max_ledger_connections}. For an existing ledger, also raise "
            "max_connections as in docs/replication.md")


def check_topology(inventory: Inventory) -> None:
    for name, count in collections.Counter(host.name for host in inventory.hosts).items():
        if count > 1:
            raise InventoryError(f"host {name} must be listed once; got {count} times")
    names_by_address: dict[ipaddress.IPv4Address, str] = {}
    for host in inventory.hosts:
        other_name = names_by_address.setdefault(host.address, host.name)
        if other_name != host.name:
            raise InventoryError(
                f"hosts {other_name} and {host.name} have the same address {host.address}")
    for role, minimum in (dict.fromkeys(NODE_ROLES, 1) | {"ledger": MIN_LEDGER_HOST_COUNT}).items():
        count = len(inventory.get_hosts(role))
        if count < minimum:
            raise InventoryError(f"role {role} must be on {minimum} or more hosts; got {count}")


def load_inventory(path: Path) -> Inventory:
    table = Table(tomllib.loads(path.read_text(encoding="utf-8-sig")))
    table.check_keys(("program", "model-dir", "endpoint", "ports", "ledger", "backup", "flags",
                      "autoscaling", "install", "hosts"))
    hosts = table.get_table("hosts")
    cluster_flags = parse_flags(table)
    host_list = [host for pattern in hosts.values
                 for host in parse_hosts(pattern, hosts.get_table(pattern), cluster_flags)]
    inventory = Inventory(
        hosts=host_list,
        autoscaling_flags=parse_autoscaling(table.get_table("autoscaling"), host_list),
        program=table.get_path("program", "/usr/bin/moeserve"),
        model_directory=table.get_path("model-dir", "/var/lib/moeserve/model"),
        endpoint=parse_endpoint(table.get_table("endpoint")),
        ports=parse_ports(table.get_table("ports")),
        max_ledger_connections=parse_max_connections(table.get_table("ledger")),
        other_ledger_clients=parse_other_clients(table.get_table("ledger")),
        backup_options=parse_backup_options(table.get_table("backup")),
        install_settings=parse_install_settings(table.get_table("install"), path.parent))
    check_topology(inventory)
    check_ledger_connections(inventory)
    return inventory
