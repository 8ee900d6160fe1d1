"""Creates the data directory from the continuous backups; see docs/backup.md."""

import datetime
import logging
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from backup_repository import Backup
from ledger_export import LedgerExport, export_ledger
from ledger_union import ExportTooShortError, finish_restore, require_key_choice
from member_command import call_member
from member_config import MemberConfig
from restore_plan import Archive, Branch
from timeline_conflict import fetch_ledger_position
from unarchived_wal import check_replaced_data
from wal_history import WalPosition
from wal_replay import BaseBackups, MissingBackupWalError, RestoreError, prepare_replay, replay_wal

# How long before the target the periods of the restored ledger are expected to be final.
FINALITY_MARGIN_SECONDS = 86400


def export_latest_ledger(config: MemberConfig, archive: Archive, start_time: int,
                         directory: Path) -> tuple[LedgerExport | None, list[str]]:
    """Reads it at the last readable time. Also returns the damage that hides later commits. Any
    other failure raises OSError, so that --unverified-keys cannot waive it."""
    backups, problems = BaseBackups(archive.list_backups(None)), []
    while True:
        try:
            _, branch = prepare_replay(config, archive, backups, None, directory)
            with replay_wal(config, archive, branch, None, directory) as replay:
                if not replay.is_complete:
                    if backups.failed_backups:  # It may follow the gap in the WAL.
                        raise RestoreError(
                            f"pgBackRest failed to restore {backups.failed_backups[0].label}; "
                            "nothing was restored. Correct the errors that it has printed")
                    problems.append(replay.description)
                if not replay.cursor:
                    return None, [*problems, "the database moeserve was dropped"]
                return export_ledger(replay.cursor, start_time, directory.parent), problems
        except MissingBackupWalError:
            problems = ["the WAL of the latest base backup is missing or damaged"]


def remove_unlisted_ancestors(position: WalPosition, archive: Archive,
                              branch: Branch) -> WalPosition:
    """Makes `position` comparable with a `branch` whose history file predates the repository.
    Its ancestors ended before its first base backup did, and no restore of it can."""
    timeline = branch.history.timeline
    first_lsn = min((backup.stop_lsn for backup in archive.list_backups(None)
                     if backup.timeline == timeline), default=0)
    ancestor_count = max((count for count, lsn in enumerate(position.switch_points, 1)
                          if count < timeline and lsn < first_lsn), default=0)
    return WalPosition(position.switch_points[ancestor_count:], position.lsn)


def describe_later_wal(config: MemberConfig, archive: Archive) -> Iterator[str]:
    """Yields each reason why there may be WAL that the newest timeline of `archive` lacks. One
    choice of --unverified-keys waives them all, so none may hide another."""
    for key in archive.unreadable_keys:
        yield f"repo{key} cannot be read, and may have later commits"
    position = fetch_ledger_position(archive)
    branch = next(iter(archive.list_branches(archive.highest_timeline)
                       or archive.list_branches(1)), None)
    if not (position and branch and branch.end_position.contains(position)):
        for key in archive.empty_keys:
            yield f"repo{key} is empty or not mounted, and may have had later WAL"
    lacks_confirmed_wal = False
    if not position:
        yield "etcd does not show where the WAL of this ledger ended, as on replaced hosts"
    elif branch:
        if not branch.history.list_entries():
            position = remove_unlisted_ancestors(position, archive, branch)
        # The ledger may have left the archived branch before its end, as by a restore.
        later_switch_points = position.switch_points[len(branch.end_position.switch_points):]
        lacks_confirmed_wal = position.lsn > min([branch.end_lsn, *later_switch_points])
        if lacks_confirmed_wal:
            yield (f"the archive ends with {branch.last_segment}, and etcd shows confirmed WAL "
                   "that was never archived")
    if archive.selected_timeline:
        yield f"--timeline={archive.selected_timeline} ignores the commits of other timelines"
    yield from check_replaced_data(config, archive, lacks_confirmed_wal)


def restore_target(config: MemberConfig, archive: Archive, target_time: datetime.datetime | None,
                   unverified_keys: str | None, directory: Path) -> tuple[Backup, str]:
    """Returns the base backup, and a description of the replay. The disk holds one copy at a time,
    so both replays are repeated if the target needs earlier periods than were expected."""
    start_time = int(target_time.timestamp()) - FINALITY_MARGIN_SECONDS if target_time else 0
    wal_problems = list(describe_later_wal(config, archive))
    while True:
        export, problems = (export_latest_ledger(config, archive, start_time, directory)
                            if target_time else (None, []))
        if problems := [*problems, *wal_problems]:
            require_key_choice(", and because ".join(problems), unverified_keys)
        backup, branch = prepare_replay(config, archive,
                                        BaseBackups(archive.list_backups(target_time)),
                                        target_time, directory)
        call_member("member.skip_used_timelines", directory / "pg_wal", archive.highest_timeline)
        try:
            with replay_wal(config, archive, branch, target_time, directory) as replay:
                if not replay.is_complete:
                    raise RestoreError(replay.description)
                finish_restore(replay.cursor, export, unverified_keys)
                return backup, replay.description
        except ExportTooShortError as error:
            start_time = error.start_time


def restore_backup(config: MemberConfig, target_time: datetime.datetime | None,
                   timeline: int | None, unverified_keys: str | None) -> None:
    """Requires a quorum of etcd. Creates the data directory only if the target was reached."""
    if not config.backup_config_file:
        raise OSError("the inventory has no table [backup]")
    if config.data_directory.exists():
        raise OSError(f"{config.data_directory} exists; stop moeserve-ledger and rename that "
                      "directory on every ledger host first")
    os.chdir(config.state_directory)
    archive = Archive(config, timeline)
    if not archive.list_backups(target_time):
        raise RestoreError("no base backup precedes the target; `pgbackrest info` lists them")
    directory = config.state_directory / "restore/data"
    shutil.rmtree(directory.parent, ignore_errors=True)  # Left by a killed restore.
    directory.parent.mkdir(0o700, exist_ok=True)
    try:
        backup, description = restore_target(config, archive, target_time, unverified_keys,
                                             directory)
        if target_time:
            call_member("wal.mark_last_switch_as_restore", directory / "pg_wal", target_time)
        else:  # Confirmed commits may have followed the end of the archive.
            call_member("wal.mark_last_switch_as_loss", directory / "pg_wal")
        call_member("member.install_restored_data", backup.system_id, directory)
    finally:
        shutil.rmtree(directory.parent)
    logging.info("%s", description)
