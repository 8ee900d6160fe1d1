"""The archive has no gap and no conflict across changes of the primary."""

import pytest

from harness.backups import (AS_POSTGRES, DATA_DIRECTORY, LEDGER_UNIT, MEMBER, PGBACKREST,
                             run_backed_up_ledger)
from harness.known_issues import check_known_issue, mark_known_issue
from harness.namespaces import can_create_hosts
from harness.program import wait_until
from harness.replicated_ledger import fetch_ledger_status

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


def test_successors_archive_what_a_primary_has_left():
    with run_backed_up_ledger() as ledger:
        [repository] = ledger.repositories
        repository.chmod(0o000)
        bills = ledger.complete_requests(2)
        ledger.write_wal_segments(12)  # More than wal_keep_size.
        for host in [ledger.wait_for_primary(), *ledger.hosts]:
            ledger.run_sql(host, "CHECKPOINT")
        wait_until(lambda: ledger.fetch_metric("archive_delay_seconds") >= 3, "the delay's metric")
        ledger.switch_over()
        bills |= ledger.complete_requests(2)
        ledger.write_wal_segments(2)
        ledger.restart_primary_after_crash()
        bills |= ledger.complete_requests(2)
        target_time = ledger.mark_time()  # No later base backup can hide a gap.
        repository.chmod(0o777)
        ledger.archive_wal()
        for host in ledger.hosts:
            wait_until(lambda: ".ready" not in host.run(
                "ls", f"{DATA_DIRECTORY}/pg_wal/archive_status").stdout, "the release of the WAL")

        ledger.restore(f"--time={target_time}")

        assert ledger.fetch_bills() == bills


def test_a_cloned_successor_archives_the_backlog_from_before_its_clone():
    with run_backed_up_ledger() as ledger:
        [repository] = ledger.repositories
        repository.chmod(0o000)
        bills = ledger.complete_requests(2)
        ledger.write_wal_segments(2)
        ledger.switch_over()  # The backlog then has a history file too.
        ledger.write_wal_segments(1)
        ledger.switch_over(ledger.replace_standby())
        bills |= ledger.complete_requests(2)
        target_time = ledger.mark_time()  # No later base backup can hide a gap.
        repository.chmod(0o777)

        ledger.restore(f"--time={target_time}")

        assert ledger.fetch_bills() == bills
        assert any(repository.glob("archive/*/*/00000002.history"))


def test_accepted_loss_takes_an_unused_timeline():
    with run_backed_up_ledger() as ledger:
        bills = ledger.complete_requests(2)
        first = ledger.wait_for_primary()
        others = [host for host in ledger.hosts if host is not first]
        first.stop_unit(LEDGER_UNIT)
        wait_until(lambda: fetch_ledger_status(f"http://{others[0].address}:2377")["primary"]
                   not in ("", first.name), "a successor")
        ledger.complete_requests(2)
        others[0].run(*PGBACKREST, "check")
        for host in others:
            ledger.crash_member(host)
            host.run("rm", "-r", DATA_DIRECTORY)
        ledger.start_after_loss(first)
        bills |= ledger.complete_requests(2)

        ledger.restore()

        assert ledger.fetch_bills() == bills


@mark_known_issue("a clone could lead as soon as it streams, so it copies the backlog first")
def test_commits_do_not_wait_until_the_only_standby_has_cloned_the_backlog():
    with run_backed_up_ledger() as ledger:
        primary = ledger.wait_for_primary()
        clone, absent = [host for host in ledger.hosts if host is not primary]
        ledger.repositories[0].chmod(0o000)
        segment = ledger.write_wal_segments(8)
        for host in (absent, clone):
            host.stop_unit(LEDGER_UNIT)
        clone.run("rm", "-r", DATA_DIRECTORY)

        clone.start_unit(LEDGER_UNIT)
        ledger.run_sql(primary, "SELECT pg_logical_emit_message(true, '', '')")

        file_names = clone.run("ls", f"{DATA_DIRECTORY}/pg_wal").stdout.split()
        with check_known_issue():
            assert segment not in file_names


def test_check_archives_the_current_wal_while_a_ledger_host_is_down():
    with run_backed_up_ledger() as ledger:
        [repository] = ledger.repositories
        primary = ledger.wait_for_primary()
        absent, standby = [host for host in ledger.hosts if host is not primary]
        absent.destroy()

        for host in (primary, standby):
            segment = ledger.run_sql(
                primary, "SELECT pg_walfile_name(pg_logical_emit_message(true, '', ''))")
            host.run(*AS_POSTGRES, *MEMBER, "check-archive")
            assert any(repository.glob(f"archive/*/*/*/{segment}-*.zst"))

        repository.chmod(0o000)
        assert primary.run(*AS_POSTGRES, *MEMBER, "check-archive", check=False).returncode == 1
