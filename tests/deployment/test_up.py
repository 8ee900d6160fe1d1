"""Tests `moeserve up`: its files, restarts, and the processes that it leaves behind."""

import contextlib
import os
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.cluster import Cluster
from harness.program import run_moeserve, wait_until

BODY = {"prompt": "Hello", "max_tokens": 4, "seed": 1}


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def list_descendants(cluster):
    return psutil.Process(cluster.process.pid).children(recursive=True)


def signal_all(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def wait_until_serving(cluster):
    def is_serving():
        with contextlib.suppress(ConnectionError):
            return cluster.make_client().complete(BODY).status == 200
    wait_until(is_serving, "a completion")


def test_first_start_logs_no_error(start_cluster):
    cluster = start_cluster()
    wait_until_serving(cluster)

    lines = cluster.read_logs().splitlines()
    assert any("level=info role=gateway" in line for line in lines)
    assert [line for line in lines if "level=error" in line] == []


def test_only_roles_without_compute_threads_have_batch_policy(cluster):
    for role, expected_policy in [("gateway", os.SCHED_BATCH), ("postgres", os.SCHED_BATCH),
                                  ("orchestrator", os.sched_getscheduler(0)),
                                  ("expert-host", os.sched_getscheduler(0))]:
        assert os.sched_getscheduler(cluster.get_pids(role)[0]) == expected_policy, role


def test_pinned_gateway_keeps_all_cores_for_its_parser_threads(start_cluster):
    cores = os.sched_getaffinity(0)
    cluster = start_cluster(no_pinning=True, gateway_flag=[f"--event-loop-core={min(cores)}"])
    wait_until_serving(cluster)
    pid = cluster.get_pids("gateway")[0]

    assert os.sched_getaffinity(pid) == {min(cores)}
    assert [os.sched_getaffinity(thread.id) for thread in psutil.Process(pid).threads()
            if psutil.Process(thread.id).name() == "parser"] == [cores, cores]


def test_ledger_holds_no_api_key(cluster):
    api_key = cluster.create_tenant("dumped").api_key

    dump = subprocess.check_output(["pg_dump", cluster.read_description()["ledger_url"]], text=True)

    assert "dumped" in dump
    assert api_key[-20:] not in dump and api_key[-20:].encode().hex() not in dump


def test_restart_keeps_tenants_keys_requests_and_usage(start_cluster):
    cluster = start_cluster()
    assert stat.S_IMODE(cluster.description_file.stat().st_mode) == 0o600
    description = cluster.read_description()
    request_id = cluster.make_client().complete(BODY).parse_json()["id"]
    descendants = list_descendants(cluster)

    cluster.stop()
    assert cluster.process.returncode == 0
    assert not cluster.description_file.exists()
    assert not any(map(is_alive, descendants))

    cluster.start()
    for key in ("tenants", "admin_key"):
        assert cluster.read_description()[key] == description[key]
    client = cluster.make_client()
    assert client.get_json(f"/v1/requests/{request_id}")["status"] == "completed"
    assert client.get_json("/v1/usage")["requests"] == 1


def test_restarts_each_role_with_the_same_command(start_cluster):
    cluster = start_cluster(expert_hosts=1)
    for role in ("postgres", "controller", "expert-host", "orchestrator", "gateway"):
        [process] = cluster.get_processes(role)
        os.kill(process["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_pids(role) != [process["pid"]], f"a new {role}")
        assert cluster.get_processes(role)[0]["command"] == process["command"]
        wait_until_serving(cluster)


def test_no_restart_leaves_a_killed_process_down(start_cluster):
    cluster = start_cluster(no_restart=True)
    pids = cluster.get_pids("expert-host")
    os.kill(pids[0], signal.SIGKILL)
    wait_until(lambda: "expert-host-0 exited" in cluster.read_logs(), "the exit")
    wait_until_serving(cluster)
    assert cluster.get_pids("expert-host") == pids


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_leaves_no_process_behind_even_if_all_are_stopped(start_cluster, signal_number):
    cluster = start_cluster()
    descendants = list_descendants(cluster)
    signal_all([process for process in descendants if process.name() != "reaper"], signal.SIGSTOP)

    cluster.process.send_signal(signal_number)

    wait_until(lambda: not any(map(is_alive, descendants)), "all processes to exit", timeout=60)


def test_starts_again_after_every_process_was_killed(start_cluster):
    cluster = start_cluster()
    stream = cluster.make_client().open_stream(BODY | {"max_tokens": 4000, "ignore_eos": True})
    tokens = stream.read_tokens(3).token_ids
    processes = [psutil.Process(cluster.process.pid), *list_descendants(cluster)]
    signal_all(processes, signal.SIGSTOP)
    signal_all(processes, signal.SIGKILL)
    cluster.process.wait()
    stream.close()

    client = cluster.start().make_client()

    path = f"/v1/requests/{stream.request_id}"
    wait_until(lambda: client.get_json(path)["status"] == "failed", "the lease to expire")
    assert client.get_json(path)["error"]["retryable"]
    resumed_stream = client.resume_stream(stream.request_id)
    assert resumed_stream.read_tokens(3).token_ids == tokens
    resumed_stream.close()


def test_runs_under_a_private_parent_with_a_long_path_and_a_foreign_locale(tmp_path, monkeypatch):
    monkeypatch.setenv("LC_ALL", "xx_XX.UTF-8")
    directory = tmp_path / ("é 'quoted' " + "x" * 120)
    directory.mkdir(mode=0o700)
    cluster = Cluster(directory).start()
    try:
        assert cluster.make_client().complete(BODY).status == 200
    finally:
        cluster.stop()


def test_concurrent_clusters_get_distinct_ports(start_cluster):
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda _: start_cluster(expert_hosts=1), range(3)))
    for cluster in clusters:
        assert cluster.make_client().complete(BODY).status == 200


def test_postgres_requires_the_password(cluster):
    [postgres] = cluster.get_processes("postgres")
    result = subprocess.run(
        ["psql", "-w", f"postgresql://postgres:wrong@{postgres['address']}", "-c", "SELECT 1"],
        capture_output=True, text=True)
    assert "password authentication failed" in result.stderr


def test_refuses_a_directory_in_use(cluster):
    result = run_moeserve("up", "--data-dir", cluster.data_directory, "--port=0", check=False)
    assert result.returncode == 1 and "is in use" in result.stderr
    assert cluster.make_client().complete(BODY).status == 200


def test_startup_errors_name_their_cause(temporary_directory):
    def run_up(*flags):
        result = run_moeserve("up", "--data-dir", temporary_directory, "--preset=tiny", *flags,
                              check=False)
        assert result.returncode == 1
        return result.stderr

    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert f"cannot listen on port {port}" in run_up(f"--port={port}")
    assert "--misspelled" in run_up("--port=0", "--gateway-flag=--misspelled")
    assert "--ledger-replicas must be 1" in run_up("--port=0", "--ledger-replicas=3")


def test_a_rotated_key_hides_no_other_tenant(start_cluster):
    cluster = start_cluster(tenants=5)
    tenants = cluster.read_description()["tenants"]
    run_moeserve("tenant", "rotate-key", "tenant-3", "--cluster", cluster.description_file)
    cluster.stop()

    cluster.command = Cluster(cluster.directory, tenants=2).command
    cluster.start()

    assert cluster.read_description()["tenants"] == tenants[:3] + tenants[4:]


@pytest.mark.parametrize("arguments", [
    ["rotate-key"], ["suspend"], ["update", "--monthly-expert-calls=0"]])
def test_demo_keeps_serving_if_its_tenant_is_refused(start_cluster, arguments):
    cluster = start_cluster(demo=True)
    wait_until(lambda: "Serving until" in cluster.read_logs(), "the end of the demo")
    run_moeserve("tenant", *arguments, "tenant-0", "--cluster", cluster.description_file)
    cluster.stop()

    cluster.start()

    wait_until(lambda: "The sample is skipped" in cluster.read_logs(), "the end of the demo")
    assert cluster.make_client(tenant=1).complete(BODY).status == 200


def test_demo_checks_a_sample_and_prints_a_working_command(start_cluster):
    cluster = start_cluster(demo=True)
    wait_until(lambda: "Serving until" in cluster.read_logs(), "the end of the demo")
    output = (cluster.directory / "up.log").read_text()
    assert "match the single-process reference" in output
    [command] = [line for line in output.splitlines() if line.startswith("  curl ")]
    assert subprocess.check_output(command, shell=True, text=True).endswith("data: [DONE]\n\n")
