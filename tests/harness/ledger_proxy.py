"""Runs a gateway whose ledger connections pass through a proxy."""

import contextlib
import subprocess
import threading
import urllib.parse
from pathlib import Path

from harness.client import Client
from harness.load import kill_processes, wait_for_health
from harness.program import wait_until
from harness.proxy import TcpProxy


@contextlib.contextmanager
def restart_gateway(cluster, gateway, url):
    """Replaces a gateway with a process of its "command", and yields a client of its url."""
    kill_processes([gateway["pid"]])
    wait_until(lambda: not Path(f"/proc/{gateway['pid']}").exists(), "the gateway's exit")
    with open(cluster.directory / "gateway.log", "a") as log, subprocess.Popen(
            gateway["command"], stdout=log, stderr=log) as process:
        try:
            client = Client(url, cluster.read_description()["tenants"][0]["api_key"])
            wait_for_health(client)
            yield client
        finally:
            process.kill()


@contextlib.contextmanager
def run_gateway_behind_proxy(cluster, proxy_type=TcpProxy):
    """Replaces gateway 0 of a cluster with no_restart, and yields its client and the proxy."""
    description = cluster.read_description()
    port = urllib.parse.urlsplit(description["ledger_url"]).port
    gateway = cluster.get_processes("gateway")[0]
    with proxy_type(port) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url_path = cluster.directory / "proxy-url"
        url_path.write_text(
            description["ledger_url"].replace(f":{port}/", f":{proxy.server_address[1]}/"))
        command = gateway["command"]
        command[command.index("--ledger-url-file") + 1] = url_path
        try:
            with restart_gateway(cluster, gateway, description["gateways"][0]) as client:
                yield client, proxy
        finally:
            proxy.is_forwarding.set()
            proxy.shutdown()
