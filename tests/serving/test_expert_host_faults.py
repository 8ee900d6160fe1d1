"""Streams stay exact, or end with a retryable error, while expert hosts fail."""

import json
import os
import shutil
import signal
import struct
import subprocess

import pytest

from harness.expectations import LAYER_COUNT
from harness.program import BINARY, run_moeserve, wait_until

BODY = {"prompt": list(range(300, 340)), "max_tokens": 400, "temperature": 1, "seed": 1,
        "ignore_eos": True}
# Makes a stream last seconds, so that a fault falls within it.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.0005"]


def find_serving_host(cluster):
    """Returns the pid of a host that has executed calls."""
    def find_address():
        return next((address for address, report in cluster.fetch_reports("expert_host").items()
                     if report["expert_calls_total"]), None)

    address = wait_until(find_address, "a host with calls")
    return next(process["pid"] for process in cluster.get_processes("expert-host")
                if process["address"] == address)


def count_layers_on_other_hosts(cluster, pid):
    """Returns how many layers have a warm block on a host other than process `pid`."""
    others = {process["address"] for process in cluster.get_processes("expert-host")
              if process["pid"] != pid}
    blocks = cluster.make_admin_client().get_json("/admin/status")["blocks"]
    return len({block["layer"] for block in blocks for replica in block["replicas"]
                if replica["host"] in others and replica["state"] == "warm"})


def assert_matches_reference(cluster, stream):
    [expected] = cluster.run_reference([BODY])
    assert stream.is_done and stream.token_ids == expected["token_ids"]
    assert stream.usage["expert_calls"] == expected["expert_calls"]


def corrupt_first_layer(model_directory):
    """Changes one byte of every expert of layer 0."""
    with open(model_directory / "experts.safetensors", "r+b") as file:
        (header_size,) = struct.unpack("<Q", file.read(8))
        header = json.loads(file.read(header_size))
        offsets = sorted(tensor["data_offsets"][0] for tensor in header.values()
                         if "data_offsets" in tensor)
        for offset in offsets[:64]:
            position = 8 + header_size + offset
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 1]), position)


@pytest.mark.sanitizer
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM],
                         ids=lambda fault: fault.name)
def test_stream_continues_on_other_host(start_cluster, fault):
    cluster = start_cluster(no_restart=True, expert_host_flag=SLOW_CALL_FLAGS)
    stream = cluster.make_client().open_stream(BODY).read_tokens(5)
    pid = find_serving_host(cluster)
    assert count_layers_on_other_hosts(cluster, pid) < LAYER_COUNT
    os.kill(pid, fault)
    record = cluster.make_client().get_json(f"/v1/requests/{stream.request_id}")
    assert record["status"] == "running"
    stream.read_to_end()
    if fault == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)

    assert_matches_reference(cluster, stream)
    # A killed host may have had no call in flight, but a frozen one is always called.
    if fault == signal.SIGKILL:
        wait_until(lambda: count_layers_on_other_hosts(cluster, pid) == LAYER_COUNT,
                   "the other host to hold every layer")
    if fault == signal.SIGSTOP:
        wait_until(lambda: cluster.sum_counter("orchestrator", "retries_total"), "a retry")


def test_stream_continues_when_only_host_returns(start_cluster):
    cluster = start_cluster(expert_hosts=1, expert_host_flag=SLOW_CALL_FLAGS)
    stream = cluster.make_client().open_stream(BODY).read_tokens(5)
    os.kill(cluster.get_pids("expert-host")[0], signal.SIGKILL)

    assert_matches_reference(cluster, stream.read_to_end())


def test_stream_ends_with_retryable_error_without_hosts(start_cluster):
    cluster = start_cluster(no_restart=True, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=["--expert-deadline=2"])
    stream = cluster.make_client().open_stream(BODY).read_tokens(5)
    for pid in cluster.get_pids("expert-host"):
        os.kill(pid, signal.SIGKILL)
    stream.read_to_end()

    assert stream.error["retryable"] and not stream.is_done
    [expected] = cluster.run_reference([BODY])
    assert stream.token_ids == expected["token_ids"][:len(stream.token_ids)]


def test_hosts_execute_exactly_the_billed_calls(start_cluster):
    cluster = start_cluster(expert_hosts=3, controller_flag=["--replication=none"],
                            orchestrator_flag=["--no-hedging", "--suspect-timeout=60"])
    stream = cluster.make_client().open_stream(BODY).read_to_end()
    assert_matches_reference(cluster, stream)

    billed_count = stream.usage["expert_calls"]
    wait_until(lambda: cluster.sum_counter("expert_host", "expert_calls_total") >= billed_count,
               "the last heartbeats")
    assert cluster.sum_counter("expert_host", "expert_calls_total") == billed_count


def test_corrupt_weights_fail_until_intact_host_joins(start_cluster, temporary_directory):
    intact_directory = temporary_directory / "intact"
    corrupt_directory = temporary_directory / "corrupt"
    run_moeserve("model", "generate", "--preset=tiny", "--seed=1", "--model-dir", intact_directory)
    shutil.copytree(intact_directory, corrupt_directory)
    corrupt_first_layer(corrupt_directory)
    cluster = start_cluster(expert_hosts=1, model_dir=intact_directory,
                            expert_host_flag=[f"--model-dir={corrupt_directory}"],
                            orchestrator_flag=["--expert-deadline=3"])

    stream = cluster.make_client().open_stream(BODY).read_to_end()
    assert stream.token_ids == [] and stream.error["retryable"]
    assert "experts.safetensors is corrupt" in cluster.read_logs()

    [process] = cluster.get_processes("expert-host")
    command = [BINARY, "expert-host", "--model-dir", intact_directory]
    for flag in ["--cluster-secret-file", "--controllers"]:
        command += [flag, process["command"][process["command"].index(flag) + 1]]
    with subprocess.Popen(command) as intact_host:
        try:
            wait_until(lambda: len(cluster.fetch_reports("expert_host")) == 2, "the second host")
            assert_matches_reference(cluster, cluster.make_client().open_stream(BODY).read_to_end())
        finally:
            intact_host.kill()
