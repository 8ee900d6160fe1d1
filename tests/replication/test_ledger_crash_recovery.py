"""Tests the failover from a crashed or frozen PostgreSQL, whose lease does not expire."""

import os
import re
import subprocess

import psutil

from harness.load import freeze_processes
from harness.program import TIMEOUT_SECONDS, wait_until
from harness.replicated_ledger import (LEADER_KEY, LEASE_SECONDS, kill_members, run_etcdctl,
                                       wait_for_replication)


def extend_lease(member):
    """Keeps the leader key from expiring on a busy machine, so only its release lets a standby
    lead."""
    def fetch_lease_seconds():
        output = run_etcdctl(member.get_etcd_member(), "--output=extended", "get", LEADER_KEY)
        return int(match[1]) if (match := re.search(r"TTL: (\d+)", output)) else 0

    command = ["patronictl", "-c", member.data_directory.parent / "patroni.yml", "edit-config",
               "--force", "--quiet", "--set", f"ttl={TIMEOUT_SECONDS}"]
    wait_until(lambda: subprocess.run(command).returncode == 0, "the new ttl")
    wait_until(lambda: fetch_lease_seconds() > TIMEOUT_SECONDS / 2, "a renewal with the new ttl")


def crash_server(member):
    """Patroni releases the key if its start fails, as it does while an old process remains."""
    postmaster = psutil.Process(
        int((member.data_directory / "postmaster.pid").read_text().split()[0]))
    with freeze_processes([member.describe()["pid"]]):
        postmaster.kill()
        wait_until(lambda: not postmaster.is_running() and not member.find_processes("^postgres: "),
                   "the server's processes to exit")


def test_a_standby_leads_during_the_crash_recovery_of_the_primary(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    extend_lease(wait_for_replication(cluster)[0])
    primary, standby, _ = wait_for_replication(cluster)
    os.mkfifo(primary.data_directory / "backup_label")  # The recovery blocks when it opens this.

    try:
        crash_server(primary)
        wait_until(lambda: standby.fetch_status()["primary"] not in ("", primary.name),
                   "a successor", timeout=LEASE_SECONDS)
    finally:
        kill_members(primary)


def test_a_standby_takes_over_from_a_frozen_primary(start_cluster):
    """Its kernel accepts connections, so the WAL receivers hang while they reconnect."""
    cluster = start_cluster(ledger_replicas=3)
    extend_lease(wait_for_replication(cluster)[0])
    primary, standby, _ = wait_for_replication(cluster)

    with primary.freeze():
        wait_until(lambda: standby.fetch_status()["primary"] not in ("", primary.name),
                   "a successor", timeout=LEASE_SECONDS)
