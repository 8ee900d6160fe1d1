"""Writes and reads the bundle: the directory of which every host has a copy."""

import collections
import dataclasses
import json
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[1]
ENDPOINT_NAME = "endpoint.test"
# Paths on the hosts.
INSTALL_DIRECTORY = Path("/var/lib/moeserve")
PROGRAM = INSTALL_DIRECTORY / "program/moeserve"
MODEL_DIRECTORY = INSTALL_DIRECTORY / "model"
CONFIG_DIRECTORY = Path("/etc/moeserve")

GLIBC_LIBRARY_PATTERN = r"lib(c|m|dl|rt|pthread|resolv)\.so"
LAUNCHER = '#!/bin/sh\nLD_LIBRARY_PATH="${0%/*}/lib" exec "${0%/*}/bin/moeserve" "$@"\n'


class RunnerError(Exception):
    """The message is for the operator."""


@dataclasses.dataclass(frozen=True)
class Bundle:
    directory: Path

    @property
    def program(self) -> Path:
        return self.directory / "program/moeserve"

    @property
    def deployment(self) -> Path:
        """The inventory, the endpoint's certificate and the generator's output."""
        return self.directory / "deployment"

    def read_hosts(self) -> dict[str, Any]:
        """Returns the inventory's table of each host, by its address, which is also its name."""
        return dict(tomllib.loads((self.deployment / "inventory.toml").read_text())["hosts"])

    def list_addresses(self, role: str) -> list[str]:
        return [address for address, host in self.read_hosts().items() if role in host["roles"]]

    def read_secret(self, name: str) -> str:
        return (self.deployment / "secrets" / name).read_text()

    def read_model_flags(self) -> dict[str, Any]:
        return dict(json.loads((self.deployment / "model.json").read_text()))

    def generate_model(self, directory: Path) -> None:
        """Does nothing if directory has the bundle's model."""
        flags = [f"--{name}={value}" for name, value in self.read_model_flags().items()]
        marker = directory.with_name(f"{directory.name}.flags")
        if marker.exists():
            if marker.read_text().split() == flags:
                return
            shutil.rmtree(directory, ignore_errors=True)
        directory.parent.mkdir(parents=True, exist_ok=True)
        marker.write_text("")
        subprocess.run([self.program, "model", "generate", f"--model-dir={directory}", *flags],
                       check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["chmod", "-R", "a+rX", directory], check=True)
        marker.write_text(" ".join(flags))


def pack_program(bundle: Bundle, binary: Path) -> None:
    """Copies binary and its shared libraries, except those of glibc."""
    listing = subprocess.run(["ldd", binary], check=True, stdout=subprocess.PIPE, text=True).stdout
    directory = bundle.program.parent
    shutil.rmtree(directory, ignore_errors=True)
    for name in ("bin", "lib"):
        (directory / name).mkdir(parents=True)
    shutil.copy(binary, directory / "bin/moeserve")
    for name, path in re.findall(r"(\S+) => (/\S+)", listing):
        if not re.match(GLIBC_LIBRARY_PATTERN, name):
            shutil.copy(path, directory / "lib" / name)
    bundle.program.write_text(LAUNCHER)
    bundle.program.chmod(0o755)


def format_inventory(addresses_by_role: dict[str, list[str]], gateway_count: int,
                     settings: list[str]) -> str:
    """settings are further TOML lines, such as flags.orchestrator.gap-limit=0.12."""
    roles_by_address = collections.defaultdict(list)
    for role, addresses in addresses_by_role.items():
        for address in dict.fromkeys(addresses):
            roles_by_address[address].append(role)
    lines = [f'program = "{PROGRAM}"', f'model-dir = "{MODEL_DIRECTORY}"',
             f'endpoint.certificate-file = "{CONFIG_DIRECTORY}/endpoint.crt"',
             f'endpoint.key-file = "{CONFIG_DIRECTORY}/endpoint.key"', *settings]
    for address, roles in roles_by_address.items():
        lines += [f'hosts."{address}".address = "{address}"',
                  f'hosts."{address}".roles = {json.dumps(roles)}']
        if "gateway" in roles:
            lines.append(f'hosts."{address}".gateway-count = {gateway_count}')
    return "\n".join(lines) + "\n"


def write_deployment(bundle: Bundle, inventory: str, model_flags: dict[str, Any]) -> None:
    """Keeps the secrets and the certificate of an earlier call."""
    directory = bundle.deployment
    directory.mkdir(parents=True, exist_ok=True)
    new_inventory = directory / "inventory.new.toml"
    new_inventory.write_text(inventory)
    subprocess.run([sys.executable, "-B", DEPLOY_DIRECTORY / "generator", new_inventory,
                    "--output-dir", directory], check=True)
    new_inventory.rename(directory / "inventory.toml")
    (directory / "model.json").write_text(json.dumps(model_flags))
    if not (directory / "endpoint.crt").exists():
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
             "-nodes", "-days", "365", "-subj", f"/CN={ENDPOINT_NAME}", "-addext",
             f"subjectAltName=DNS:{ENDPOINT_NAME}", "-keyout", "endpoint.key", "-out",
             "endpoint.crt"], cwd=directory, check=True)
