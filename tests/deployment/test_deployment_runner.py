"""Follows docs/runner.md on hosts made of namespaces."""

import concurrent.futures
import contextlib
import gzip
import json
import re
import subprocess

import pytest

from harness.deployment import CLIENT_ADDRESS, SMALL_NODE_FLAGS
from harness.files import create_temporary_directory
from harness.namespaces import NamespaceHost, can_create_hosts, enter_private_network
from harness.program import BINARY, REPOSITORY_ROOT

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

PLAN_FLAGS = ["--preset=tiny", "--ledgers=10.9.0.1-10.9.0.3", "--controllers=10.9.0.1",
              "--workers=10.9.0.2,10.9.0.3", "--gateways=10.9.0.1,10.9.0.4", "--gateway-count=1",
              *(f"--set={line}" for line in SMALL_NODE_FLAGS.strip().splitlines())]
BENCH_FLAGS = ["--workload=short", "--tenants=5", "--read-timeout=1"]


class Runner:
    """Runs the commands of run_cluster.py on four servers and two load hosts."""

    def __init__(self, directory, hosts):
        self.directory = directory
        self.servers, self.load_hosts = hosts[:4], hosts[4:]
        self.command = [REPOSITORY_ROOT / "deploy/run_cluster.py", f"--bundle={directory}/bundle"]
        self.output_flag = f"--output-dir={directory}/output"

    def run_on_hosts(self, hosts, *arguments):
        def run_command(host):
            host.run(*self.command, *(text.format(address=host.address) for text in arguments))
        with concurrent.futures.ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(run_command, hosts))

    def start_servers(self, command):
        self.run_on_hosts(self.servers, command, "--host={address}", self.output_flag,
                          f"--log-dir={self.directory}/logs/{{address}}")
        self.run_on_hosts(self.load_hosts, "wait", "--timeout=250")

    def start_load(self, seed, *bench_flags):
        return [host.start_process("sh", "-c", 'exec "$@" 2>&1', "sh", *self.command, "load",
                                   f"--seed={seed}", f"--shard={index}/2", self.output_flag, "--",
                                   *BENCH_FLAGS, *bench_flags)
                for index, host in enumerate(self.load_hosts)]

    def merge_load(self, seed, *flags):
        """Returns the exit code and the report."""
        report_file = self.directory / "report.json"
        result = subprocess.run([*self.command, "merge", f"--seed={seed}", "--server-cores=16",
                                 f"--json-file={report_file}", *flags, self.directory / "output"])
        return result.returncode, json.loads(report_file.read_text())


def wait_for_progress(shards):
    for shard in shards:
        assert any(re.search(r"\d+ sent", line) for line in shard.stdout)


def wait_for_shards(shards, expected_exit_code=0):
    for shard in shards:
        output = shard.communicate()[0]
        assert shard.returncode == expected_exit_code, output


def check_time_breakdown(report):
    workers = report["host_groups"]["ledger+orchestrator+expert-host"]
    assert workers["core_percent"].keys() >= {"attention", "experts", "roles_in_kernel"}
    assert {machine["host"] for machine in workers["last_machines"]} == {"10.9.0.2", "10.9.0.3"}
    assert max(machine.get("decode_call_ms", 0) for machine in workers["machines"]) > 0
    assert min(report["gap_parts_ms"][name] for name in ("attention", "network", "total")) > 0
    assert report["phase_ms"]["connect"]["p50"] > 0
    counters = {row["name"]: row["whole_load"] for row in report["counters"]}
    assert counters["metric.gateway_finished_requests.completed"] > 0
    assert counters["protocol.TcpExt.TCPTimeouts"] > 0


@pytest.fixture(scope="module")
def runner():
    with (create_temporary_directory() as directory, enter_private_network(CLIENT_ADDRESS),
          contextlib.ExitStack() as stack):
        hosts = []
        for number in range(1, 7):
            hosts.append(NamespaceHost(f"host-{number}", f"10.9.0.{number}", directory, directory))
            stack.callback(hosts[-1].destroy)
        runner = Runner(directory, hosts)
        subprocess.run([*runner.command, "pack", BINARY], check=True)
        subprocess.run([*runner.command, "plan", *PLAN_FLAGS], check=True)
        runner.start_servers("start")
        runner.run_on_hosts(runner.servers[:3], "create-tenants", "--tenants=5")
        runner.run_on_hosts(runner.load_hosts, "prepare-load", "--tenants=5")
        yield runner


def test_restart_replaces_the_nodes_and_keeps_the_ledger(runner):
    def list_pids(name):
        return set(runner.servers[0].run("pgrep", "--exact", name).stdout.split())
    node_pids, etcd_pids = list_pids("moeserve"), list_pids("etcd")

    runner.start_servers("restart")

    # Two nodes, and the `moeserve ledger-member` of both ledger units.
    assert len(list_pids("moeserve") - node_pids) == len(node_pids - list_pids("moeserve")) == 2
    assert len(node_pids) == 4
    assert list_pids("etcd") == etcd_pids


def test_load_outlasts_a_silent_gateway_host_and_is_verified_in_the_merge(runner):
    shards = runner.start_load(7, "--rate=20", "--rate-step=0:0,2:40", "--warm-up=2",
                               "--duration=7", "--overrun=2", "--check-timeout=250")
    wait_for_progress(shards)
    with runner.servers[3].cut_link():
        wait_for_shards(shards)

    exit_code, report = runner.merge_load(7)

    assert exit_code == 0 and not any(report["violation_counts"].values())
    assert report["checks"]["resumes"] > 0 and "disconnected" not in report["misses"]
    assert report["checks"]["tokens_verified"] == report["checks"]["tokens_received"] > 0
    arrival_counts = [second["arrivals"] for second in report["time_series"]]
    assert not any(arrival_counts[:2]) and all(arrival_counts[2:10])
    assert report["sampled_hosts"] == "4 of 4"
    assert report["hosts"]["10.9.0.2"]["network.eth0.sent_packets"] > 0
    assert min(report["budget_us_per_token"][name] for name in ("attention", "experts")) > 0
    assert report["gateway_verdicts"]["good"] > 0
    assert {host["host"] for host in report["load_hosts"]} == {"load-0", "load-1"}
    check_time_breakdown(report)

    exit_code, report = runner.merge_load(7, "--skip-verification")
    assert (exit_code, report["checks"]["tokens_verified"]) == (1, 0)

    shard_file = runner.directory / "output/load-7-1.json.gz"
    shard = json.loads(gzip.decompress(shard_file.read_bytes()))
    shard["unverified_streams"][0]["tokens"][-1] ^= 1
    shard_file.write_bytes(gzip.compress(json.dumps(shard).encode()))
    exit_code, report = runner.merge_load(7)
    assert (exit_code, report["violation_counts"]["wrong_token"]) == (1, 1)


def test_stop_leaves_no_process_and_the_load_still_reports(runner):
    shards = runner.start_load(8, "--rate=20", "--warm-up=0", "--duration=7", "--overrun=2",
                               "--check-timeout=1")
    wait_for_progress(shards)

    runner.run_on_hosts(runner.servers, "stop", "--stop-timeout=0")

    wait_for_shards(shards, expected_exit_code=1)
    exit_code, report = runner.merge_load(8)
    assert exit_code == 1 and len(report["check_errors"]) == 2 and report["requests"] > 0
    for host in runner.servers:
        assert host.run("pgrep", "--list-full", "--euid=moeserve,postgres",
                        check=False).stdout == ""
