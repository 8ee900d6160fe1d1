"""Tests the replacement of two ledger hosts at once, and where etcd's leader runs."""

import re

from harness.known_issues import check_known_issue, mark_known_issue
from harness.program import TIMEOUT_SECONDS, wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members, run_etcdctl,
                                       wait_for_replication)


def commit_key(member):
    """etcd stores a commit index only with the next entry, and a rebuild discards later entries."""
    for key in ("/key", "/next"):
        assert run_etcdctl(member.get_etcd_member(), "set", key, "kept")


def wait_for_etcd(member, timeout=TIMEOUT_SECONDS):
    wait_until(lambda: run_etcdctl(member.get_etcd_member(), "get", "--quorum", "/key") == "kept\n",
               f"the etcd of {member.name} to join", timeout)


def replace_host(member, etcd):
    for service in (etcd, member):
        service.replace_disk()
        service.start()


def replace_etcd_disks(etcd_members, disks):
    kill_members(*etcd_members)
    for etcd, disk in zip(etcd_members, disks):
        etcd.replace_disk(disk)
        etcd.start()


def test_the_last_of_three_hosts_rebuilds_etcd_and_leads_once_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    intact, *lost = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    commit_key(intact)
    first, second = [(member, member.get_etcd_member()) for member in lost]
    kill_members(*first, *second)

    replace_host(*first)
    intact.wait_for_state("restarted")
    assert "rebuilding" not in intact.get_etcd_member().read_log()  # The second may be intact.
    replace_host(*second)

    for member in lost:
        wait_for_etcd(member)
    result = intact.accept_data_loss()
    assert result.returncode == 0, result.stderr
    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_etcd_is_rebuilt_after_two_members_lost_only_its_data(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    intact, *others = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    commit_key(intact)

    replace_etcd_disks([member.get_etcd_member() for member in others], [None, None])

    for member in (*others, intact):
        wait_for_etcd(member)
    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


@mark_known_issue("a member cannot tell whether the cluster that removed it is the current one")
def test_two_original_disks_return_after_etcd_was_rebuilt(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    intact, *others = wait_for_replication(cluster)
    commit_key(intact)
    etcd_members = [member.get_etcd_member() for member in others]
    original_disks = [etcd.copy_disk() for etcd in etcd_members]

    replace_etcd_disks(etcd_members, [None, None])
    for member in (*others, intact):
        wait_for_etcd(member)

    replace_etcd_disks(etcd_members, original_disks)
    # They could briefly form a quorum by themselves.
    wait_until(lambda: all("permanently removed" in etcd.read_log() for etcd in etcd_members),
               "their rejection")

    with check_known_issue():
        for member in (*others, intact):
            wait_for_etcd(member, 40)
    wait_for_replication(cluster)


def test_two_of_five_hosts_are_replaced_one_after_the_other(start_cluster):
    cluster = start_cluster(ledger_replicas=5)
    primary, *standbys = wait_for_replication(cluster)
    assert run_etcdctl(primary.get_etcd_member(), "set", "/key", "kept")
    first, second, third = [(member, member.get_etcd_member()) for member in standbys[:3]]
    kill_members(*first, *second)

    for member, etcd in (first, second):
        replace_host(member, etcd)
        wait_for_etcd(member)

    wait_for_replication(cluster)
    kill_members(*third)
    wait_for_etcd(primary)
    check_ledger(cluster.make_client(), complete_requests(cluster))


def test_the_leadership_of_etcd_returns_to_the_host_of_the_primary(start_cluster):
    primary, standby, _ = wait_for_replication(start_cluster(ledger_replicas=3))
    etcd = primary.get_etcd_member()

    def list_leaders():
        return re.findall(r"name=(\S+) .*isLeader=true",
                          run_etcdctl(standby.get_etcd_member(), "member", "list"))

    kill_members(etcd)
    wait_until(lambda: list_leaders() not in ([], [primary.name]), "another leader of etcd")
    etcd.start()

    wait_until(lambda: list_leaders() == [standby.fetch_status()["primary"]], "the transfer")
