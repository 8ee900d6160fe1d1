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


class RestoreError(OSError):
    pass


@dataclasses.dataclass(frozen=True)
class Replay:
    is_complete: bool
    description: str  # Names the last time that was reached.
    cursor: Any = None  # Of the database moeserve, if the server has started. It autocommits.


def restore_files(backups: list[Backup], directory: Path) -> Backup:
    """Restores the first of `backups` that is readable. After an error, those of other
    repositories come first, since those of one repository share files."""
    while backups:
        backup = backups[0]
        shutil.rmtree(directory, ignore_errors=True)
        if subprocess.call(build_backup_command(
                f"--pg1-path={directory}", f"--repo={backup.repository_key}",
                f"--set={backup.label}", "--type=none", "restore")) == 0:
            return backup
        backups = sorted(backups[1:],
                         key=lambda other: other.repository_key == backup.repository_key)
    raise RestoreError("no base backup for the target is readable")


def remove_recovery_targets(directory: Path) -> None:
    """Patroni leaves empty ones on a promoted member. PostgreSQL would count them as a second
    target, since it reads them after its command line."""
    for path in directory.glob("postgresql*.conf"):
        path.write_bytes(re.sub(rb"(?m)^recovery_target.*\n", b"", path.read_bytes()))


def prepare_replay(config: MemberConfig, archive: Archive, target_time: datetime.datetime | None,
                   directory: Path) -> tuple[Backup, Branch]:
    """Restores a base backup to `directory`. Returns it, and the branch to replay."""
    backups = archive.list_backups(target_time)
    backup = restore_files(backups, directory)
    branches = archive.list_branches(backup.timeline)
    if not branches:
        raise RestoreError(f"no repository has the WAL of the backup {backup.label}")
    require_unambiguous_timeline(archive, directory)
    branch = branches[0]
    if target_time:
        branch = BranchSelector(archive, branches, target_time,
                                directory).select_target_branch(backup.timeline)
    if not backup.is_part_of(branch.history):
        backup = restore_files(
            [other for other in backups if other.is_part_of(branch.history)], directory)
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


def build_server_command(config: MemberConfig, branch: Branch,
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
        "restore_command": shlex.join(
            build_backup_command(*list_get_arguments(directory), "%f", "%p")),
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


@contextlib.contextmanager
def replay_wal(config: MemberConfig, branch: Branch, target_time: datetime.datetime | None,
               directory: Path) -> Iterator[Replay]:
    """Replays up to `target_time`, or without one to the end of `branch`, and then yields while
    the server runs."""
    if branch.ends_before_target:
        target_time = None
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(subprocess.Popen(
            build_server_command(config, branch, target_time, directory), stderr=subprocess.PIPE,
            text=True, errors="replace"))
        assert server.stderr
        log_copier = threading.Thread(target=sys.stderr.writelines, args=[server.stderr])
        try:
            log = copy_recovery_log(server.stderr)
            log_copier.start()
            stack.callback(log_copier.join)
            cursor = None
            if READY_MESSAGE in log:
                connection = psycopg2.connect(host=directory.parent, dbname="moeserve",
                                              port=config.postgres_port)
                stack.callback(connection.close)
                connection.autocommit = True
                cursor = connection.cursor()
            is_complete = READY_MESSAGE in log and (
                not has_passed_loss(directory, branch) if target_time
                else has_replayed_branch(log, directory, branch))
            target = target_time.isoformat() if target_time else f"the end of {branch.last_segment}"
            yield Replay(is_complete, f"the replay {'reached' if is_complete else 'ended before'} "
                                      f"{target}; {describe_last_time(log)}", cursor)
        except psycopg2.Error as error:
            raise RestoreError(f"a statement on the restored data failed: {error}") from error
        finally:
            server.send_signal(signal.SIGINT)
    if cursor is not None and server.returncode != 0:
        raise RestoreError(f"postgres exited with status {server.returncode}")
