"""Tests that ledger members repair themselves without an operator."""

from harness.program import wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members,
                                       wait_for_replication)


def test_members_that_make_no_progress_clone_the_primary(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, lagging, damaged = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    kill_members(lagging, damaged)
    primary.write_wal_segments(1)
    segment = primary.run_sql("SELECT pg_logical_emit_message(true, '', '') IS NULL",
                              "SELECT pg_walfile_name(pg_current_wal_lsn())").split()[-1]
    primary.write_wal_segments(2)
    # A promotion renames a segment like this, although older ones remain.
    path = primary.data_directory / "pg_wal" / segment
    path.rename(path.with_suffix(".partial"))
    for path in damaged.data_directory.glob("pg_wal/0*"):
        path.write_bytes(bytes(path.stat().st_size))
    (damaged.data_directory / "global/pg_filenode.map").unlink()

    lagging.start()
    damaged.start()

    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_clone_that_stopped_between_its_renames_is_completed(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, other_standby = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    kill_members(primary, standby, other_standby)
    standby.data_directory.rename(standby.data_directory.with_suffix(".new"))
    other_standby.data_directory.rename(standby.data_directory.with_suffix(".old"))

    standby.start()
    standby.wait_for_state("restarted")
    primary.start()
    other_standby.start()

    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_killed_monitor_is_restarted(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    standby = wait_for_replication(cluster)[1]
    patroni_pid = standby.describe()["pid"]
    [monitor] = standby.find_processes("ledger-member .* start$")

    monitor.kill()

    wait_until(lambda: standby.describe()["pid"] != patroni_pid, "the member to restart")
    wait_for_replication(cluster)
