"""A ledger that renews leases but cannot store a request, as on a full disk."""

import time

from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.load import SHORT_BODY, wait_for_health, wait_for_status
from harness.program import wait_until
from harness.replication import open_session


def wait_for_renewals(ledger, renewal_count):
    for _ in range(renewal_count):
        query = "SELECT max(renewed_at) FROM leases"
        previous = ledger.run_sql(query)
        wait_until(lambda: ledger.run_sql(query) != previous, "a lease renewal")


def test_a_gateway_whose_accepts_keep_failing_is_unhealthy(start_cluster):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    ledger.run_sql("ALTER TABLE payloads ADD CONSTRAINT disk_full CHECK (false) NOT VALID")

    for _ in range(3):
        assert client.complete(SHORT_BODY).status == 503
        wait_for_renewals(ledger, 2)

    assert client.request("GET", "/health").status == 503
    metrics = cluster.fetch_metrics(cluster.get_processes("gateway")[0])
    assert "\nmoeserve_ledger_available 0\n" in metrics
    ledger.run_sql("ALTER TABLE payloads DROP CONSTRAINT disk_full")
    wait_for_health(client)  # A load balancer sends no request until then.
    wait_for_status(client, SHORT_BODY, 200)


def test_a_gateway_is_healthy_after_accepts_that_lost_their_connection(start_cluster):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    ledger.run_sql("ALTER TABLE payloads ADD CONSTRAINT disconnect "
                   "CHECK (pg_terminate_backend(pg_backend_pid()) AND pg_sleep(1) IS NULL) "
                   "NOT VALID")

    for _ in range(3):
        assert client.complete(SHORT_BODY).status == 503
        wait_for_renewals(ledger, 2)

    assert client.request("GET", "/health").status == 200


@mark_known_issue("a gateway's health does not depend on its connection for lookups")
def test_a_gateway_whose_lookups_keep_failing_is_unhealthy(start_cluster):
    cluster = start_cluster(gateway_flag="--ledger-timeout=2")
    ledger, client = get_ledger(cluster), cluster.make_client()
    wait_for_status(client, SHORT_BODY, 200)
    wait_for_renewals(ledger, 2)
    with open_session(ledger.url.replace("/postgres?", "/template1?")) as session:
        session.run_sql("ALTER DATABASE postgres ALLOW_CONNECTIONS false")
        session.run_sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity "
                        "WHERE application_name LIKE 'moeserve-queries-%'")

    for _ in range(3):
        assert client.complete(SHORT_BODY, {"Idempotency-Key": "key"}).status == 503

    with check_known_issue():  # One 503 could also come from a late renewal.
        for _ in range(100):
            assert client.request("GET", "/health").status == 503
            time.sleep(0.1)
