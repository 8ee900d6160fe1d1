"""What a gateway reports to Prometheus and to systemd, and how `up` stops it."""

import os
import signal
import socket
import subprocess

import pytest

from harness.expectations import assert_usage
from harness.load import LONG_BODY, kill_processes
from harness.program import TIMEOUT_SECONDS, wait_until


def test_gauges_change_without_a_controller(start_cluster):
    cluster = start_cluster(no_restart=True)
    (gateway,) = cluster.get_processes("gateway")

    def wait_for_gauge(name, value):
        line = f"\nmoeserve_gateway_{name} {value}\n"
        wait_until(lambda: line in cluster.fetch_metrics(gateway), line, timeout=60)

    wait_for_gauge("healthy", 1)
    kill_processes(cluster.get_pids("controller"))
    wait_until(lambda: cluster.make_admin_client().request("GET", "/admin/status").status == 503,
               "the gateway to lose the controller")
    kill_processes(cluster.get_pids("orchestrator"))

    wait_for_gauge("healthy", 0)
    connection = cluster.make_client().send_request("GET", "/v1/models")
    wait_for_gauge("connections", 1)
    connection.close()
    wait_for_gauge("connections", 0)


def test_notifies_the_systemd_watchdog(start_cluster, tmp_path):
    cluster = start_cluster(no_restart=True)
    (gateway,) = cluster.get_processes("gateway")
    kill_processes([gateway["pid"]])
    wait_until(lambda: "gateway-0 exited" in cluster.read_logs(), "the gateway to exit")

    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(tmp_path / "notify"))
        systemd.settimeout(TIMEOUT_SECONDS)
        with subprocess.Popen(gateway["command"],
                              env=os.environ | {"NOTIFY_SOCKET": systemd.getsockname()}) as process:
            try:
                messages = [systemd.recv(100) for _ in range(3)]
            finally:
                process.kill()

    assert messages == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]


@pytest.mark.parametrize("has_second_signal", [False, True])
def test_stopping_up_ends_a_stream_with_an_error_and_bills_it(start_cluster, has_second_signal):
    # A token takes at least 96 ms, so the stream outlasts the test.
    cluster = start_cluster(expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.004"])
    stream = cluster.make_client().open_stream(LONG_BODY).read_tokens(1)

    cluster.process.terminate()
    if has_second_signal:
        wait_until(lambda: "draining 1 streams" in cluster.read_logs(), "the drain")
        cluster.process.send_signal(signal.SIGINT)

    error = stream.read_to_end().error
    assert (error["code"], error["retryable"]) == ("gateway_draining", True)
    assert cluster.process.wait(TIMEOUT_SECONDS) == 0
    record = cluster.start().make_client().get_json(f"/v1/requests/{stream.request_id}")
    assert (record["status"], record["error"]["code"]) == ("failed", "gateway_draining")
    assert_usage(record["usage"], len(stream.positions))
