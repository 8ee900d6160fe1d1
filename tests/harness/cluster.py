"""Runs `moeserve up` and reads its cluster.json."""

import contextlib
import json
import os
import re
import subprocess
import uuid
from pathlib import Path

import psutil

from harness.client import Client, fetch_metrics
from harness.load import freeze_processes
from harness.program import BINARY, TIMEOUT_SECONDS, run_reference, wait_until

DEFAULT_OPTIONS = {"preset": "tiny", "port": 0, "tenants": 2, "gateways": 1, "orchestrators": 1,
                   "expert_hosts": 2}
SANITIZER_REPORT = re.compile(r"(?:ERROR|WARNING): \w+Sanitizer|: runtime error: ")


def format_flags(options):
    """Maps block_size=4 to --block-size=4, True to a bare flag and a list to repeated flags."""
    flags = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        for element in value if isinstance(value, list) else [value]:
            flags.append(flag if element is True else f"{flag}={element}")
    return flags


class Cluster:
    """One `moeserve up`. Keyword options are its flags; see format_flags()."""

    def __init__(self, directory, command=(BINARY,), **options):
        self.directory = Path(directory)
        self.data_directory = self.directory / "data"
        self.description_file = self.data_directory / "cluster.json"
        self.command = [*command, "up", "--data-dir", self.data_directory,
                        *format_flags(DEFAULT_OPTIONS | options)]
        self.process = None

    def start(self):
        """Waits until the cluster is ready. May be called again after stop()."""
        self.description_file.unlink(missing_ok=True)
        with open(self.directory / "up.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log,
                                            stderr=log, cwd=self.directory)
        wait_until(lambda: self.description_file.exists() or self.process.poll() is not None,
                   self.description_file)
        assert self.process.poll() is None, self.read_logs()
        return self

    def stop(self):
        """Sends SIGTERM, waits for the exit, and fails if a log has a sanitizer report."""
        self.process.terminate()
        try:
            self.process.wait(TIMEOUT_SECONDS)
        finally:
            self.process.kill()
        logs = self.read_logs()
        report = SANITIZER_REPORT.search(logs)
        assert not report, logs[report.start():][:10000]

    def read_logs(self):
        # Unlike rglob(), walk() skips a directory that a clone deletes meanwhile.
        paths = [Path(directory, name) for directory, _, names in os.walk(self.directory)
                 for name in names if name.endswith(".log")]
        return "".join(f"== {path}\n{path.read_text(errors='replace')}" for path in sorted(paths))

    def read_description(self):
        """Returns the current cluster.json."""
        return json.loads(self.description_file.read_text())

    def get_processes(self, role):
        return [process for process in self.read_description()["processes"]
                if process["role"] == role]

    def get_pids(self, role):
        return [process["pid"] for process in self.get_processes(role)]

    @contextlib.contextmanager
    def freeze_postgres(self):
        """Freezes the only PostgreSQL server and its children."""
        [server] = map(psutil.Process, self.get_pids("postgres"))
        with freeze_processes([server.pid]):
            # A backend that it forked after the listing would keep running.
            wait_until(lambda: server.status() == psutil.STATUS_STOPPED, "PostgreSQL to stop")
            children = Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text()
            with freeze_processes([int(pid) for pid in children.split()]):
                yield

    def make_client(self, tenant=0, gateway=0):
        description = self.read_description()
        return Client(description["gateways"][gateway], description["tenants"][tenant]["api_key"])

    def make_admin_client(self, gateway=0):
        description = self.read_description()
        return Client(description["gateways"][gateway], description["admin_key"])

    def create_tenant(self, name=None, **limits):
        """Returns a Client of a new tenant, whose usage is zero, on gateway 0."""
        admin = self.make_admin_client()
        response = admin.request("PUT", f"/admin/tenants/{name or uuid.uuid4().hex}", limits)
        client = Client(admin.base_url, response.parse_json(201)["api_key"])
        for url in self.read_description()["gateways"]:
            probe = Client(url, client.api_key)
            wait_until(lambda: probe.request("GET", "/v1/usage").status == 200, "the new key")
        return client

    def fetch_reports(self, field, gateway=0):
        """Returns a role's field of /admin/status, such as "expert_host", by node address."""
        nodes = self.make_admin_client(gateway).get_json("/admin/status")["nodes"]
        return {node["address"]: node[field] for node in nodes if field in node}

    def sum_counter(self, field, name):
        return sum(report[name] for report in self.fetch_reports(field).values())

    @contextlib.contextmanager
    def expect_cache_hits(self, token_count):
        """Requires that many from the prefix cache. A bill does not show a replayed history."""
        expected = self.sum_counter("orchestrator", "cached_tokens_total") + token_count
        yield
        wait_until(lambda: self.sum_counter("orchestrator", "cached_tokens_total") >= expected,
                   f"{token_count} tokens from the prefix cache")

    def fetch_metrics(self, process):
        return fetch_metrics(process["metrics_url"], self.read_description()["metrics_password"])

    def run_reference(self, bodies):
        return run_reference(self.read_description()["model_dir"], bodies)
