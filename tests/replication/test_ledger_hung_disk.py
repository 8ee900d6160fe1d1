"""Tests the failover from a primary whose disk completes no write."""

import os

from harness.load import freeze_processes
from harness.program import wait_until
from harness.replicated_ledger import check_ledger, complete_requests, wait_for_replication


def test_a_primary_whose_disk_hangs_is_replaced(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary = wait_for_replication(cluster)[0]
    streams = complete_requests(cluster)
    postmaster_pid = int((primary.data_directory / "postmaster.pid").read_text().split()[0])
    fifo = primary.data_directory.parent / "fifo"
    os.mkfifo(fifo)
    fifo.chmod(0o666)

    # As on a frozen file system, the postmaster blocks, and so does the monitor's write.
    with freeze_processes([postmaster_pid]):
        fifo.rename(fifo.with_name("disk-probe"))

        wait_until(lambda: primary.fetch_status()["primary"] not in ("", primary.name),
                   "a failover")
        check_ledger(cluster.make_client(), streams + complete_requests(cluster))
