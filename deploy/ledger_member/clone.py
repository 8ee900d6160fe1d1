"""Patroni's method for creating a standby. It also replaces pg_rewind, which damages the only copy
of the data while it runs."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

from epoch import set_aside_superseded_data
from member_config import Member, MemberConfig, format_slot_name, sync_directory
from observer import NEW_LEDGER_FILE
from sql_session import SqlSession
from unarchived_wal import copy_unarchived_wal

RETRY_DELAY_SECONDS = 1


def get_clone_directories(config: MemberConfig) -> tuple[Path, Path]:
    """Returns the paths of the new and the old data. Both exist only once the new is complete."""
    return config.data_directory.with_suffix(".new"), config.data_directory.with_suffix(".old")


def finish_interrupted_clone(config: MemberConfig) -> None:
    """Completes a replacement that stopped between its two renames."""
    new_directory, old_directory = get_clone_directories(config)
    if new_directory.exists() and old_directory.exists() and not config.data_directory.exists():
        new_directory.rename(config.data_directory)
        sync_directory(config.state_directory)


def prepare_new_directory(config: MemberConfig) -> Path:
    """Removes what earlier attempts have left, and returns the path for the new data."""
    finish_interrupted_clone(config)
    new_directory, old_directory = get_clone_directories(config)
    for directory in (old_directory, new_directory):
        if directory.exists():
            shutil.rmtree(directory)
            sync_directory(config.state_directory)
    return new_directory


def install_new_directory(config: MemberConfig) -> None:
    new_directory, old_directory = get_clone_directories(config)
    sync_directory(new_directory)
    if config.data_directory.exists():
        config.data_directory.rename(old_directory)
    new_directory.rename(config.data_directory)
    sync_directory(config.state_directory)
    shutil.rmtree(old_directory, ignore_errors=True)


def clone_primary(config: MemberConfig, connection_string: str) -> bool:
    """Replaces the data directory once a complete copy exists, and returns whether it did.
    `connection_string` is empty if Patroni knows no leader."""
    new_directory = prepare_new_directory(config)
    if not connection_string:
        return False
    set_aside_superseded_data(config)
    # The holder of the leader key may be a candidate. A copy of it would hide that this member is
    # empty. The slot retains the WAL that is written until this member streams. The primary's
    # keepalives queue behind WAL, so only unrequested replies stay within wal_sender_timeout.
    result = subprocess.run([
        config.postgres_directory / "pg_basebackup", "--checkpoint=fast", "--status-interval=1",
        f"--pgdata={new_directory}", f"--slot={format_slot_name(config.name)}",
        f"--dbname={connection_string} target_session_attrs=primary"])
    if result.returncode == 0:
        (new_directory / NEW_LEDGER_FILE).unlink(missing_ok=True)
        if config.backup_config_file and (primary := find_primary_member(config)):
            copy_unarchived_wal(SqlSession(config, primary), new_directory / "pg_wal")
        install_new_directory(config)
    else:
        time.sleep(RETRY_DELAY_SECONDS)
    return result.returncode == 0


def find_primary_member(config: MemberConfig) -> Member | None:
    for member in config.members:
        with contextlib.suppress(ConnectionError):
            if SqlSession(config, member).execute("SELECT pg_is_in_recovery()") == [(False,)]:
                return member
    return None
