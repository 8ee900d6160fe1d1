"""A ledger that renews leases but cannot store a request, as on a full disk."""

from harness.ledger import get_ledger
from harness.load import SHORT_BODY, wait_for_health, wait_for_status
from harness.program import wait_until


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
