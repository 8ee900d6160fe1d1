"""A gateway that is cut off from PostgreSQL acts for its streams through another gateway."""

import subprocess
import threading
import urllib.parse
from pathlib import Path

import pytest

from harness.client import Client
from harness.expectations import assert_usage
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import LONG_BODY, SHORT_BODY, kill_processes, wait_for_health, wait_for_status
from harness.program import run_moeserve, wait_until
from harness.proxy import TcpProxy


@pytest.fixture
def two_gateway_cluster(start_cluster):
    return start_cluster(gateways=2, no_restart=True)


@pytest.fixture
def gateways(two_gateway_cluster):
    """A client of a gateway whose ledger is behind a proxy, one of its peer, and the proxy."""
    cluster = two_gateway_cluster
    description = cluster.read_description()
    port = urllib.parse.urlsplit(description["ledger_url"]).port
    gateway = cluster.get_processes("gateway")[0]
    kill_processes([gateway["pid"]])
    wait_until(lambda: not Path(f"/proc/{gateway['pid']}").exists(), "the gateway's exit")
    with TcpProxy(port) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url_path = cluster.directory / "proxy-url"
        url_path.write_text(
            description["ledger_url"].replace(f":{port}/", f":{proxy.server_address[1]}/"))
        command = gateway["command"]
        command[command.index("--ledger-url-file") + 1] = url_path
        with open(cluster.directory / "gateway.log", "w") as log, subprocess.Popen(
                command, stdout=log, stderr=log) as process:
            try:
                client = Client(description["gateways"][0], description["tenants"][0]["api_key"])
                wait_for_health(client)
                yield client, cluster.make_client(gateway=1), proxy
            finally:
                process.kill()
                proxy.is_forwarding.set()
                proxy.shutdown()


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


def test_key_rotation_reaches_a_gateway_without_a_ledger(two_gateway_cluster, gateways):
    client, _, proxy = gateways
    admin = two_gateway_cluster.make_admin_client(gateway=1)
    proxy.is_forwarding.clear()

    response = admin.request("POST", "/admin/tenants/tenant-0/keys", {"revoke_others": True})

    wait_until(lambda: client.request("GET", "/v1/models").status == 401, "the revocation")
    gateway_url = two_gateway_cluster.read_description()["gateways"][0]
    assert Client(gateway_url, response.parse_json(201)["api_key"]).get_json("/v1/models")["data"]


@mark_known_issue("a gateway that is cut off cannot tell that from an outage of the ledger")
def test_key_rotation_reaches_a_gateway_without_a_ledger_and_peers(two_gateway_cluster, gateways):
    client, _, proxy = gateways
    kill_processes([two_gateway_cluster.get_processes("gateway")[-1]["pid"]])
    proxy.is_forwarding.clear()

    run_moeserve("tenant", "rotate-key", "tenant-0", "--cluster",
                 two_gateway_cluster.description_file)

    with check_known_issue():
        wait_until(lambda: client.request("GET", "/v1/models").status == 401, "the revocation",
                   timeout=5)
