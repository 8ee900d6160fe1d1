"""No response or command confirms a commit that only the ledger's primary has."""

import contextlib

import pytest

from harness.load import SHORT_BODY, wait_for_status
from harness.program import run_moeserve, wait_until
from harness.replication import interrupt_replication_waits, open_session, stall_replication

IDEMPOTENCY_HEADERS = {"Idempotency-Key": "stalled"}


@contextlib.contextmanager
def commit_without_standbys(cluster, session, function):
    wait_for_status(cluster.make_client(tenant=1), SHORT_BODY, 200)
    with stall_replication(session, cluster.process.pid), \
            interrupt_replication_waits(session, function) as application_names:
        yield
    assert application_names


def run_admin_command(cluster, *arguments):
    return run_moeserve(*arguments, "--cluster", cluster.description_file, check=False)


@pytest.mark.parametrize("function", ["pg_cancel_backend", "pg_terminate_backend"])
def test_interrupted_replication_wait_confirms_no_write(start_cluster, function):
    cluster = start_cluster(ledger_replicas=3)
    client = cluster.make_client()
    with open_session(cluster.read_description()["ledger_url"]) as session, \
            commit_without_standbys(cluster, session, function):
        for _ in range(2):
            response = client.complete(SHORT_BODY | {"stream": True}, IDEMPOTENCY_HEADERS)
            assert response.parse_json(503)["error"]["retryable"]
        assert cluster.make_admin_client().request("PUT", "/admin/tenants/a", {}).status == 503
        result = run_admin_command(cluster, "tenant", "create", "b")
        assert (result.returncode, result.stdout) == (1, "")

    wait_until(lambda: client.complete(SHORT_BODY | {"stream": True}, IDEMPOTENCY_HEADERS)
               .content.endswith(b"data: [DONE]\n\n"), "the repeated request")
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["completion_tokens"]) == (1, SHORT_BODY["max_tokens"])


def test_no_read_returns_an_unreplicated_commit(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    client = cluster.make_client()
    body = SHORT_BODY | {"stream": True}
    request_id = client.complete(body, IDEMPOTENCY_HEADERS).headers["x-request-id"]
    paths = ["/v1/usage", "/v1/requests", f"/v1/requests/{request_id}",
             f"/v1/requests/{request_id}/stream"]
    with open_session(cluster.read_description()["ledger_url"]) as session, \
            commit_without_standbys(cluster, session, "pg_cancel_backend"):
        session.run_sql("SET synchronous_commit = local; UPDATE requests SET seed = 77; "
                        "UPDATE tenants SET weight = 77")

        assert {path: client.request("GET", path).status for path in paths} == \
            dict.fromkeys(paths, 503)
        assert client.complete(body, IDEMPOTENCY_HEADERS).status == 503
        for arguments in [["usage"], ["tenant", "list"]]:
            result = run_admin_command(cluster, *arguments)
            assert (result.returncode, result.stdout) == (1, "")
        tenants = cluster.make_admin_client().get_json("/admin/tenants")["data"]
        assert [tenant["weight"] for tenant in tenants] == [1, 1]

    wait_for_status(client, SHORT_BODY, 200)
    assert client.get_json(f"/v1/requests/{request_id}")["seed"] == 77
