"""Restores a base backup to a private directory, and replays the archived WAL on it."""

import contextlib
import dataclasses
import datetime
import re
import shlex
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg2  # type: ignore[import]

from backup_repository import Backup, build_backup_command
from branch_selection import BranchSelector
from member_config import MemberConfig
from restore_plan import Archive, Branch, list_get_arguments
from timeline_conflict import require_unambiguous_timeline
from wal_history import format_history_file_name, read_latest_history

MAX_RECORD_BYTES = 1 << 20  # The last record of the archive may end in an unarchived segment.
READY_MESSAGE = "database system is ready to accept connections"
MISSED_TARGET_MESSAGE = "recovery ended before configured recovery target was reached"
MISSING_BACKUP_WAL_PATTERN = "FATAL: +(WAL ends before|could not locate required checkpoint record)"
# The exit codes of pgBackRest for a file that is missing, unreadable or corrupt.
DAMAGED_WAL_EXIT_CODES = [1, 42]
DAMAGED_BACKUP_EXIT_CODES = [26, 29, 42, 55, 95]


class RestoreError(OSError):
    pass


class MissingBackupWalError(RestoreError):
    """The WAL that makes the restored base backup consistent is missing or damaged."""


@dataclasses.dataclass(frozen=True)
class Replay:
    is_complete: bool
    description: str  # Names the last time that was reached.
    cursor: Any  # Of the database moeserve, unless it was dropped. It autocommits.


@dataclasses.dataclass
class BaseBackups:
    candidates: list[Backup]
    # Those that pgBackRest failed to restore, although nothing shows that they are damaged.
    failed_backups: list[Backup] = dataclasses.field(default_factory=list)

    def restore_files(self, directory: Path) -> Backup:
        """Restores the first candidate that is readable, and removes those that it has tried.
        After an error, other repositories come first, since the backups of one share files."""
        while self.candidates:
            backup = self.candidates.pop(0)
            shutil.rmtree(directory, ignore_errors=True)
            exit_code = subprocess.call(build_backup_command(
                f"--pg1-path={directory}", f"--repo={backup.repository_key}",
                f"--set={backup.label}", "--type=none", "restore"))
            if exit_code == 0:
                return backup
            if exit_code not in DAMAGED_BACKUP_EXIT_CODES:
                self.failed_backups.append(backup)
            self.candidates.sort(key=lambda other: other.repository_key == backup.repository_key)
        raise RestoreError("no base backup for the target is readable")


def remove_recovery_targets(directory: Path) -> None:
    """Patroni leaves empty ones on a promoted member. PostgreSQL would count them as a second
    target, since it reads them after its command line."""
    for path in directory.glob("postgresql*.conf"):
        path.write_bytes(re.sub(rb"(?m)^recovery_target.*\n", b"", path.read_bytes()))


def prepare_replay(config: MemberConfig, archive: Archive, backups: BaseBackups,
                   target_time: datetime.datetime | None, directory: Path) -> tuple[Backup, Branch]:
    """Restores a base backup to `directory`. Returns it, and the branch to replay."""
    backup = backups.restore_files(directory)
    branches = archive.list_branches(backup.timeline)
    if not branches:
        raise MissingBackupWalError(f"no repository has the WAL of the backup {backup.label}")
    require_unambiguous_timeline(archive, directory)
    branch = branches[0]
    if target_time:
        branch = BranchSelector(archive, branches, target_time,
                                directory).select_target_branch(backup.timeline)
    if not backup.is_part_of(branch.history):
        backups.candidates = [other for other in backups.candidates
                              if other.is_part_of(branch.history)]
        backup = backups.restore_files(directory)
    if branch.history.timeline > 1:
        (directory / "pg_wal" / format_history_file_name(branch.history.timeline)).write_text(
            branch.history.content)
    remove_recovery_targets(directory)
    return backup, branch


def describe_last_time(log: str) -> str:
    """A recovery ends before the first commit after its target, so it needs such a commit."""
    match = re.search("last completed transaction was at log time (.*)", log)
    if not match:
        return "it reached no commit"
    time = datetime.datetime.fromisoformat(match[1]) - datetime.timedelta(microseconds=1)
    return f"the last time that it reached is {time.isoformat(timespec='microseconds')}"


def has_replayed_branch(log: str, directory: Path, branch: Branch) -> bool:
    """PostgreSQL takes a missing, unreadable or invalid segment for the end of the WAL, or reads
    that of an earlier timeline in its place."""
    end_lsn = read_latest_history(directory / "pg_wal").get_start_lsn()
    return (f'restored log file "{branch.last_segment}"' in log
            and end_lsn >= branch.end_lsn - MAX_RECORD_BYTES)


def has_passed_loss(directory: Path, branch: Branch) -> bool:
    """A commit after an accepted loss does not show that none was lost before the target."""
    return (branch.loss_lsn is not None
            and read_latest_history(directory / "pg_wal").get_start_lsn() >= branch.loss_lsn)


