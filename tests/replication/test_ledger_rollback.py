"""Tests that the loss of both copies of a commit stops the ledger instead of going unnoticed."""

import json
import re

from harness.load import kill_processes, wait_for_health, wait_for_status
from harness.program import wait_until
from harness.replicated_ledger import (BODY, check_ledger, complete_requests, kill_members,
                                       run_etcdctl, wait_for_replication)

# All members have reported, so nothing else prevents the promotion.
REFUSAL_PATTERN = r"commit: \S+ or \S+ or [^;]*; \S+ lacks WAL that was confirmed"
POSITION_KEY = "/service/moeserve/confirmed-"


def test_two_old_disks_lead_only_if_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, lagging = members = wait_for_replication(cluster)
    kept_streams = complete_requests(cluster)
    check_ledger(cluster.make_client(), kept_streams)
    kill_members(lagging)
    old_copies = {member: member.copy_disk() for member in (primary, standby)}
    complete_requests(cluster)
    lsn = int(primary.run_sql("SELECT pg_current_wal_flush_lsn() - '0/0'"))
    wait_until(lambda: json.loads(run_etcdctl(primary.get_etcd_member(), "get",
                                              POSITION_KEY) or "[0]")[-1] >= lsn,
               "the position in etcd")
    kill_members(primary, standby)

    for member, old_copy in old_copies.items():
        member.replace_disk(old_copy)
    for member in members:
        member.start()

    wait_until(lambda: any(re.search(REFUSAL_PATTERN, member.read_log()) for member in members),
               "the refusal")
    wait_until(lambda: "lacks WAL that was confirmed" in primary.fetch_status()["reason"],
               "the reason in the status")
    result = primary.accept_data_loss()
    assert result.returncode == 0, result.stderr
    # The next election must not depend on the discarded position.
    successor = wait_for_replication(cluster)[0]
    kill_members(successor)
    successor.start()
    check_ledger(cluster.make_client(), kept_streams + complete_requests(cluster))


def test_two_old_disks_are_noticed_before_the_position_reaches_etcd(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, lagging = members = wait_for_replication(cluster)
    etcd = primary.get_etcd_member()
    complete_requests(cluster)
    old_position = wait_until(lambda: run_etcdctl(etcd, "get", POSITION_KEY), "a position in etcd")
    kill_members(lagging)
    old_copies = {member: member.copy_disk() for member in (primary, standby)}
    complete_requests(cluster)
    kill_members(primary, standby)
    # As if the primary had died before its next write to etcd.
    wait_until(lambda: run_etcdctl(etcd, "set", POSITION_KEY, old_position.strip()), "the write")

    for member, old_copy in old_copies.items():
        member.replace_disk(old_copy)
    for member in members:
        member.start()

    wait_until(lambda: "has lost commits that it confirmed" in cluster.read_logs(), "the refusal")
    wait_for_replication(cluster)
    client = cluster.make_client()
    for response in [client.complete(BODY), client.request("GET", "/v1/usage")]:
        assert response.parse_json(503)["error"]["code"] == "ledger_unavailable"
    wait_until(lambda: client.request("GET", "/health").status == 503, "an unhealthy gateway")

    kill_processes(cluster.get_pids("gateway"))  # A restart accepts the loss.
    wait_for_health(client)
    wait_for_status(client, BODY, 200)
