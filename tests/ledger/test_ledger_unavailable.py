"""Tests the elections that are refused, their explanation, and `accept-data-loss`."""

import re

from harness.program import run_moeserve, wait_until
from harness.replicated_ledger import (BODY, check_ledger, complete_requests, kill_members,
                                       wait_for_replication)


def wait_for_explanation(cluster, *phrases):
    def is_explained():
        table = run_moeserve("status", "--cluster", cluster.description_file, check=False).stdout
        explanation = re.search("The ledger has no primary: .*", table)
        return explanation and all(phrase in explanation[0] for phrase in phrases)

    wait_until(is_explained, f"`moeserve status` to print {phrases}")
    metrics = cluster.fetch_metrics(cluster.get_processes("controller")[0])
    assert re.search(r"^moeserve_controller_ledger_primary_missing\S* 1$", metrics, re.MULTILINE)
    assert cluster.make_client().complete(BODY).status == 503


def test_an_old_standby_leads_without_the_primary_only_if_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, lagging = wait_for_replication(cluster)
    assert "there is no loss to accept" in standby.accept_data_loss().stderr
    kept_streams = complete_requests(cluster)
    old_copy = standby.copy_disk()
    kill_members(lagging)
    complete_requests(cluster)
    kill_members(primary, standby)
    standby.replace_disk(old_copy)
    standby.start()
    lagging.start()
    wait_for_explanation(cluster, f"{primary.name} is unreachable", "with an old disk")

    result = standby.accept_data_loss()

    assert result.returncode == 0, result.stderr
    kept_streams += complete_requests(cluster)
    primary.start()
    successor = wait_for_replication(cluster)[0]
    assert successor.name != primary.name
    check_ledger(cluster.make_client(), kept_streams)
    wait_until(lambda: successor.run_sql("SELECT count(*) FROM restores") == "1", "the record")
    assert kept_streams[-1].request_id in successor.run_sql("SELECT id FROM retained_bills")


def has_superseded_copy(member, text):
    return any(text.encode() in path.read_bytes()
               for path in member.data_directory.parent.glob("data.superseded-*/pg_wal/0*"))


def test_a_member_with_a_superseded_timeline_never_leads_and_keeps_its_data(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    members = wait_for_replication(cluster)
    kept_streams = complete_requests(cluster)
    old_copies = {member.name: member.copy_disk() for member in members}
    kill_members(members[0])
    members[0].start()
    missing, *others = wait_for_replication(cluster)
    missing.write_wal_segments(4)  # It has the highest LSN of the two timelines with number 2.
    missing.run_sql("CREATE TABLE only_on_missing_member ()")
    kill_members(missing, *others)
    for member in others:
        member.replace_disk(old_copies[member.name])
        member.start()
    assert others[0].accept_data_loss().returncode == 0
    kept_streams += complete_requests(cluster)
    kill_members(*others)

    missing.start()
    missing.wait_for_state("restarted", "empty")
    for member in others:
        member.start()

    assert wait_for_replication(cluster)[0].name != missing.name
    check_ledger(cluster.make_client(), kept_streams + complete_requests(cluster))
    assert has_superseded_copy(missing, "only_on_missing_member")
    assert not any(has_superseded_copy(member, "") for member in others)


def test_a_member_that_was_frozen_during_an_accepted_loss_keeps_its_data(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    missing, *others = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    check_ledger(cluster.make_client(), streams)
    kill_members(*others)
    missing.run_sql("CREATE TABLE only_on_missing_member ()")

    with missing.freeze():
        for member in others:
            member.start()
        assert others[0].accept_data_loss().returncode == 0

    assert wait_for_replication(cluster)[0].name != missing.name
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
    assert has_superseded_copy(missing, "only_on_missing_member")


def test_the_last_disk_leads_only_if_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    kill_members(primary, *standbys)
    for standby in standbys:
        standby.replace_disk()
    for member in (primary, *standbys):
        member.start()
    wait_until(lambda: all("server is in hot standby mode" in standby.read_log()
                           for standby in standbys), "refusals to clone the candidate")
    wait_for_explanation(cluster, *(f"{standby.name} is empty" for standby in standbys))

    result = standbys[0].accept_data_loss()

    assert result.returncode == 0, result.stderr
    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
