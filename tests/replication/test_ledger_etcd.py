"""Tests the loss of an etcd member's disk, and the upgrade of the settings that etcd stores."""

import contextlib
import http.client
import json
import re
import shutil
import ssl
import subprocess

import pytest

from harness.program import run_moeserve, wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members, run_etcdctl,
                                       wait_for_replication)

CONFIG_KEY = "/service/moeserve/config"
SETTINGS_OF_0_4_0 = {
    "ttl": 12, "loop_wait": 1, "retry_timeout": 5, "synchronous_mode": True,
    "synchronous_mode_strict": True, "check_timeline": True,
    "postgresql": {"use_pg_rewind": True, "remove_data_directory_on_rewind_failure": True,
                   "remove_data_directory_on_diverged_timelines": True,
                   "parameters": {"max_connections": "400", "work_mem": "5MB"}}}


def wait_for_etcd(etcd):
    wait_until(lambda: run_etcdctl(etcd, "get", "--quorum", CONFIG_KEY), f"{etcd.name} to join")


def connect_to_etcd(etcd):
    directory = etcd.data_directory.parent
    context = ssl.create_default_context(cafile=directory / "etcd.crt")
    context.load_cert_chain(directory / "etcd.crt", directory / "etcd.key")
    connection = http.client.HTTPSConnection(etcd.describe()["address"], context=context)
    connection.connect()
    return contextlib.closing(connection)


def commit_entries(etcd, count):
    with connect_to_etcd(etcd) as connection:
        for _ in range(count):
            connection.request("PUT", "/v2/keys/committed?value=1")
            assert json.load(connection.getresponse())["action"] == "set"


def is_etcd_leader(etcd):
    with connect_to_etcd(etcd) as connection:
        connection.request("GET", "/v2/stats/self")
        return json.load(connection.getresponse())["state"] == "StateLeader"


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


@pytest.mark.parametrize("uncommitted_count, committed_count", [(500, 0), (0, 200)])
def test_an_intact_etcd_rejoins_after_an_old_disk_has_voted_twice(start_cluster, uncommitted_count,
                                                                  committed_count):
    """If the second leader of the term has more uncommitted entries than the first one committed,
    the intact member serves no client. Otherwise it serves values that the others lack."""
    cluster = start_cluster(ledger_replicas=3)
    members = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    damaged, intact, leader = sorted((member.get_etcd_member() for member in members),
                                     key=is_etcd_leader)
    assert run_etcdctl(leader, "set", "/key", "retained")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_to_etcd(leader))
                       for _ in range(uncommitted_count)]
        with leader.freeze():  # It would step down after 0.5 s without followers.
            kill_members(damaged, intact)
            for connection in connections:
                connection.request("PUT", "/v2/keys/uncommitted?value=1")
        wait_until(lambda: "stepped down" in leader.read_log(), "the leader to step down")
    kill_members(leader)
    old_copy = cluster.directory / "etcd-copy"
    subprocess.run(["cp", "--archive", damaged.data_directory, old_copy], check=True)
    damaged.start()
    intact.start()
    wait_until(lambda: run_etcdctl(intact, "set", "/key", "lost"), "a commit in the next term")
    commit_entries(intact, committed_count)
    kill_members(damaged, intact)
    damaged.replace_disk(old_copy)
    damaged.start()
    leader.start()
    wait_for_etcd(leader)
    commit_entries(leader, 2 * committed_count)

    intact.start()

    wait_until(lambda: run_etcdctl(intact, "get", "--quorum", "/key") == "retained\n",
               f"{intact.name} to agree with the other members")
    wait_for_status_row(cluster, intact.name.replace("etcd", "postgres") + r" +\w+ +reachable")
    assert all("as a new member" not in etcd.read_log() for etcd in (damaged, leader))
    kill_members(leader)
    wait_for_etcd(intact)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_running_etcd_that_fails_quorum_reads_is_reported(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    _, *standbys = wait_for_replication(cluster)

    kill_members(*(standby.get_etcd_member() for standby in standbys))

    controller = cluster.get_processes("controller")[0]
    wait_until(lambda: re.search(r"^moeserve_controller_ledger_unreachable_etcd_members\S* 3$",
                                 cluster.fetch_metrics(controller), re.MULTILINE), "the metric")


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

    for member in members:
        member.start()

    primary = wait_for_replication(cluster)[0]
    assert json.loads(run_etcdctl(etcd, "get", CONFIG_KEY))["ttl"] == 20
    assert primary.run_sql("SELECT DISTINCT sync_state FROM pg_stat_replication",
                           "SHOW work_mem").split() == ["quorum", "5MB"]
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
