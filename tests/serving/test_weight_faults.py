"""Blocks that cannot be loaded, or that nobody calls, affect no other request."""

import contextlib
import subprocess
import time
from pathlib import Path

from harness.expectations import assert_stream_matches
from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes, kill_processes
from harness.program import BINARY, run_moeserve, wait_until
from test_expert_host_faults import corrupt_first_layer


def wait_for_completion(client, timeout):
    wait_until(lambda: client.complete(SHORT_BODY).status == 200, "a completion", timeout)


def test_regenerated_weights_are_read(start_cluster):
    cluster = start_cluster(orchestrator_flag=[*NO_ADMISSION_LIMITS, "--expert-deadline=2"])
    model_directory = Path(cluster.read_description()["model_dir"])
    corrupt_first_layer(model_directory)
    assert cluster.make_client().complete(SHORT_BODY).status != 200

    run_moeserve("model", "generate", "--preset=tiny", "--seed=1", "--model-dir", model_directory)

    wait_for_completion(cluster.make_client(), timeout=10)


@contextlib.contextmanager
def add_healthy_host(cluster):
    [process] = cluster.get_processes("expert-host")
    command = [BINARY, "expert-host"]
    for flag in ["--model-dir", "--cluster-secret-file", "--controllers"]:
        command += [flag, process["command"][process["command"].index(flag) + 1]]
    with subprocess.Popen(command) as healthy_host:
        try:
            wait_until(lambda: len(cluster.fetch_reports("expert_host")) == 2, "the second host")
            yield
        finally:
            kill_processes([healthy_host.pid, process["pid"]])


def test_hung_loads_move_to_another_host(start_cluster):
    cluster = start_cluster(expert_hosts=1, no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag="--fault-load-bandwidth=1")
    with add_healthy_host(cluster):
        assert cluster.make_client().complete(SHORT_BODY).status == 200


def test_slow_loads_move_to_another_host(start_cluster):
    """The slow host keeps answering rows, so no call times out. A block takes it 13 s."""
    cluster = start_cluster(expert_hosts=1, no_restart=True, controller_flag="--block-size=64",
                            orchestrator_flag=[*NO_ADMISSION_LIMITS, "--expert-deadline=18"],
                            expert_host_flag="--fault-load-bandwidth=80000")
    body = SHORT_BODY | {"prompt": list(range(300, 8000, 8)), "seed": 1}
    with add_healthy_host(cluster):
        stream = cluster.make_client().open_stream(body).read_to_end()

        assert_stream_matches(stream, cluster.run_reference([body])[0])
        assert "loads weights much more slowly" in cluster.read_logs()


def test_controller_that_wakes_loads_no_idle_block(start_cluster):
    cluster = start_cluster(expert_host_flag="--idle-timeout=3")

    def is_any_block_resident():
        return any("moeserve_expert_host_resident_bytes 0\n" not in cluster.fetch_metrics(host)
                   for host in cluster.get_processes("expert-host"))

    wait_for_completion(cluster.make_client(), timeout=30)
    with freeze_processes(cluster.get_pids("controller")):
        cluster.make_client().complete(SHORT_BODY | {"prompt": list(range(300, 8000, 20))})
        wait_until(lambda: not is_any_block_resident(), "the release of all blocks")

    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert not is_any_block_resident()
