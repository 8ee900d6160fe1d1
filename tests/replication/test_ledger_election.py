"""Tests elections after several members restart, with at most one old or empty disk."""

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.program import wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members,
                                       wait_for_replication)


def start_without_primary(*members):
    """Starts the members in order, and waits until one of them is refused for lack of evidence."""
    for member in members:
        member.start()
        member.wait_for_state("restarted", "empty")
    wait_until(lambda: any(text in members[0].fetch_status()["reason"]
                           for text in ("old disk", "is empty")), "a refused candidate")


@pytest.mark.parametrize("damaged_role, disk", [("standby", "old"), ("primary", "old"),
                                                ("standby", "empty")])
def test_the_only_intact_copy_is_awaited(start_cluster, damaged_role, disk):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, lagging = wait_for_replication(cluster)
    damaged, intact = (primary, standby) if damaged_role == "primary" else (standby, primary)
    old_copy = damaged.copy_disk() if disk == "old" else None
    kill_members(lagging)
    streams = complete_requests(cluster)
    kill_members(primary, standby)
    damaged.replace_disk(old_copy)

    start_without_primary(damaged, lagging)
    intact.start()

    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_standby_that_restarts_old_together_with_the_primary_loses_nothing(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, _ = wait_for_replication(cluster)
    old_copy = standby.copy_disk()
    streams = complete_requests(cluster)

    kill_members(primary, standby)
    standby.replace_disk(old_copy)
    standby.start()
    primary.start()

    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


@mark_known_issue("a restart may hide an old disk, and no witness records what a member held")
def test_the_primary_restarts_with_an_intact_disk_while_a_standby_is_away(start_cluster):
    primary, absent, _ = wait_for_replication(start_cluster(ledger_replicas=3))
    kill_members(absent, primary)

    primary.start()

    def fetch_decided_status():
        status = primary.fetch_status()
        return (status["primary"] or "old disk" in status["reason"]) and status

    status = wait_until(fetch_decided_status, "a promoted or refused candidate")
    with check_known_issue():
        assert status["primary"], status["reason"]
