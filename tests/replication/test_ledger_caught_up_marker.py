"""Tests that a standby counts as caught up for as long as its server runs."""

from harness.program import wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, expire_leader_key,
                                       kill_members, wait_for_replication)

FAILED_STATEMENT = "STATEMENT:  \n\tSELECT pg_drop_replication_slot"


def test_a_standby_whose_monitor_gets_sql_errors_can_be_elected(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    offsets = [len(standby.read_log()) for standby in standbys]

    # This statement otherwise fails in a race with Patroni or with a WAL sender.
    primary.run_sql("ALTER FUNCTION pg_drop_replication_slot RENAME TO disabled_drop_slot")
    wait_until(lambda: all(FAILED_STATEMENT in standby.read_log()[offset:]
                           for standby, offset in zip(standbys, offsets)),
               "an error on each standby")
    kill_members(primary)
    expire_leader_key(primary)

    wait_until(lambda: standbys[0].fetch_status()["primary"] not in ("", primary.name),
               "a successor")
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
