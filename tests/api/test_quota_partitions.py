"""Gateways that do not hear each other divide each quota."""

import contextlib
import os
import signal
import subprocess
import time

import psutil
import pytest

from faults import network
from harness.client import Client
from harness.deployment import CLIENT_ADDRESS
from harness.expectations import count_expert_calls
from harness.ledger import get_ledger
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          kill_processes, wait_for_health)
from harness.namespaces import enter_private_network
from harness.program import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and nftables need root")

GATEWAY_COUNT = 3
LIVENESS_SECONDS = 2.5  # After this time, a gateway has closed a silent connection.
TABLE_DELAY_SECONDS = 1  # After this time, each gateway has the controller's table.


@pytest.fixture
def cluster(start_cluster):
    with enter_private_network(CLIENT_ADDRESS):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        # A token takes at least 96 ms, so a stream outlasts the test.
        yield start_cluster(gateways=GATEWAY_COUNT, no_restart=True,
                            orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--quota-burst=1000",
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.004"])


def create_clients(cluster, **limits):
    api_key = cluster.create_tenant(**limits).api_key
    return [Client(url, api_key) for url in cluster.read_description()["gateways"]]


def cut_peer_connections(cluster):
    """Drops the packets of the ports on which gateways accept other gateways."""
    pids = cluster.get_pids("gateway")
    connections = [connection for pid in pids for connection in psutil.Process(pid).connections()]
    ports = ({connection.laddr.port for connection in connections if not connection.raddr}
             & {connection.raddr.port for connection in connections if connection.raddr})
    assert len(ports) == GATEWAY_COUNT
    network.add_table("partition", "input", [f"tcp {field} {port} drop" for port in ports
                                             for field in ("sport", "dport")])


def count_remaining_streams(client):
    return int(client.complete(SHORT_BODY | {"max_tokens": 1})
               .headers["x-ratelimit-remaining-requests"])


@pytest.mark.parametrize("delay_seconds", [0, LIVENESS_SECONDS], ids=["silent", "disconnected"])
def test_separated_gateways_admit_one_quota_of_streams(cluster, delay_seconds):
    clients = create_clients(cluster, max_streams=12, expert_calls_per_second=None)
    cut_peer_connections(cluster)
    time.sleep(delay_seconds)

    connections = [client.send_request("POST", "/v1/completions", LONG_BODY | {"stream": True})
                   for client in clients for _ in range(12)]
    responses = [connection.getresponse() for connection in connections]

    assert sorted(response.status for response in responses) == [200] * 12 + [429] * 24
    for connection in connections:
        connection.close()


def test_separated_gateway_that_drains_keeps_its_share(cluster):
    clients = create_clients(cluster, max_streams=12, expert_calls_per_second=None)
    remaining_count = count_remaining_streams(clients[0])
    cut_peer_connections(cluster)
    time.sleep(LIVENESS_SECONDS)
    streams = [client.open_stream(LONG_BODY) for client in clients[1:] for _ in range(4)]

    kill_processes(cluster.get_pids("gateway")[1:], signal.SIGTERM)

    admin = cluster.make_admin_client()
    wait_until(lambda: [node["state"] for node in admin.get_json("/admin/status")["nodes"]]
               .count("draining") == 2, "the drains")
    deadline = time.monotonic() + 10 * TABLE_DELAY_SECONDS
    with contextlib.ExitStack() as stack:
        for stream in streams:
            stack.callback(stream.close)
        while time.monotonic() < deadline:
            assert count_remaining_streams(clients[0]) <= remaining_count - len(streams)


def test_separated_gateways_admit_one_bucket_of_expert_calls(cluster):
    body = SHORT_BODY | {"max_tokens": 1}
    call_count = count_expert_calls(len(body["prompt"]), 0, 1)
    rate = 12 * call_count // 1000
    clients = create_clients(cluster, max_streams=None, expert_calls_per_second=rate)
    cut_peer_connections(cluster)
    time.sleep(LIVENESS_SECONDS)

    statuses = [client.complete(body).status for client in clients for _ in range(12)]

    assert 0 <= statuses.count(200) - 1000 * rate // call_count <= GATEWAY_COUNT + 1


@pytest.mark.parametrize("fault", ["partition", "crash"])
def test_whole_quota_returns_after_a_fault(cluster, fault):
    client = create_clients(cluster, max_streams=12, expert_calls_per_second=None)[0]
    remaining_count = count_remaining_streams(client)
    if fault == "crash":
        kill_processes(cluster.get_pids("gateway")[1:])
        time.sleep(LIVENESS_SECONDS)
    else:
        cut_peer_connections(cluster)
        wait_until(lambda: count_remaining_streams(client) == remaining_count - 8, "the division")
        network.run_nft("flush", "ruleset")

    wait_until(lambda: count_remaining_streams(client) == remaining_count, "the whole quota",
               timeout=10)


def test_share_of_a_crashed_gateway_returns_without_a_controller(cluster):
    client = create_clients(cluster, max_streams=12, expert_calls_per_second=None)[0]
    remaining_count = count_remaining_streams(client)
    wait_until(lambda: get_ledger(cluster).run_sql("SELECT count(peer_address) FROM leases")
               == [str(GATEWAY_COUNT)], "the first renewals")

    kill_processes(cluster.get_pids("controller"))
    kill_processes(cluster.get_pids("gateway")[1:])
    time.sleep(LIVENESS_SECONDS)

    wait_until(lambda: count_remaining_streams(client) == remaining_count, "the whole quota",
               timeout=10)


def test_restarted_gateway_has_the_debt_of_its_peers(start_cluster):
    cluster = start_cluster(gateways=2)
    clients = create_clients(cluster, max_streams=None, expert_calls_per_second=1)
    assert clients[0].complete(SHORT_BODY).status == 200
    [_, pid] = cluster.get_pids("gateway")

    kill_processes([pid])
    wait_until(lambda: cluster.get_pids("gateway")[1] != pid, "the restart")
    wait_for_health(clients[1])
    time.sleep(LIVENESS_SECONDS)

    assert clients[1].complete(SHORT_BODY).status == 429


def test_drained_gateway_leaves_no_share_unused(cluster):
    """The frozen controller prolongs the interval in which the table lists an exited gateway."""
    client = create_clients(cluster, max_streams=12, expert_calls_per_second=None)[0]
    remaining_count = count_remaining_streams(client)
    pid = cluster.get_pids("gateway")[1]
    stream = cluster.make_client(gateway=1).open_stream(LONG_BODY)
    kill_processes([pid], signal.SIGTERM)
    admin = cluster.make_admin_client()
    wait_until(lambda: any(node["state"] == "draining"
                           for node in admin.get_json("/admin/status")["nodes"]), "the drain")
    time.sleep(TABLE_DELAY_SECONDS)

    with freeze_processes(cluster.get_pids("controller")):
        stream.close()
        wait_until(lambda: not psutil.pid_exists(pid), "the gateway's exit")

        wait_until(lambda: count_remaining_streams(client) == remaining_count, "the whole quota",
                   timeout=3)