def build_restore_command(archive: Archive, directory: Path) -> str:
    """PostgreSQL takes any exit code below 126 for the end of the WAL. So a failure gets one only
    if each repository by itself, without a write to the disk, has the file missing or damaged."""
    command = shlex.join(build_backup_command(*list_get_arguments(directory), "%f"))
    keys = " ".join(map(str, archive.list_repository_keys()))
    exit_codes = "|".join(map(str, DAMAGED_WAL_EXIT_CODES))
    return (f"{command} %p && exit; for key in {keys}; do {command} /dev/null --repo=$key; "
            f"case $? in {exit_codes}) ;; *) exit 255;; esac; done; exit 1")


def build_server_command(config: MemberConfig, archive: Archive, branch: Branch,
                         target_time: datetime.datetime | None, directory: Path) -> list[str]:
    """The server archives nothing, and listens only on a socket beside `directory`."""
    parameters = {
        "listen_addresses": "", "port": config.postgres_port,
        "unix_socket_directories": directory.parent, "ssl": "off",
        "hba_file": directory / "pg_hba.conf", "ident_file": directory / "pg_ident.conf",
        "hot_standby": "off", "synchronous_standby_names": "",
        # Keeps the WAL that this server writes, so that the restored ledger can archive it.
        "archive_mode": "on", "archive_command": "",
        "logging_collector": "off", "log_destination": "stderr", "log_min_messages": "warning",
        "lc_messages": "C", "timezone": "UTC",
        "restore_command": build_restore_command(archive, directory),
        "recovery_target_timeline": branch.history.timeline}
    if target_time:  # PostgreSQL exits if the WAL ends before it.
        parameters |= {"recovery_target_time": target_time, "recovery_target_action": "promote"}
    return [str(config.postgres_directory / "postgres"), "-D", str(directory),
            *(f"--{name}={value}" for name, value in parameters.items())]


def copy_recovery_log(lines: Iterator[str]) -> str:
    """Copies `lines` to stderr until the server is ready or has exited, and returns them."""
    copied_lines = []
    for line in lines:
        sys.stderr.write(line)
        copied_lines.append(line)
        if READY_MESSAGE in line:
            break
    return "".join(copied_lines)


def open_ledger_cursor(config: MemberConfig, directory: Path, stack: contextlib.ExitStack) -> Any:
    """Returns None if the database was dropped."""
    def open_cursor(database: str) -> Any:
        connection = psycopg2.connect(host=directory.parent, dbname=database,
                                      port=config.postgres_port)
        stack.callback(connection.close)
        connection.autocommit = True
        return connection.cursor()

    cursor = open_cursor("postgres")
    # An interrupted DROP DATABASE leaves the limit -2.
    cursor.execute("SELECT FROM pg_database WHERE datname = 'moeserve' AND datconnlimit <> -2")
    return open_cursor("moeserve") if cursor.rowcount else None


@contextlib.contextmanager
def replay_wal(config: MemberConfig, archive: Archive, branch: Branch,
               target_time: datetime.datetime | None, directory: Path) -> Iterator[Replay]:
    """Replays up to `target_time`, or without one to the end of `branch`, and then yields while
    the server runs. The replay is incomplete only where the WAL is missing or damaged."""
    if branch.ends_before_target:
        target_time = None
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(subprocess.Popen(
            build_server_command(config, archive, branch, target_time, directory),
            stderr=subprocess.PIPE, text=True, errors="replace"))
        assert server.stderr
        log_copier = threading.Thread(target=sys.stderr.writelines, args=[server.stderr])
        try:
            log = copy_recovery_log(server.stderr)
            log_copier.start()
            stack.callback(log_copier.join)
            is_complete = READY_MESSAGE in log and (
                not has_passed_loss(directory, branch) if target_time
                else has_replayed_branch(log, directory, branch))
            target = target_time.isoformat() if target_time else f"the end of {branch.last_segment}"
            description = (f"the replay {'reached' if is_complete else 'ended before'} {target}; "
                           f"{describe_last_time(log)}")
            if READY_MESSAGE not in log:
                if re.search(MISSING_BACKUP_WAL_PATTERN, log):
                    raise MissingBackupWalError(description)
                raise RestoreError(description if MISSED_TARGET_MESSAGE in log else
                                   "PostgreSQL failed during the replay; nothing was restored. "
                                   "Correct the cause in its log above, such as a full disk")
            yield Replay(is_complete, description, open_ledger_cursor(config, directory, stack))
        except psycopg2.Error as error:
            raise RestoreError(f"a statement on the restored data failed: {error}") from error
        finally:
            server.send_signal(signal.SIGINT)
    if server.returncode != 0:
        raise RestoreError(f"postgres exited with status {server.returncode}")
