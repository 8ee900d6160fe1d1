"""Tests the loss of an etcd member's disk, and the upgrade of the settings that etcd stores."""

import json
import re
import shutil
import subprocess

import pytest

from harness.program import run_moeserve, wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members,
                                       wait_for_replication)

CONFIG_KEY = "/service/moeserve/config"
SETTINGS_OF_0_4_0 = {
    "ttl": 12, "loop_wait": 1, "retry_timeout": 5, "synchronous_mode": True,
    "synchronous_mode_strict": True, "check_timeline": True,
    "postgresql": {"use_pg_rewind": True, "remove_data_directory_on_rewind_failure": True,
                   "remove_data_directory_on_diverged_timelines": True,
                   "parameters": {"max_connections": "400", "work_mem": "5MB"}}}


def run_etcdctl(etcd, *arguments):
    directory = etcd.data_directory.parent
    return subprocess.run(
        ["/usr/bin/etcdctl", "--no-sync", f"--endpoints=https://{etcd.describe()['address']}",
         f"--ca-file={directory}/etcd.crt", f"--cert-file={directory}/etcd.crt",
         f"--key-file={directory}/etcd.key", *arguments],
        env={"ETCDCTL_API": "2"}, capture_output=True, text=True).stdout


def wait_for_etcd(etcd):
    wait_until(lambda: run_etcdctl(etcd, "get", "--quorum", CONFIG_KEY), f"{etcd.name} to join")


def wait_for_status_row(cluster, pattern):
    wait_until(lambda: re.search(pattern, run_moeserve(
        "status", "--cluster", cluster.description_file, check=False).stdout), pattern)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_machine_that_lost_both_disks_rejoins_and_survives_the_next_loss(start_cluster, disk):
    cluster = start_cluster(ledger_replicas=3)
    primary = wait_for_replication(cluster)[0]
    etcd = primary.get_etcd_member()
    copies = {member: member.copy_disk() if disk == "old" else None for member in (etcd, primary)}
    streams = complete_requests(cluster)
    assert run_etcdctl(etcd, "set", "/newer-than-the-copy", "1")
    wait_for_status_row(cluster, f"{primary.name} +primary +reachable")
    kill_members(etcd, primary)
    wait_for_status_row(cluster, f"{primary.name} +unreachable +unreachable")
    for member, old_copy in copies.items():
        member.replace_disk(old_copy)
        member.start()
    wait_for_etcd(etcd)

    next_primary = wait_for_replication(cluster)[0]
    kill_members(next_primary, next_primary.get_etcd_member())

    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_up_starts_with_one_empty_etcd_member(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    etcd = wait_for_replication(cluster)[0].get_etcd_member()
    streams = complete_requests(cluster)
    cluster.stop()
    shutil.rmtree(etcd.data_directory.parent)

    cluster.start()

    wait_for_etcd(etcd)
    check_ledger(cluster.make_client(), streams)


def test_a_restart_upgrades_the_settings_of_0_4_0(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    members = wait_for_replication(cluster)
    etcd = members[0].get_etcd_member()
    streams = complete_requests(cluster)
    kill_members(*members)
    assert run_etcdctl(etcd, "set", CONFIG_KEY, json.dumps(SETTINGS_OF_0_4_0))

    members[1].start()
    wait_until(lambda: "it leads with synchronous_mode" in members[1].read_log(), "the refusal")
    assert json.loads(run_etcdctl(etcd, "get", CONFIG_KEY)) == SETTINGS_OF_0_4_0
    members[0].start()
    members[2].start()

    primary = wait_for_replication(cluster)[0]
    assert json.loads(run_etcdctl(etcd, "get", CONFIG_KEY))["ttl"] == 20
    assert primary.run_sql("SELECT DISTINCT sync_state FROM pg_stat_replication",
                           "SHOW work_mem").split() == ["quorum", "5MB"]
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
