"""Shows a known issue: Patroni keeps the lease while its crashed PostgreSQL recovers."""

import os
import signal

from harness.known_issues import mark_known_issue
from harness.program import wait_until
from harness.replicated_ledger import kill_members, wait_for_replication
from patroni_config import LEASE_SECONDS


@mark_known_issue("Patroni waits for primary_start_timeout, which is 300 s")
def test_a_standby_leads_during_the_crash_recovery_of_the_primary(start_cluster):
    primary, standby, _ = wait_for_replication(start_cluster(ledger_replicas=3))
    os.mkfifo(primary.data_directory / "backup_label")  # The recovery blocks when it opens this.

    os.kill(int((primary.data_directory / "postmaster.pid").read_text().split()[0]), signal.SIGKILL)

    try:
        wait_until(lambda: standby.fetch_status()["primary"] not in ("", primary.name),
                   "a successor", timeout=LEASE_SECONDS)
    finally:
        kill_members(primary)
