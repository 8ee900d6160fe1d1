"""Configures the moeserve processes: controllers, expert hosts, orchestrators and gateways."""

import dataclasses
import json
import math

from flag_table import parse_seconds
from host_files import HostFiles
from inventory import NODE_ROLES, Endpoint, Flags, Host, Inventory
from ledger import LEDGER_PORTS, add_ledger_authority, format_ledger_url, list_monitor_addresses
from secret_store import METRICS_AUTHORITY, SecretStore
from toml_table import InventoryError

DEFAULT_DRAIN_TIMEOUT_SECONDS = 30
MIN_DRAIN_TIME_SECONDS = 2  # For the health check of an operator's load balancer.
# The tools of cloud providers need a writable home directory.
AUTOSCALING_SETTINGS = ["StateDirectory=moeserve-provider", "StateDirectoryMode=0700",
                        "Environment=HOME=/var/lib/moeserve-provider"]
GATEWAY_SETTINGS = [
    "StateDirectory=moeserve-spool", "StateDirectoryMode=0700",
    "AmbientCapabilities=CAP_NET_BIND_SERVICE",
    # The kernel keeps giving connections to a frozen gateway until it is killed.
    "Type=notify", "TimeoutStartSec=infinity", "WatchdogSec=10", "WatchdogSignal=SIGKILL"]


@dataclasses.dataclass(frozen=True)
class Node:
    host: Host
    role: str
    index: int

    @property
    def name(self) -> str:
        return f"{self.role}-{self.index}" if self.role == "gateway" else self.role

    def format_address(self, inventory: Inventory, port_suffix: str = "") -> str:
        return f"{self.host.address}:{inventory.ports[self.role + port_suffix] + self.index}"

    def format_health_url(self, inventory: Inventory) -> str:
        if self.role != "gateway":
            return f"https://{self.format_address(inventory, '-metrics')}/health"
        scheme = "https" if inventory.endpoint.certificate_file else "http"
        return f"{scheme}://{self.format_address(inventory)}/health"


def list_nodes(hosts: list[Host], roles: tuple[str, ...] = NODE_ROLES) -> list[Node]:
    return [Node(host, role, index) for host in hosts for role in roles if role in host.roles
            for index in range(host.gateway_count if role == "gateway" else 1)]


def get_endpoint_flags(endpoint: Endpoint) -> Flags:
    flags: Flags = {"shared-listen": f"0.0.0.0:{endpoint.port}"}
    if endpoint.certificate_file:
        flags["tls-certificate-file"] = endpoint.certificate_file
        flags["tls-key-file"] = endpoint.key_file
    return flags


def add_metrics_certificate(host: Host, secrets: SecretStore, files: HostFiles) -> Flags:
    certificate, key = secrets.get_host_key_pair(host, METRICS_AUTHORITY)
    files.add_config("metrics-ca.crt", secrets.get_authority_certificate(METRICS_AUTHORITY))
    return {"metrics-certificate-file": files.add_config("metrics.crt", certificate),
            "metrics-key-file": files.add_config("metrics.key", key, group="moeserve")}


def check_ports(host: Host, inventory: Inventory) -> None:
    users_by_port = dict.fromkeys(LEDGER_PORTS if "ledger" in host.roles else (), "a ledger port")
    assignments = [(f"ports.{key}", port + node.index,
                    f"the {key.removeprefix(node.role)[1:] or 'listen'} port of {node.name}")
                   for node in list_nodes([host]) for key, port in inventory.ports.items()
                   if key.startswith(node.role)]
    if "gateway" in host.roles:
        assignments.append(("endpoint.port", inventory.endpoint.port, "the endpoint's port"))
    for key, port, user in assignments:
        if users_by_port.setdefault(port, user) != user:
            raise InventoryError(
                f"{key} must differ from {users_by_port[port]} on {host.name}; got {port}")


def add_node(node: Node, inventory: Inventory, secrets: SecretStore, files: HostFiles) -> None:
    secret_values = {name: secrets.get_password(name)
                     for name in ("cluster-secret", "metrics-password")}
    flags: Flags = {
        "model-dir": inventory.model_directory,
        "machine": node.host.name,
        "listen": node.format_address(inventory),
        "metrics-listen": node.format_address(inventory, "-metrics"),
        **add_metrics_certificate(node.host, secrets, files),
        "controllers": [controller.format_address(inventory)
                        for controller in list_nodes(inventory.hosts, ("controller",))]}
    settings = ["User=moeserve"]
    if node.role in ("controller", "gateway"):
        secret_values["ledger-url"] = format_ledger_url(inventory, secrets,
                                                        add_ledger_authority(secrets, files))
    if node.role == "controller":
        flags["ledger-monitors"] = [*list_monitor_addresses(inventory)]
        flags |= inventory.autoscaling_flags
        if inventory.autoscaling_flags:
            settings += AUTOSCALING_SETTINGS
    if node.role == "gateway":
        secret_values["admin-key"] = secrets.get_password("admin-key")
        flags["peer-listen"] = node.format_address(inventory, "-peer")
        # One for the host, so that its other gateways commit the deliveries of one that is down.
        flags["spool-dir"] = "/var/lib/moeserve-spool"
        flags |= get_endpoint_flags(inventory.endpoint)
        settings += GATEWAY_SETTINGS
        if inventory.endpoint.certificate_file:
            settings.append("ExecReload=/bin/kill -HUP $MAINPID")
    for name, value in secret_values.items():
        flags[f"{name}-file"] = files.add_config(name, value, group="moeserve")

    for name, flag_value in node.host.flags[node.role].items():
        if name in flags:
            raise InventoryError(f"flags.{node.role}.{name} is derived from the inventory and "
                                 f"cannot be set; got {flag_value!r}")
        flags[name] = flag_value
    flags.setdefault("require-tls", True)  # A tunnel makes a remote peer look local.
    if node.role == "gateway":
        flags.setdefault("min-drain-time", MIN_DRAIN_TIME_SECONDS)
    # JSON's strings, numbers, booleans and arrays are valid TOML.
    config_file = files.add_config(f"{node.name}.toml", "".join(
        f"{name} = {json.dumps(value, ensure_ascii=False)}\n" for name, value in flags.items()))

    drain_timeout = parse_seconds(flags.get("drain-timeout", DEFAULT_DRAIN_TIMEOUT_SECONDS))
    files.add_service(node.name, f"{inventory.program} {node.role} --config {config_file}",
                      settings, stop_timeout_seconds=math.ceil(drain_timeout) + 30)
