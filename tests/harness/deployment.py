"""Installs the output of deploy/generator on namespace hosts."""

import contextlib
import json
import subprocess
import sys

from harness.client import Client
from harness.namespaces import MODEL_DIRECTORY, PROGRAM, NamespaceHost
from harness.program import REPOSITORY_ROOT, run_moeserve

CLIENT_ADDRESS = "10.9.0.254"
INVENTORY_HEADER = f"""
program = "{PROGRAM}"
model-dir = "{MODEL_DIRECTORY}"
flags.expert-host = {{threads = 1}}
flags.orchestrator = {{threads = 1, kv-memory = "1GiB"}}
"""


def run_generator(inventory_text, directory):
    """Writes to directory/output, and returns the CompletedProcess."""
    inventory_file = directory / "inventory.toml"
    inventory_file.write_text(inventory_text)
    return subprocess.run([sys.executable, "-B", REPOSITORY_ROOT / "deploy/generator",
                           inventory_file, "--output-dir", directory / "output"],
                          capture_output=True, text=True)


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.model_directory = directory / "model"
        self.hosts = {}
        self._host_tables = {}
        run_moeserve("model", "generate", "--preset=tiny", "--model-dir", self.model_directory)
        subprocess.run(["chmod", "-R", "a+rX", self.model_directory], check=True)

    def add_hosts(self, roles_by_name):
        """Extends the inventory, installs it on every host, and starts the new hosts."""
        addresses = {}
        for name, roles in roles_by_name.items():
            addresses[name] = f"10.9.0.{len(self._host_tables) + 1}"
            self._host_tables[name] = (
                f'[hosts.{name}]\naddress = "{addresses[name]}"\nroles = {json.dumps(roles)}\n')
        result = run_generator(INVENTORY_HEADER + "".join(self._host_tables.values()),
                               self.directory)
        assert result.returncode == 0, result.stderr
        for name, host in self.hosts.items():
            host.install(self.directory / f"output/hosts/{name}.tar")
        for name, address in addresses.items():
            host = self.create_host(name, address)
            for unit in host.list_units():
                host.start_unit(unit)

    def create_host(self, name, address):
        """Returns a host with its archive installed and no unit running."""
        self.hosts[name] = NamespaceHost(name, address, self.directory, self.model_directory)
        self.hosts[name].install(self.directory / f"output/hosts/{name}.tar")
        return self.hosts[name]

    def destroy(self):
        for host in self.hosts.values():
            host.destroy()
        for path in sorted(self.directory.glob("*.log")):  # pytest shows it if the test failed.
            print(f"== {path.name}\n{path.read_text(errors='replace')[-2000:]}")

    def make_admin_client(self, base_url):
        return Client(base_url, (self.directory / "output/secrets/admin-key").read_text())


def try_get_json(client, path):
    """Returns None unless the server answers 200."""
    with contextlib.suppress(OSError):
        response = client.request("GET", path)
        if response.status == 200:
            return json.loads(response.content or "{}")
    return None
