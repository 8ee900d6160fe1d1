"""A gateway that is cut off from PostgreSQL acts for its streams through another gateway."""

import socket
import threading

import pytest

from harness.client import Client
from harness.expectations import assert_usage
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.ledger_proxy import restart_gateway, run_gateway_behind_proxy
from harness.load import LONG_BODY, SHORT_BODY, kill_processes, wait_for_record, wait_for_status
from harness.program import run_moeserve, wait_until


@pytest.fixture
def two_gateway_cluster(start_cluster):
    return start_cluster(gateways=2, no_restart=True)


@pytest.fixture
def gateways(two_gateway_cluster):
    """A client of a gateway whose ledger is behind a proxy, one of its peer, and the proxy."""
    with run_gateway_behind_proxy(two_gateway_cluster) as (client, proxy):
        yield client, two_gateway_cluster.make_client(gateway=1), proxy


def test_cancel_stops_an_owner_without_a_ledger_and_is_final(gateways):
    client, peer, proxy = gateways
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    proxy.is_forwarding.clear()
    reader = threading.Thread(target=stream.read_to_end)
    reader.start()

    record = peer.post_json(f"/v1/requests/{stream.request_id}/cancel")

    reader.join()
    assert stream.is_done and stream.finish_reason == record["status"] == "cancelled"
    assert_usage(record["usage"], len(stream.positions))
    assert stream.usage == record["usage"]


def test_stream_completes_but_new_requests_are_refused(gateways):
    client, peer, proxy = gateways
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    proxy.is_forwarding.clear()

    assert stream.read_to_end().is_done
    assert peer.get_json("/v1/usage")["completion_tokens"] == LONG_BODY["max_tokens"]
    assert "Retry-After" in wait_for_status(client, SHORT_BODY, 503).headers


@mark_known_issue("the restart of a resume window is not relayed")
def test_refusal_of_a_gateway_without_a_ledger_restarts_the_resume_window(two_gateway_cluster,
                                                                          gateways):
    client, peer, proxy = gateways
    stream = peer.open_stream(LONG_BODY).read_tokens(5)
    stream.close()
    wait_for_record(peer, stream.request_id, "failed")
    proxy.is_forwarding.clear()

    assert client.request("GET", f"/v1/requests/{stream.request_id}/stream").status == 503

    ledger = get_ledger(two_gateway_cluster)
    with check_known_issue():
        wait_until(lambda: ledger.run_sql("SELECT count(retry_at) FROM streams") == ["1"],
                   "the restart of the window", timeout=2)


def test_key_rotation_reaches_a_gateway_without_a_ledger(two_gateway_cluster, gateways):
    client, _, proxy = gateways
    admin = two_gateway_cluster.make_admin_client(gateway=1)
    proxy.is_forwarding.clear()

    response = admin.request("POST", "/admin/tenants/tenant-0/keys", {"revoke_others": True})

    wait_until(lambda: client.request("GET", "/v1/models").status == 401, "the revocation")
    gateway_url = two_gateway_cluster.read_description()["gateways"][0]
    assert Client(gateway_url, response.parse_json(201)["api_key"]).get_json("/v1/models")["data"]


@pytest.mark.parametrize(("command", "status", "error_code"), [
    ("rotate-key", 401, "invalid_api_key"), ("suspend", 403, "tenant_suspended")])
def test_revocation_reaches_a_gateway_without_a_ledger_and_peers(
        two_gateway_cluster, gateways, command, status, error_code):
    client, _, proxy = gateways
    kill_processes([two_gateway_cluster.get_processes("gateway")[-1]["pid"]])
    stream = client.open_stream(LONG_BODY | {"logprobs": 20}).read_tokens(5)
    proxy.is_forwarding.clear()

    run_moeserve("tenant", command, "tenant-0", "--cluster", two_gateway_cluster.description_file)

    wait_until(lambda: client.complete(SHORT_BODY).status == status, "the revocation", timeout=5)
    proxy.is_forwarding.set()  # The error event waits for the settlement.
    assert stream.read_to_end().error["code"] == error_code
    assert len(stream.positions) < LONG_BODY["max_tokens"]


@mark_known_issue("a gateway without any route cannot tell a revocation from an outage")
def test_revocation_ends_the_stream_of_a_gateway_without_any_route(start_cluster):
    cluster = start_cluster(no_restart=True)
    with run_gateway_behind_proxy(cluster) as (client, proxy):
        kill_processes(cluster.get_pids("controller"))
        stream = client.open_stream(LONG_BODY | {"logprobs": 20}).read_tokens(5)
        proxy.is_forwarding.clear()

        run_moeserve("tenant", "rotate-key", "tenant-0", "--cluster", cluster.description_file)

        while len(stream.positions) < LONG_BODY["max_tokens"] and stream.read_event():
            pass
        stream.close()

    with check_known_issue():
        assert (stream.error or {}).get("code") == "invalid_api_key"


@pytest.fixture
def separated_gateway(two_gateway_cluster, gateways):
    """The client and the proxy of a gateway that reaches neither its peer nor a controller."""
    cluster = two_gateway_cluster
    client, peer, proxy = gateways
    with socket.socket() as closed_port:
        # The peer advertises 127.0.0.1, where this socket refuses every connection.
        closed_port.bind(("127.0.0.1", 0))
        gateway = cluster.get_processes("gateway")[-1]
        gateway["command"].append(f"--peer-listen=127.0.0.2:{closed_port.getsockname()[1]}")
        with restart_gateway(cluster, gateway, peer.base_url):
            kill_processes(cluster.get_pids("controller"))
            yield client, proxy


def test_stream_is_settled_by_another_gateway_through_an_orchestrator(separated_gateway):
    client, proxy = separated_gateway
    stream = client.open_stream(LONG_BODY).read_tokens(5)

    proxy.is_forwarding.clear()

    assert stream.read_to_end().is_done


def test_revocation_comes_from_another_gateway_through_an_orchestrator(two_gateway_cluster,
                                                                       separated_gateway):
    client, proxy = separated_gateway
    proxy.is_forwarding.clear()

    run_moeserve("tenant", "rotate-key", "tenant-0", "--cluster",
                 two_gateway_cluster.description_file)

    wait_until(lambda: client.request("GET", "/v1/models").status == 401,
               "the revocation", timeout=5)


def test_renewal_through_a_previous_gateway_keeps_the_write_delay(create_ledger):
    ledger = create_ledger("relay")
    ledger.run_command("tenant", "list")
    ledger.run_sql("SELECT poll_notices(1, '{}', true, 'gateway:1', 2)")

    for lease_id in (1, 2):  # The second lease is that of the previous gateway.
        ledger.run_sql(f"SELECT poll_notices({lease_id}, '{{}}', true)")

    assert ledger.run_sql(
        "SELECT sign(extract(epoch FROM write_delay - interval '2 s')) FROM leases ORDER BY id"
    ) == ["1", "-1"]
