"""A gateway whose clock is far from the ledger's."""

import pytest

from harness.ledger import get_ledger
from harness.load import SHORT_BODY, wait_for_status
from harness.program import wait_until

# Shadows the function that gateways read PostgreSQL's clock with, and reconnects them.
SHADOW_CLOCK_SQL = """
    CREATE TABLE clock_offset AS SELECT interval '{offset}' AS value;
    CREATE FUNCTION public.statement_timestamp() RETURNS timestamptz
      RETURN now() + (SELECT value FROM clock_offset);
    ALTER ROLE CURRENT_USER SET search_path = public, pg_catalog;
    COMMIT;
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE application_name LIKE 'moeserve-tenants-%'"""


@pytest.mark.parametrize("offset, direction", [("-32 days", "ahead"), ("2 hours", "behind")])
def test_gateway_accepts_no_request_until_the_clocks_agree(start_cluster, offset, direction):
    cluster = start_cluster()
    client, ledger = cluster.create_tenant(), get_ledger(cluster)

    ledger.run_sql(SHADOW_CLOCK_SQL.format(offset=offset))

    for method, path, body in [("GET", "/health", None), ("POST", "/v1/completions", SHORT_BODY)]:
        wait_until(lambda: f"it is {direction}".encode()
                   in client.request(method, path, body).content, f"the refusal of {path}",
                   timeout=60)
    assert ledger.count_requests() == 0
    ledger.run_sql("UPDATE clock_offset SET value = '10 minutes'")
    wait_for_status(client, SHORT_BODY, 200)
