"""The bill of a client that closes its connection during a partition, or is distant."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import time

import psutil
import pytest

from faults import network
from harness.client import Client
from harness.delayed_link import LOCAL_ADDRESS, TUN_PATH, create_delayed_link
from harness.deployment import CLIENT_ADDRESS
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (LONG_BODY, freeze_processes, kill_processes, wait_for_health,
                          wait_for_record)
from harness.namespaces import enter_private_network
from harness.program import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and nftables need root")

# A token takes at least 96 ms, so the stream outlasts the test.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.004"]


@pytest.fixture
def private_network():
    with enter_private_network(CLIENT_ADDRESS):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield


def get_gateway_socket_state(client_port):
    return subprocess.check_output(
        ["ss", "--tcp", "--info", "dport", f":{client_port}"], text=True)


def test_tokens_that_are_being_retransmitted_are_not_billed(private_network, start_cluster):
    client = start_cluster(expert_host_flag=SLOW_CALL_FLAGS).make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    port = stream.connection.sock.getsockname()[1]
    network.add_table("partition", "input", [f"tcp sport {port} drop", f"tcp dport {port} drop"])
    wait_until(lambda: "backoff" in get_gateway_socket_state(port), "a retransmission")
    stream.connection.sock.settimeout(0.1)
    with contextlib.suppress(TimeoutError):
        stream.read_to_end()
    stream.close()

    network.run_nft("flush", "ruleset")

    record = wait_for_record(client, stream.request_id, "failed")
    assert record["usage"]["completion_tokens"] <= len(stream.positions)


@mark_known_issue("a lost acknowledgement looks like a lost segment")
def test_tokens_whose_acknowledgements_are_lost_are_billed(private_network, start_cluster):
    client = start_cluster(expert_host_flag=SLOW_CALL_FLAGS).make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    port = stream.connection.sock.getsockname()[1]
    network.add_table("partition", "input", [f"tcp sport {port} drop"])
    wait_until(lambda: "backoff" in get_gateway_socket_state(port), "a retransmission")
    stream.connection.sock.settimeout(1)
    with contextlib.suppress(TimeoutError):
        stream.read_to_end()
    stream.connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    stream.close()

    network.run_nft("flush", "ruleset")

    record = wait_for_record(client, stream.request_id, "failed")
    with check_known_issue():
        assert record["usage"]["completion_tokens"] == len(stream.positions)


@mark_known_issue("only a reset or a killed gateway's kernel has the acknowledgement")
@pytest.mark.parametrize("ending", ["reset", "kill"])
def test_token_whose_acknowledgement_the_gateway_cannot_read_is_billed(private_network,
                                                                       start_cluster, ending):
    cluster = start_cluster()
    client = cluster.make_client()
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(LONG_BODY)
        port = stream.connection.sock.getsockname()[1]
        # Extends the delay of the client's acknowledgements. A reset passes.
        network.add_table("partition", "input", [f"tcp sport {port} tcp flags & rst == 0 drop"])
    stream.read_tokens(1)

    if ending == "kill":
        gateway_pids = cluster.get_pids("gateway")
        with freeze_processes(gateway_pids):
            network.run_nft("flush", "ruleset")
            wait_until(lambda: "unacked" not in get_gateway_socket_state(port), "acknowledgements")
            kill_processes(gateway_pids)
        wait_until(lambda: not any(map(psutil.pid_exists, gateway_pids)), "the gateway's exit")
    stream.connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    stream.close()

    wait_for_health(client)
    record = wait_for_record(client, stream.request_id, "failed")
    with check_known_issue():
        assert record["usage"]["expert_calls"] > 0


def test_a_reset_does_not_bill_a_response_that_never_arrived(private_network, start_cluster):
    # The reset must precede the first retransmission, however slow the machine is.
    subprocess.run("ip route change table local local 127.0.0.1 dev lo rto_min 100s".split(),
                   check=True)
    cluster = start_cluster()
    client = cluster.make_client()
    with freeze_processes(cluster.get_pids("expert-host")):
        connection = client.send_request("POST", "/v1/completions",
                                         LONG_BODY | {"max_tokens": 1000})
        [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the acceptance")
        port = connection.sock.getsockname()[1]
        network.add_table("partition", "input", [f"tcp dport {port} drop"])
    wait_until(lambda: "unacked" in get_gateway_socket_state(port), "the response")

    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()

    wait_until(lambda: client.get_json("/v1/usage")["requests"] == 1, "the settlement")
    record = client.get_json(f"/v1/requests/{record['id']}")
    assert (record["status"], record["usage"]["expert_calls"]) == ("failed", 0)


@pytest.fixture
def distant_stream(request, private_network, start_cluster):
    """A local client, and the stream of a distant one. A parameter sets the round trip."""
    if not os.path.exists(TUN_PATH):
        pytest.skip("the delay needs a TUN device")
    with create_delayed_link(round_trip_seconds=getattr(request, "param", 1.2)) as address:
        client = start_cluster(expert_host_flag=SLOW_CALL_FLAGS,
                               gateway_flag=f"--shared-listen={LOCAL_ADDRESS}:80").make_client()
        wait_for_health(client)
        stream = Client(f"http://{address}", client.api_key).open_stream(LONG_BODY)
        yield client, stream.read_tokens(20)
        stream.close()


@pytest.fixture
def distant_cancel(distant_stream):
    """The stream of a distant client after its cancel, and its record."""
    client, stream = distant_stream

    client.request("POST", f"/v1/requests/{stream.request_id}/cancel")

    with contextlib.suppress(ConnectionResetError):
        stream.read_to_end()
    return stream, wait_for_record(client, stream.request_id, "cancelled")


def test_cancel_bills_a_distant_client_what_it_reads(distant_cancel):
    stream, record = distant_cancel
    assert record["usage"]["completion_tokens"] == len(stream.positions)


def test_cancel_does_not_reset_a_distant_client(distant_cancel):
    stream, _ = distant_cancel
    assert stream.is_done


@mark_known_issue("the bill depends on acknowledgements that take a round trip")
@pytest.mark.parametrize("distant_stream", [2.5], indirect=True)
def test_cancel_ends_the_request_of_a_distant_client_within_1_second(distant_stream):
    client, stream = distant_stream
    start_time = time.monotonic()

    response = client.request("POST", f"/v1/requests/{stream.request_id}/cancel")

    with check_known_issue():
        assert time.monotonic() - start_time < 1
    assert response.parse_json()["status"] == "cancelled"


def test_drain_ends_a_stream_with_an_error_after_a_pause_past_its_timeouts(private_network,
                                                                           start_cluster):
    """The gateway wakes to a backlog of tokens, whose acknowledgements take a round trip."""
    if not os.path.exists(TUN_PATH):
        pytest.skip("the delay needs a TUN device")
    with create_delayed_link(round_trip_seconds=0.5) as address:
        cluster = start_cluster(
            gateways=1, no_restart=True, expert_host_flag=SLOW_CALL_FLAGS,
            gateway_flag=[f"--shared-listen={LOCAL_ADDRESS}:80", "--drain-timeout=2"])
        client = cluster.make_client()
        wait_for_health(client)
        stream = Client(f"http://{address}", client.api_key).open_stream(LONG_BODY).read_tokens(5)
        kill_processes(cluster.get_pids("gateway"), signal.SIGTERM)
        wait_until(lambda: client.request("GET", "/health").status == 503, "the drain")

        with freeze_processes(cluster.get_pids("gateway")):
            time.sleep(8.5)  # The drain timeout, and the 6 s for settlements.

        assert stream.read_to_end().error["code"] == "gateway_draining"
