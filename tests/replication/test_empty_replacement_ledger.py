"""An empty ledger replaces a lost one, and a dump is then restored into it."""

import contextlib

import pytest

from harness.expectations import assert_usage
from harness.ledger import get_ledger
from harness.load import (LONG_BODY, SHORT_BODY, freeze_processes, kill_processes, wait_for_record,
                          wait_for_status)
from harness.program import wait_until

TOKEN_COUNT = 300


def replace_ledger(ledger):
    ledger.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    ledger.run_command("tenant", "create", "other")


def terminate_sessions(ledger):
    wait_until(lambda: not ledger.run_sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
        "WHERE application_name LIKE 'moeserve%'"), "the end of the nodes' sessions")


@pytest.mark.parametrize("should_restart_gateway", [False, True])
def test_deliveries_are_billed_after_the_restore(start_cluster, should_restart_gateway):
    cluster = start_cluster(gateway_flag="--settlement-timeout=1")
    ledger, client = get_ledger(cluster), cluster.make_client()
    wait_for_status(client, SHORT_BODY, 200)
    dump_file = cluster.directory / "ledger.dump"
    [gateway_pid] = cluster.get_pids("gateway")
    with contextlib.ExitStack() as frozen_nodes:
        with contextlib.ExitStack() as outage:
            with freeze_processes(cluster.get_pids("expert-host")):
                stream = client.open_stream(LONG_BODY | {"max_tokens": TOKEN_COUNT})
                ledger.run_command("backup", dump_file)
                outage.enter_context(cluster.freeze_postgres())
            assert stream.read_to_end().error["code"] == "ledger_unavailable"
            frozen_nodes.enter_context(
                freeze_processes([gateway_pid, *cluster.get_pids("controller")]))
        terminate_sessions(ledger)
        replace_ledger(ledger)
        if should_restart_gateway:
            kill_processes([gateway_pid])

    if should_restart_gateway:
        wait_until(lambda: "1 name a request that this ledger lacks" in cluster.read_logs(),
                   "the replay of the spool")
    else:
        wait_until(lambda: client.request("GET", "/v1/usage").status == 401
                   or "another ledger" in cluster.read_logs(), "a connection to the empty ledger")
        for response in [client.request("GET", "/v1/usage"), client.complete(SHORT_BODY)]:
            assert response.parse_json(503)["error"]["code"] == "ledger_unavailable"
        assert client.request("GET", "/health").status == 503
    ledger.run_command("restore", dump_file, "--unverified-keys=keep")

    assert_usage(wait_for_record(client, stream.request_id, "completed")["usage"], TOKEN_COUNT)
    wait_for_status(client, SHORT_BODY, 200)


def test_open_connections_do_not_use_an_empty_ledger(start_cluster):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    wait_for_status(client, SHORT_BODY, 200)
    client.get_json("/v1/usage")

    with freeze_processes(cluster.get_pids("gateway") + cluster.get_pids("controller")):
        replace_ledger(ledger)

    assert client.request("GET", "/v1/usage").status == 503
    wait_until(lambda: client.request("GET", "/health").status == 503, "an unhealthy gateway")
    assert client.complete(SHORT_BODY).status == 503
    assert ledger.run_sql("SELECT count(*) FROM leases") == ["0"]
