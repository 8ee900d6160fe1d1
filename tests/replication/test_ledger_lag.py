"""Tests standbys that lag, and former primaries with WAL that no standby received."""

import re
import signal

from harness.client import Client
from harness.load import kill_processes
from harness.program import wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members,
                                       wait_for_replication)


def test_a_primary_with_much_unreplicated_wal_blocks_no_election(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    kill_processes(map(int, primary.run_sql("SELECT pid FROM pg_stat_replication").split()),
                   signal.SIGSTOP)
    primary.write_wal_segments(4)
    patroni = Client(primary.describe()["patroni_url"], None)
    wait_until(lambda: sum(member.get("lag", 0) > 32 << 20
                           for member in patroni.get_json("/cluster")["members"]) == 2,
               "etcd to record the lag")

    kill_members(primary)
    streams += complete_requests(cluster)
    # After a full restart, the former primary has the highest LSN, but on an earlier timeline.
    kill_members(*standbys)
    for member in (primary, *standbys):
        member.start()

    assert wait_for_replication(cluster)[0].name != primary.name
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_standby_behind_the_retained_wal_is_cloned_and_counted(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, other_standby = wait_for_replication(cluster)
    primary.run_sql("ALTER SYSTEM SET max_slot_wal_keep_size = '32MB'",
                    "ALTER SYSTEM SET wal_keep_size = 0", "SELECT pg_reload_conf()")

    with standby.freeze():
        wait_until(lambda: primary.run_sql("SELECT count(*) FROM pg_stat_replication") == "1",
                   "the frozen standby to be disconnected")
        primary.write_wal_segments(6)
        streams = complete_requests(cluster)
        primary.run_sql("CHECKPOINT")

    controller = cluster.get_processes("controller")[0]
    wait_until(lambda: re.search(r"^moeserve_controller_ledger_clones_total\S* 1$",
                                 cluster.fetch_metrics(controller), re.MULTILINE), "the clone")
    wait_for_replication(cluster)
    kill_members(other_standby)  # Commits now need the clone.
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
