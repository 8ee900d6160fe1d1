"""Open bugs of continuous backups. Only pytest.fail() counts as the expected failure."""

import os

import pytest

from harness.backups import run_backed_up_ledger
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = [pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces"),
              pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)]


def require_before_failed_pushes(ledger, condition, description):
    """Fails unless `condition` holds before two more pushes have failed."""
    primary = ledger.wait_for_primary()

    def count_failures():
        return int(ledger.run_sql(primary, "SELECT failed_count FROM pg_stat_archiver"))

    max_failure_count = count_failures() + 2
    ledger.write_wal_segments(1)  # Wakes the archiver.
    wait_until(lambda: condition() or count_failures() >= max_failure_count, description)
    if not condition():
        pytest.fail(f"expected {description}")


def test_second_repository_receives_wal_while_the_first_fails():
    with run_backed_up_ledger(repository_count=2) as ledger:
        failed_repository, healthy_repository = ledger.repositories
        failed_repository.chmod(0o000)
        segment = ledger.write_wal_segments(2)

        require_before_failed_pushes(
            ledger, lambda: any(healthy_repository.rglob(f"{segment}-*")), f"{segment} in repo2")


def test_asynchronous_archiving_discards_wal_while_the_repository_hangs():
    options = ['archive-async = "y"', 'archive-push-queue-max = "128MiB"', "archive-timeout = 20"]
    with run_backed_up_ledger(options=options) as ledger:
        primary = ledger.wait_for_primary()
        ledger.archive_wal()
        [info_file] = ledger.repositories[0].glob("archive/*/archive.info")
        info_file.unlink()
        os.mkfifo(info_file)  # Opening it blocks.
        ledger.write_wal_segments(1)
        wait_until(lambda: ledger.fetch_metric("archive_delay_seconds") >= 10, "the first push")
        segment = ledger.write_wal_segments(1)
        ledger.write_wal_segments(10)

        require_before_failed_pushes(
            ledger, lambda: segment <= ledger.run_sql(
                primary, "SELECT last_archived_wal FROM pg_stat_archiver"),
            f"the removal of {segment} from the queue")
