"""--unverified-keys waives WAL that is missing or damaged, and no failure of the restoring host."""

import contextlib

import pytest

from harness.backups import DATA_DIRECTORY, STATE_DIRECTORY, run_backed_up_ledger
from harness.namespaces import can_create_hosts

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


@contextlib.contextmanager
def replace_pgbackrest(host, pattern, command):
    """Runs the shell `command` first wherever the arguments match the shell `pattern`."""
    host.run("sh", "-ec", """
        cp /usr/bin/pgbackrest "$1/original"
        printf '#!/bin/sh\\ncase "$*" in %s) %s;; esac\\nexec %s "$@"\\n' "$2" "$3" "$1/original" \\
          > "$1/wrapper"
        chmod 755 "$1/wrapper"
        mount --bind "$1/wrapper" /usr/bin/pgbackrest""", "sh", STATE_DIRECTORY, pattern, command)
    yield
    host.run("umount", "--lazy", "/usr/bin/pgbackrest")
    host.run("rm", f"{STATE_DIRECTORY}/original", f"{STATE_DIRECTORY}/wrapper")


def test_only_damage_to_the_archive_is_waived():
    with run_backed_up_ledger() as ledger:
        host, [repository] = ledger.hosts[0], ledger.repositories
        bills = ledger.complete_requests(1)
        flags = [f"--time={ledger.mark_time()}", "--unverified-keys=keep"]
        ledger.write_wal_segments(1)
        bills |= ledger.complete_requests(1)
        later_segment = ledger.write_wal_segments(1)
        damaged_segment = ledger.write_wal_segments(1)
        ledger.archive_wal()
        ledger.stop_for_restore()
        [damaged_file] = repository.glob(f"archive/*/*/*/{damaged_segment}-*")
        damaged_file.write_bytes(damaged_file.read_bytes()[:-20])

        for pattern, command in [
                ("*pg_wal*", "exit 42"),  # As for a full disk.
                # As if one of two repositories fails for a moment.
                ("*", 'case "$*" in *--repo=*) exit 103;; *) exit 1;; esac'),
                ("*pg_wal*", 'kill -KILL "$(head -1 postmaster.pid)"; exit 1')]:
            with replace_pgbackrest(host, f"*archive-get*{later_segment}{pattern}", command):
                result = ledger.run_restore(*flags, check=False)
            assert result.returncode == 1, result.stderr
            assert "PostgreSQL failed during the replay" in result.stderr.splitlines()[-1]
            assert host.run("test", "-e", DATA_DIRECTORY, check=False).returncode == 1
        with replace_pgbackrest(host, "*--set=*", "exit 64"):
            assert "no base backup" in ledger.run_restore(*flags, check=False).stderr
        assert "Pass --unverified-keys" in ledger.run_restore(flags[0], check=False).stderr
        ledger.run_restore(*flags)
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills


def test_a_base_backup_without_its_wal_hides_no_earlier_commit():
    with run_backed_up_ledger() as ledger:
        host, [repository] = ledger.hosts[0], ledger.repositories
        flags = [f"--time={ledger.mark_time()}", "--unverified-keys=keep"]
        bills = ledger.complete_requests(1)
        ledger.write_wal_segments(1)
        ledger.take_backup()
        backup = ledger.list_backups()[-1]
        ledger.archive_wal()
        ledger.stop_for_restore()
        [path] = repository.glob(f"archive/*/*/*/{backup['archive']['stop']}-*")
        path.unlink()

        with replace_pgbackrest(host, f"*--set={backup['label']}*", "exit 64"):
            result = ledger.run_restore(*flags, check=False)
        assert result.returncode == 1 and f"failed to restore {backup['label']}" in result.stderr
        assert "WAL of the latest base backup" in ledger.run_restore(*flags).stderr
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills
