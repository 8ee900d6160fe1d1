"""A gateway without a peer, of which only the connection that polls the tenants stalls."""

import contextlib

import pytest

from harness.client import Client
from harness.ledger import get_ledger
from harness.ledger_proxy import run_gateway_behind_proxy
from harness.load import LONG_BODY, SHORT_BODY, freeze_processes, wait_for_record, wait_for_status
from harness.program import wait_until
from harness.proxy import TcpProxy

APPLICATION_NAME = "moeserve-tenants"


class TenantConnectionProxy(TcpProxy):
    """Applies `is_forwarding` only to the connections whose startup message has the name."""

    def _forward(self, source, destination):
        is_tenant_connection = False
        with contextlib.suppress(OSError), destination:
            while data := source.recv(65536):
                is_tenant_connection |= APPLICATION_NAME.encode() in data
                if is_tenant_connection:
                    self.is_forwarding.wait()
                destination.sendall(data)


@contextlib.contextmanager
def drop_packets(_ledger, proxy):
    proxy.is_forwarding.clear()
    yield


def stop_backend(ledger, _proxy):
    pids = wait_until(lambda: ledger.run_sql(
        f"SELECT pid FROM pg_stat_activity WHERE application_name LIKE '{APPLICATION_NAME}%' "
        "AND state = 'idle'"), "the connection")
    return freeze_processes(list(map(int, pids)))


@pytest.mark.parametrize("stall_connection", [drop_packets, stop_backend])
def test_revocation_and_suspension_apply_at_once(start_cluster, stall_connection):
    cluster = start_cluster(tenants=2, no_restart=True)
    ledger = get_ledger(cluster)
    with run_gateway_behind_proxy(cluster, TenantConnectionProxy) as (first_client, proxy):
        second_key = cluster.read_description()["tenants"][1]["api_key"]
        cases = []
        for client, command, status, code in [
                (first_client, ["rotate-key", "tenant-0"], 401, "invalid_api_key"),
                (Client(first_client.base_url, second_key), ["suspend", "tenant-1"], 403,
                 "tenant_suspended")]:
            wait_for_status(client, SHORT_BODY, 200)
            stream = client.open_stream(LONG_BODY).read_tokens(1)
            stream.close()
            wait_for_record(client, stream.request_id, "failed")
            cases.append((client, command, status, code, stream.request_id))
        request_count = ledger.run_sql("SELECT count(*) FROM requests")

        with stall_connection(ledger, proxy):
            for client, command, status, code, request_id in cases:
                ledger.run_command("tenant", *command)

                for response in [client.complete(SHORT_BODY),
                                 client.request("GET", f"/v1/requests/{request_id}/stream")]:
                    assert response.parse_json(status)["error"]["code"] == code
                wait_until(lambda: client.request("GET", "/v1/usage").status == status,
                           "the refusal of reads", timeout=4)

        assert ledger.run_sql("SELECT count(*) FROM requests") == request_count
        assert ledger.run_sql("SELECT max(epoch) FROM streams") == ["1"]
