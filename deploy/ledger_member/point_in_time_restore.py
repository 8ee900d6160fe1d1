"""Creates the data directory from the continuous backups; see docs/backup.md."""

import datetime
import logging
import os
import re
import shutil
import sys
from pathlib import Path
from typing import Any

from backup_repository import Backup
from epoch import EPOCH_KEY, format_epoch_file_name
from etcd_client import access_key
from member_config import SOURCE_DIRECTORY, MemberConfig, sync_directory
from restore_plan import Archive
from timeline_reservation import skip_used_timelines
from wal_history import SEGMENT_PATTERN
from wal_replay import RestoreError, prepare_replay, replay_wal

SYSTEM_ID_KEY = "initialize"  # Patroni exits if the data directory has another one.
CHOICE_MESSAGE = ("revocations and suspensions since the target may be unknown, because {}; "
                  "nothing was restored. Pass --unverified-keys=revoke or --unverified-keys=keep")


def has_table(cursor: Any, name: str) -> bool:
    cursor.execute("SELECT to_regclass(%s) IS NOT NULL", [name])
    return bool(cursor.fetchone()[0])


def load_restriction_functions(cursor: Any) -> bool:
    """Returns false if the schema is too old for them."""
    if not has_table(cursor, "revoked_api_keys"):
        return False
    cursor.execute((SOURCE_DIRECTORY / "restrictions.sql").read_text())
    return True


def fetch_latest_restrictions(config: MemberConfig, archive: Archive,
                              directory: Path) -> tuple[str | None, str]:
    """Returns the revocations and suspensions at the end of the archive, as far as it is readable,
    and why they may be incomplete, or ""."""
    try:
        _, branch = prepare_replay(config, archive, None, directory)
    except RestoreError as error:
        return None, str(error)
    with replay_wal(config, branch, None, directory) as replay:
        problem = "" if replay.is_complete else replay.description
        if replay.cursor is None or not load_restriction_functions(replay.cursor):
            return None, problem or "the archive has no record of revocations"
        replay.cursor.execute("SELECT pg_temp.export_restrictions()::text")
        return replay.cursor.fetchone()[0], problem


def describe_unarchived_wal(config: MemberConfig, archive: Archive) -> str:
    """Returns "" unless a renamed data directory shows that the ledger has outrun the archive."""
    for control_file in config.state_directory.glob("data?*/global/pg_control"):
        system_id = int.from_bytes(control_file.read_bytes()[:8], sys.byteorder)
        if system_id in archive.list_system_ids():
            for path in sorted(control_file.parents[1].glob("pg_wal/archive_status/*.ready")):
                if re.fullmatch(SEGMENT_PATTERN, path.stem) and path.stem > archive.last_segment:
                    return f"{path.stem} of {control_file.parents[1]} was never archived"
    return ""


def apply_restrictions(cursor: Any, restrictions: str | None, problem: str,
                       unverified_keys: str | None) -> None:
    if not has_table(cursor, "api_keys"):
        return
    if restrictions and load_restriction_functions(cursor):
        cursor.execute("SELECT pg_temp.apply_restrictions(%s)", [restrictions])
    elif restrictions:
        problem = "the restored schema has no record of revocations"
    if problem and not unverified_keys:
        raise RestoreError(CHOICE_MESSAGE.format(problem))
    if problem and unverified_keys == "revoke":
        cursor.execute("DELETE FROM api_keys")
        logging.warning("revoked all %d keys, because %s", cursor.rowcount, problem)
    elif problem:
        logging.warning("repeat the later revocations and suspensions, because %s", problem)


def install_restored_data(config: MemberConfig, backup: Backup, directory: Path) -> None:
    if access_key(config, "GET", SYSTEM_ID_KEY, quorum="true") != str(backup.system_id):
        if leader := access_key(config, "GET", "leader", quorum="true"):
            raise RestoreError(f"{leader} leads another ledger; stop moeserve-ledger on every "
                               "ledger host first")
        access_key(config, "PUT", SYSTEM_ID_KEY, value=str(backup.system_id))
    # Otherwise a backup from before an accepted loss would count as superseded.
    if epoch := access_key(config, "GET", EPOCH_KEY, quorum="true"):
        (directory / format_epoch_file_name(epoch)).touch()
    sync_directory(directory)
    directory.rename(config.data_directory)
    sync_directory(config.state_directory)


def restore_backup(config: MemberConfig, target_time: datetime.datetime | None,
                   unverified_keys: str | None) -> bool:
    """Requires a quorum of etcd. Creates the data directory only if the target was reached."""
    if not config.backup_config_file:
        raise OSError("the inventory has no table [backup]")
    if config.data_directory.exists():
        raise OSError(f"{config.data_directory} exists; stop moeserve-ledger and rename that "
                      "directory on every ledger host first")
    os.chdir(config.state_directory)
    archive = Archive(config)
    if not archive.list_backups(target_time):
        raise RestoreError("no base backup precedes the target; `pgbackrest info` lists them")
    directory = config.state_directory / "restore/data"
    directory.parent.mkdir(0o700, exist_ok=True)
    try:
        restrictions, problem = (fetch_latest_restrictions(config, archive, directory)
                                 if target_time else (None, ""))
        problem = problem or describe_unarchived_wal(config, archive)
        if problem and not unverified_keys:
            raise RestoreError(CHOICE_MESSAGE.format(problem))
        backup, branch = prepare_replay(config, archive, target_time, directory)
        skip_used_timelines(config, directory / "pg_wal", archive.highest_timeline)
        with replay_wal(config, branch, target_time, directory) as replay:
            if not replay.is_complete:
                raise RestoreError(replay.description)
            apply_restrictions(replay.cursor, restrictions, problem, unverified_keys)
        install_restored_data(config, backup, directory)
    finally:
        shutil.rmtree(directory.parent)
    logging.info("%s", replay.description)
    return True
