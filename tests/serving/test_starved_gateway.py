"""A gateway that lacks CPU time leaves new connections to another, but never to none."""

import contextlib
import os
import signal
import socket
import threading
import time

import psutil
import pytest

from harness.load import LONG_BODY, freeze_processes, kill_processes, wait_for_health
from harness.program import wait_until

STREAM_COUNT = 200  # StarvationDetector::kMinStreamCount.
# A token takes over 1 s, so the streams outlast the test.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.05"]


@contextlib.contextmanager
def starve_process(pid):
    """Freezes the process for 40 ms of every 50."""
    stop_event = threading.Event()

    def freeze_repeatedly():
        while not stop_event.wait(0.01):
            with freeze_processes([pid]):
                time.sleep(0.04)

    thread = threading.Thread(target=freeze_repeatedly)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def is_listening(pid, port):
    with contextlib.suppress(psutil.NoSuchProcess):
        return any(connection.status == psutil.CONN_LISTEN and connection.laddr.port == port
                   for connection in psutil.Process(pid).connections())
    return False


@pytest.mark.parametrize("other_end", ["kill", "drain"])
def test_starved_gateway_leaves_shared_port_while_another_has_capacity(start_cluster, other_end):
    with contextlib.ExitStack() as stack:
        reservation = stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        cluster = start_cluster(
            gateways=2, no_restart=True, expert_host_flag=SLOW_CALL_FLAGS,
            gateway_flag=[f"--shared-listen=127.0.0.1:{port}", "--drain-timeout=0.1"])
        starved_pid, other_pid = cluster.get_pids("gateway")
        client = cluster.create_tenant(max_streams=STREAM_COUNT, expert_calls_per_second=10 ** 9)
        body = LONG_BODY | {"stream": True, "max_tokens": 500}
        for _ in range(STREAM_COUNT):
            stack.callback(client.send_request("POST", "/v1/completions", body).close)
        assert is_listening(starved_pid, port)

        with starve_process(starved_pid):
            wait_until(lambda: not is_listening(starved_pid, port), "the gateway to leave the port")
            response = client.request("GET", "/health")
            assert response.parse_json(503)["error"]["code"] == "overloaded"
            assert response.headers["Connection"] == "close"
            assert is_listening(other_pid, port)

            if other_end == "kill":
                kill_processes([other_pid])
            else:
                os.kill(other_pid, signal.SIGTERM)
                wait_until(lambda: not is_listening(other_pid, port), "the drain to close the port")
                assert is_listening(starved_pid, port)

            wait_for_health(client)
            assert is_listening(starved_pid, port)
            metrics = cluster.fetch_metrics(cluster.get_processes("gateway")[0])
            assert "\nmoeserve_gateway_starved 1\n" in metrics
