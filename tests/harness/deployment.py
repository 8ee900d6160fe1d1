"""Installs the output of deploy/generator on namespace hosts."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import subprocess
import sys

from harness.client import Client, fetch_metrics
from harness.files import create_temporary_directory, generate_certificate
from harness.namespaces import MODEL_DIRECTORY, PROGRAM, NamespaceHost, enter_private_network
from harness.program import REPOSITORY_ROOT, run_moeserve, wait_until

CLIENT_ADDRESS = "10.9.0.254"
ENDPOINT_NAME = "endpoint.test"
ENDPOINT_PORT = 443
GATEWAY_PORT = 8000  # Of a host's first gateway, like the next.
GATEWAY_METRICS_PORT = 10000
CERTIFICATE_FILE = "/etc/moeserve/endpoint.crt"
KEY_FILE = "/etc/moeserve/endpoint.key"
CONNECT_TIMEOUT_SECONDS = 5
INVENTORY_HEADER = f"""
program = "{PROGRAM}"
model-dir = "{MODEL_DIRECTORY}"
endpoint = {{certificate-file = "{CERTIFICATE_FILE}", key-file = "{KEY_FILE}"}}
"""
SMALL_NODE_FLAGS = """
flags.expert-host.threads = 1
flags.orchestrator.threads = 1
flags.orchestrator.kv-memory = "1GiB"
"""


def run_generator(inventory_text, directory):
    """Writes to directory/output, and returns the CompletedProcess."""
    inventory_file = directory / "inventory.toml"
    inventory_file.write_text(inventory_text)
    return subprocess.run([sys.executable, "-B", REPOSITORY_ROOT / "deploy/generator",
                           inventory_file, "--output-dir", directory / "output"],
                          capture_output=True, text=True)


class EndpointClient(Client):
    """Connects over TLS to the first of get_addresses() that accepts, in a random order, like a
    client of round-robin DNS. It repeats no request."""

    def __init__(self, get_addresses, port, tls_context, api_key):
        super().__init__(f"https://{ENDPOINT_NAME}:{port}", api_key)
        self.get_addresses = get_addresses
        self.port = port
        self.tls_context = tls_context

    def create_connection(self):
        connection = http.client.HTTPConnection(ENDPOINT_NAME, self.port, self.timeout)
        connection.auto_open = False
        connection.sock = self.tls_context.wrap_socket(self._connect_socket(),
                                                       server_hostname=ENDPOINT_NAME)
        return connection

    def _connect_socket(self):
        addresses = self.get_addresses()
        for address in random.sample(addresses, len(addresses)):
            with contextlib.suppress(OSError):
                tcp_socket = socket.create_connection((address, self.port), CONNECT_TIMEOUT_SECONDS)
                tcp_socket.settimeout(self.timeout)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return tcp_socket
        raise ConnectionRefusedError(f"none of {addresses} accepts connections on port {self.port}")


class Deployment:
    """flags holds the inventory's `flags.ROLE.NAME = VALUE` lines."""

    def __init__(self, directory, flags=SMALL_NODE_FLAGS):
        self.directory = directory
        self.model_directory = directory / "model"
        self.hosts = {}
        self.gateway_counts = {}  # By the name of each gateway host.
        self.certificate_file, self.key_file = generate_certificate(directory, ENDPOINT_NAME)
        self.tls_context = ssl.create_default_context(cafile=self.certificate_file)
        self._flags = flags
        self._host_tables = {}
        run_moeserve("model", "generate", "--preset=tiny", "--model-dir", self.model_directory)
        subprocess.run(["chmod", "-R", "a+rX", self.model_directory], check=True)

    def add_hosts(self, roles_by_name):
        """Extends the inventory, installs it on every host, and starts the new hosts. A host runs
        one gateway for each time that its roles list "gateway"."""
        old_names = list(self._host_tables)
        addresses = {}
        for name, roles in roles_by_name.items():
            addresses[name] = f"10.9.0.{len(self._host_tables) + 1}"
            self._host_tables[name] = (f'[hosts.{name}]\naddress = "{addresses[name]}"\n'
                                       f"roles = {json.dumps(sorted(set(roles)))}\n")
            if gateway_count := roles.count("gateway"):
                self.gateway_counts[name] = gateway_count
                self._host_tables[name] += f"gateway-count = {gateway_count}\n"
        result = run_generator(INVENTORY_HEADER + self._flags + "".join(self._host_tables.values()),
                               self.directory)
        assert result.returncode == 0, result.stderr
        for name in old_names:
            self.hosts[name].install(self.directory / f"output/hosts/{name}.tar")
        for name, address in addresses.items():
            host = self.create_host(name, address)
            for unit in host.list_units():
                host.start_unit(unit)

    def create_host(self, name, address):
        """Returns a host with its archive installed and no unit running."""
        self.hosts[name] = NamespaceHost(name, address, self.directory, self.model_directory)
        self.hosts[name].install(self.directory / f"output/hosts/{name}.tar")
        if name in self.gateway_counts:
            install_certificate(self.hosts[name], self.certificate_file, self.key_file)
        return self.hosts[name]

    def create_client_host(self):
        """Returns a host outside the inventory, on which ENDPOINT_NAME has every gateway host's
        address."""
        host = NamespaceHost("client", "10.9.0.253", self.directory, self.model_directory)
        self.hosts[host.name] = host
        host.run("sh", "-ec", 'rm /etc/hosts; printf "%s\\n" "$@" > /etc/hosts', "sh",
                 *(f"{address} {ENDPOINT_NAME}" for address in self.list_endpoint_addresses()))
        return host

    def destroy(self):
        for host in self.hosts.values():
            host.destroy()
        for path in sorted(self.directory.glob("*.log")):  # pytest shows it if the test failed.
            print(f"== {path.name}\n{path.read_text(errors='replace')[-2000:]}")

    def read_secret(self, name):
        return (self.directory / "output/secrets" / name).read_text()

    def list_endpoint_addresses(self):
        return [host.address for name, host in list(self.hosts.items())
                if name in self.gateway_counts]

    def list_gateways(self):
        """Returns the (host, index) of each gateway."""
        return [(self.hosts[name], index) for name, count in self.gateway_counts.items()
                for index in range(count)]

    def make_client(self, api_key):
        """Returns a client of the public endpoint."""
        return EndpointClient(self.list_endpoint_addresses, ENDPOINT_PORT, self.tls_context,
                              api_key)

    def make_gateway_client(self, host, index=0, api_key=None):
        """Returns a client of one gateway's own port."""
        return EndpointClient(lambda: [host.address], GATEWAY_PORT + index, self.tls_context,
                              api_key)

    def make_admin_client(self):
        return self.make_client(self.read_secret("admin-key"))

    def wait_for_gateway(self, host, index=0):
        client = self.make_gateway_client(host, index)
        wait_until(lambda: try_get_json(client, "/health") is not None,
                   f"gateway {index} of {host.name} to be healthy")

    def create_tenant(self, name, **limits):
        """Returns a new tenant's client of the endpoint. Requires every gateway to be running."""
        for host, index in self.list_gateways():
            self.wait_for_gateway(host, index)
        response = self.make_admin_client().request("PUT", f"/admin/tenants/{name}",
                                                    {"expert_calls_per_second": None} | limits)
        api_key = response.parse_json(201)["api_key"]
        for host, index in self.list_gateways():
            gateway = self.make_gateway_client(host, index, api_key)
            wait_until(lambda: try_get_json(gateway, "/v1/usage"), "the new key")
        return self.make_client(api_key)

    def fetch_metrics(self, host, port):
        return fetch_metrics(f"https://{host.address}:{port}", self.read_secret("metrics-password"),
                             self.directory / "output/secrets/metrics-ca.crt")

    def fetch_gateway_metric(self, host, index, name):
        """Returns the sum of the series of moeserve_gateway_{name}."""
        metrics = self.fetch_metrics(host, GATEWAY_METRICS_PORT + index)
        return sum(float(line.split()[-1]) for line in metrics.splitlines()
                   if line.startswith(f"moeserve_gateway_{name}"))


@contextlib.contextmanager
def run_deployment(roles_by_name, flags=SMALL_NODE_FLAGS):
    """Yields a started Deployment. This thread is meanwhile on its network, at CLIENT_ADDRESS."""
    with create_temporary_directory() as directory, enter_private_network(CLIENT_ADDRESS):
        deployment = Deployment(directory, flags)
        try:
            deployment.add_hosts(roles_by_name)
            yield deployment
        finally:
            deployment.destroy()


def get_gateway_unit(index):
    return f"moeserve-gateway-{index}.service"


def install_certificate(host, certificate_file, key_file):
    for source, destination in ((certificate_file, CERTIFICATE_FILE), (key_file, KEY_FILE)):
        host.run("install", "--mode=640", "--group=moeserve", source, destination)


def try_get_json(client, path):
    """Returns None unless the server answers 200."""
    with contextlib.suppress(OSError):
        response = client.request("GET", path)
        if response.status == 200:
            return json.loads(response.content or "{}")
    return None
