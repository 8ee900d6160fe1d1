"""Tests that the ledger survives single failures, a full restart and a full disk."""

import contextlib
import re
import subprocess

import pytest

from harness.cluster import Cluster
from harness.load import freeze_processes, kill_processes
from harness.program import wait_until
from harness.replicated_ledger import (Load, check_ledger, complete_requests, kill_members,
                                       wait_for_replication)


def restart_with_disk(member, old_copy=None):
    kill_members(member)
    member.replace_disk(old_copy)
    member.start()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_nothing_accepted_is_lost_with_the_primary_and_its_disk(start_cluster, disk):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        primary = wait_for_replication(cluster)[0]
        old_copy = primary.copy_disk() if disk == "old" else None
        load.wait_for_progress()

        restart_with_disk(primary, old_copy)
        load.wait_for_progress()

        # The first primary has to catch up, or no commit survives the second loss.
        next_primary = wait_for_replication(cluster)[0]
        assert next_primary.name != primary.name
        restart_with_disk(next_primary)
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_a_primary_with_an_old_disk_waits_for_slow_standbys(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        primary, *standbys = wait_for_replication(cluster)
        old_copy = primary.copy_disk()
        load.wait_for_progress()

        with freeze_processes([standby.describe()["pid"] for standby in standbys]):
            restart_with_disk(primary, old_copy)
            wait_until(lambda: "election: wait" in primary.read_log(), "the primary's candidacy")

        assert wait_for_replication(cluster)[0].name != primary.name
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_a_crashed_postmaster_and_a_switchover_lose_nothing(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        members = wait_for_replication(cluster)
        primary = members[0]

        def count_promotions():
            return sum(member.read_log().count("election: promote") for member in members)

        assert count_promotions() == 0
        kill_processes([int((primary.data_directory / "postmaster.pid").read_text().split()[0])])
        # A standby wins if it has the start of a record that the primary's recovery drops.
        wait_until(count_promotions, "an election")
        assert "election: reset" in primary.read_log()
        load.wait_for_progress()

        primary, standby, _ = wait_for_replication(cluster)
        subprocess.run(["patronictl", "-c", primary.data_directory.parent / "patroni.yml",
                        "switchover", "--force", "--candidate", standby.name], check=True)
        wait_until(lambda: standby.fetch_status()["primary"] == standby.name, "the switchover")
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_a_primary_that_wakes_after_a_failover_loses_nothing(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        primary = wait_for_replication(cluster)[0]
        load.wait_for_progress()
        with primary.freeze():
            load.wait_for_progress()
        load.wait_for_progress()

        assert wait_for_replication(cluster)[0].name != primary.name
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_replicated_ledger_restarts_under_a_private_parent(tmp_path):
    cluster = Cluster(tmp_path, ledger_replicas=3).start()
    try:
        with Load(cluster.make_client()) as load:
            load.wait_for_progress()
        cluster.process.kill()
        cluster.process.wait()
        load.check_ledger(cluster.start().make_client())
    finally:
        cluster.stop()


def test_a_full_disk_refuses_requests_and_loses_nothing(temporary_directory):
    disk = temporary_directory / "data/postgres"
    disk.mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m,mode=0700", "tmpfs",
                       disk]).returncode != 0:
        pytest.skip("needs permission to mount a tmpfs")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        cluster = Cluster(temporary_directory).start()
        stack.callback(cluster.stop)
        with Load(cluster.make_client()) as load:
            load.wait_for_progress()
            subprocess.run(["cp", "/dev/zero", disk / "filler"], capture_output=True)
            wait_until(lambda: cluster.make_client().request("GET", "/health").status == 503
                       and "No space left" in cluster.read_logs(), "the ledger to fail")
            (disk / "filler").unlink()
            load.wait_for_progress()
        load.check_ledger(cluster.make_client())


def test_the_documented_steps_lower_max_connections(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    members = wait_for_replication(cluster)
    command = ["patronictl", "-c", members[0].data_directory.parent / "patroni.yml"]

    subprocess.run([*command, "edit-config", "--force", "--quiet", "-p", "max_connections=150"],
                   check=True)
    for member in members:
        wait_until(lambda: "max_connections = '150'" in (
            member.data_directory / "postgresql.conf").read_text(), "the new setting")
    for member in members:
        subprocess.run([*command, "restart", "--force", "moeserve", member.name], check=True)
        wait_until(lambda: all(re.search(r"max_connections setting: +150\n", subprocess.getoutput(
            f"{other.data_directory.parent}/bin/pg_controldata {other.data_directory}"))
            for other in members), "the standbys to replay the change")

    assert [member.run_sql("SHOW max_connections") for member in members] == ["150"] * 3
    check_ledger(cluster.make_client(), complete_requests(cluster))
