"""A gateway that keeps running while an empty ledger replaces a lost one."""

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.load import SHORT_BODY, freeze_processes, wait_for_status
from harness.program import wait_until


@mark_known_issue("a gateway takes any ledger at its URL for its own")
def test_an_empty_ledger_invalidates_no_key_of_a_running_gateway(start_cluster):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    wait_for_status(client, SHORT_BODY, 200)

    with freeze_processes(cluster.get_pids("gateway") + cluster.get_pids("controller")):
        wait_until(lambda: not ledger.run_sql(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
            "WHERE application_name LIKE 'moeserve%'"), "the end of the nodes' sessions")
        ledger.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        ledger.run_command("tenant", "create", "other")

    with check_known_issue(pytest.fail.Exception), pytest.raises(AssertionError, match="timeout"):
        wait_until(lambda: client.request("GET", "/v1/usage").status == 401, "status 401")
