"""A repository that hangs costs bounded disk space, and base backups need no standby."""

import os

import pytest

from harness.backups import DATA_DIRECTORY, LEDGER_UNIT, run_backed_up_ledger
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

MAX_QUEUED_SEGMENT_COUNT = 4


def count_queued_segments(host):
    return host.run("ls", f"{DATA_DIRECTORY}/pg_wal/archive_status").stdout.count(".ready")


def test_hung_repository_causes_a_reported_gap_and_a_base_backup():
    options = [f'archive-push-queue-max = "{16 * MAX_QUEUED_SEGMENT_COUNT}MiB"',
               "archive-timeout = 20"]
    with run_backed_up_ledger(options=options) as ledger:
        wait_until(lambda: 0 < ledger.fetch_metric("backup_age_seconds") < 3600, "the backup's age")
        assert ledger.fetch_metric("archive_gap") == 0
        primary = ledger.wait_for_primary()
        ledger.archive_wal()
        [info_file] = ledger.repositories[0].glob("archive/*/archive.info")
        saved_file = info_file.rename(info_file.with_suffix(".saved"))
        os.mkfifo(info_file)  # Opening it blocks.
        ledger.write_wal_segments(1)
        wait_until(lambda: ledger.fetch_metric("archive_delay_seconds") >= 2, "the first push")

        bills = ledger.complete_requests(2)
        ledger.write_wal_segments(3 * MAX_QUEUED_SEGMENT_COUNT)
        for host in [primary, *ledger.hosts]:
            wait_until(lambda: count_queued_segments(host) <= MAX_QUEUED_SEGMENT_COUNT + 1,
                       f"{host.name} to discard WAL")
        saved_file.replace(info_file)

        wait_until(lambda: ledger.fetch_metric("archive_gap") == 1, "the gap's metric")
        ledger.wait_for_backups(2)
        ledger.restore()
        assert ledger.fetch_bills() == bills


def test_a_primary_without_a_standby_takes_the_base_backup():
    with run_backed_up_ledger() as ledger:
        bills = ledger.complete_requests(2)
        primary = ledger.wait_for_primary()
        standbys = [host for host in ledger.hosts if host is not primary]
        for host in standbys:
            host.stop_unit("moeserve-backup.service")
            host.stop_unit(LEDGER_UNIT)
        [repository] = ledger.repositories
        for name in ("archive", "backup"):
            (repository / name).rename(repository / f"lost-{name}")

        ledger.wait_for_backups(1)

        for host in standbys:
            host.start_unit(LEDGER_UNIT)
            host.start_unit("moeserve-backup.service")
        ledger.wait_for_primary()
        ledger.restore()
        assert ledger.fetch_bills() == bills
