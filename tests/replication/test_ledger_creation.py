"""Tests when a replicated ledger is created, and that its creation may be interrupted."""

import subprocess

import pytest

from harness.cluster import Cluster
from harness.program import TIMEOUT_SECONDS, wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members, run_etcdctl,
                                       wait_for_replication)


@pytest.mark.parametrize("pattern", ["postgres-*/data*/PG_VERSION",
                                     "postgres-*/data/postmaster.pid"])
def test_an_interrupted_first_start_can_be_repeated(temporary_directory, pattern):
    cluster = Cluster(temporary_directory, ledger_replicas=3)
    with subprocess.Popen(cluster.command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: any(cluster.data_directory.glob(pattern)), pattern)
        finally:
            process.kill()
        process.wait(TIMEOUT_SECONDS)

    try:
        check_ledger(cluster.start().make_client(), complete_requests(cluster))
    finally:
        cluster.stop()


def test_two_empty_hosts_create_no_ledger(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    *emptied, intact = sorted(wait_for_replication(cluster), key=lambda member: member.name)
    streams = complete_requests(cluster)
    check_ledger(cluster.make_client(), streams)
    last_lsn = wait_for_replication(cluster)[0].run_sql("SELECT pg_current_wal_lsn()")
    wait_until(lambda: intact.run_sql("SELECT NOT pg_is_in_recovery() OR "
                                      f"pg_last_wal_replay_lsn() >= '{last_lsn}'") == "t", "WAL")
    intact_etcd = intact.get_etcd_member()
    emptied += [member.get_etcd_member() for member in emptied]
    kill_members(intact, intact_etcd, *emptied)
    attempt_count = emptied[0].read_log().count("without leader")

    for member in emptied:
        member.replace_disk()
        member.start()

    wait_until(lambda: emptied[0].read_log().count("without leader") > attempt_count + 5
               or emptied[0].fetch_status()["primary"], "several cycles of Patroni")
    assert f"{intact.name} is unreachable" in emptied[0].fetch_status()["reason"]
    intact_etcd.start()
    intact.start()
    wait_until(lambda: run_etcdctl(intact_etcd, "get", "--quorum", "/service/moeserve/leader")
               and "election: wait" in intact.read_log(), "the candidacy of the intact member")
    result = intact.accept_data_loss()
    assert result.returncode == 0, result.stderr
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
