"""A repository that fails or hangs affects no other, and fills no disk."""

import os
import re
import shutil

import pytest

from harness.backups import DATA_DIRECTORY, PGBACKREST, run_backed_up_ledger, wait_for_segment
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


def test_second_repository_restores_what_followed_the_failure_of_the_first():
    with run_backed_up_ledger(repository_count=2) as ledger:
        failed_repository, healthy_repository = ledger.repositories
        failed_repository.chmod(0o000)
        ledger.write_wal_segments(2)
        ledger.switch_over()
        bills = ledger.complete_requests(2)
        target_time = ledger.mark_time()
        wait_for_segment(healthy_repository, ledger.write_wal_segments(1))

        ledger.stop_for_restore()
        ledger.hosts[0].run("rm", "-r", f"{DATA_DIRECTORY}.before-restore")
        ledger.run_restore(f"--time={target_time}", "--unverified-keys=keep")
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills
        wait_until(lambda: any(healthy_repository.glob("backup/*/*D/backup.manifest")),
                   "the backup that follows a restore")


def test_manual_backups_in_a_second_repository_do_not_expire():
    """0.6.0 took no backup there, and so had no default retention for it."""
    with run_backed_up_ledger(repository_count=2) as ledger:
        repository = ledger.repositories[1]

        def list_files():
            return {*repository.glob("backup/*/2*/backup.manifest"),
                    *repository.glob("archive/*/*/*/*.zst")}

        def run_pgbackrest(*arguments):
            wait_until(lambda: ledger.hosts[0].run(*PGBACKREST, "--repo=2", *arguments,
                                                   check=False).returncode == 0, "its lock")

        def trigger_scheduled_backup():
            def count_backups():
                return sum(len(re.findall("finished a backup .* in repo2", path.read_text()))
                           for path in ledger.deployment.directory.glob("*backup*.log"))

            segment = ledger.write_wal_segments(2)
            wait_for_segment(repository, ledger.write_wal_segments(1))
            ledger.archive_wal()
            backup_count = count_backups()
            next(repository.glob(f"archive/*/*/*/{segment}-*")).unlink()
            standby = ledger.find_standby()
            standby.stop_unit("moeserve-backup.service")  # It checks for a gap when it starts.
            standby.start_unit("moeserve-backup.service")
            wait_until(lambda: count_backups() > backup_count, "the backup that follows a gap")

        expected_files = set()
        for _ in range(2):
            run_pgbackrest("--type=full", "backup")
            expected_files |= list_files()

        trigger_scheduled_backup()

        assert expected_files <= list_files()
        for path in repository.glob("backup/*/*F"):
            run_pgbackrest(f"--set={path.name}", "--annotation=scheduled=y", "annotate")
        trigger_scheduled_backup()
        assert len(list(repository.glob("backup/*/*F"))) == 2


def test_a_repaired_repository_receives_its_backlog_asynchronously():
    with run_backed_up_ledger(repository_count=2, options=['archive-async = "y"']) as ledger:
        healthy_repository, failed_repository = ledger.repositories
        failed_repository.chmod(0o000)
        segments = [ledger.write_wal_segments(1) for _ in range(3)]
        wait_for_segment(healthy_repository, segments[-1])

        failed_repository.chmod(0o777)

        for segment in [*segments, ledger.write_wal_segments(1)]:
            wait_for_segment(failed_repository, segment)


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

        wait_until(lambda: segment <= ledger.run_sql(
            primary, "SELECT last_archived_wal FROM pg_stat_archiver"),
            f"the removal of {segment} from the queue")


def test_a_history_file_does_not_lift_the_limit_on_retained_wal():
    with run_backed_up_ledger(2, ['archive-push-queue-max = "128MiB"']) as ledger:
        failed_repository, healthy_repository = ledger.repositories
        failed_repository.chmod(0o000)
        ledger.switch_over()
        for _ in range(3):
            wait_for_segment(healthy_repository, ledger.write_wal_segments(4))

        for host in ledger.hosts:
            wait_until(lambda: host.run("ls", f"{DATA_DIRECTORY}/pg_wal/archive_status")
                       .stdout.count(".ready") <= 8, f"the limit on {host.name}")
        assert any(healthy_repository.glob("archive/*/*/00000002.history"))


def test_a_repository_that_was_emptied_during_a_backup_gets_backups_and_wal():
    with run_backed_up_ledger() as ledger:
        [repository] = ledger.repositories
        [manifest, *_] = repository.glob("backup/*/*F/backup.manifest")
        # A running backup writes only its own directory to the empty repository.
        shutil.rmtree(repository / "archive")
        for path in (*repository.glob("backup/*/backup.info*"),
                     *repository.glob("backup/*/*F/backup.manifest*")):
            path.unlink()

        wait_until(lambda: any(repository.glob("backup/*/*F/backup.manifest")), "a new backup",
                   timeout=150)

        wait_for_segment(repository, ledger.write_wal_segments(1))
        assert any(repository.glob(f"incomplete-backup-*/{manifest.parent.name}/pg_data"))


def test_a_new_repository_replaces_a_failed_one_and_no_restore_ignores_it():
    with run_backed_up_ledger(repository_count=2) as ledger:
        stale_repository, new_repository = ledger.repositories
        ledger.archive_wal()
        stale_repository.chmod(0o000)
        for path in new_repository.iterdir():
            shutil.rmtree(path)
        wait_until(lambda: any(new_repository.glob("backup/*/*F/backup.manifest")), "its backup")
        bills = ledger.complete_requests(2)
        wait_for_segment(new_repository, ledger.write_wal_segments(1))
        ledger.stop_for_restore()
        ledger.hosts[0].run("rm", "-r", f"{DATA_DIRECTORY}.before-restore")
        stale_repository.chmod(0o777)
        new_repository.chmod(0o000)

        result = ledger.run_restore(check=False)

        assert result.returncode == 1
        assert "because repo2 cannot be read" in result.stderr.splitlines()[-1]
        new_repository.chmod(0o777)
        ledger.run_restore()
        ledger.start_restored_ledger()
        assert ledger.fetch_bills() == bills


def test_a_restore_does_not_ignore_an_unmounted_repository():
    with run_backed_up_ledger(repository_count=2) as ledger:
        stale_repository, current_repository = ledger.repositories
        ledger.archive_wal()
        stale_repository.chmod(0o000)
        bills = ledger.complete_requests(1)
        wait_for_segment(current_repository, ledger.write_wal_segments(1))
        ledger.stop_for_restore()
        ledger.hosts[0].run("rm", "-r", f"{DATA_DIRECTORY}.before-restore")
        stale_repository.chmod(0o777)
        current_repository.rename(current_repository.with_name("unmounted"))
        current_repository.mkdir(0o755)

        result = ledger.run_restore(check=False)

        assert result.returncode == 1
        assert "because repo2 is empty or not mounted" in result.stderr.splitlines()[-1]
        current_repository.with_name("unmounted").replace(current_repository)
        ledger.run_restore()
        ledger.start_restored_ledger()
        assert ledger.fetch_bills() == bills
