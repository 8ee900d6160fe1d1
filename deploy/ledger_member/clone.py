"""Patroni's method for creating a standby."""

import os
import shutil
import subprocess
import time

from epoch import set_aside_superseded_data
from member_config import MemberConfig, format_slot_name

RETRY_DELAY_SECONDS = 1


def clone_primary(config: MemberConfig, connection_string: str) -> bool:
    """Replaces the data directory once a complete copy exists. Returns whether the directory holds
    a database, new or old, because Patroni deletes it after a failure."""
    set_aside_superseded_data(config)
    data_directory = config.data_directory
    new_directory = data_directory.with_suffix(".new")
    old_directory = data_directory.with_suffix(".old")
    for directory in (new_directory, old_directory):
        shutil.rmtree(directory, ignore_errors=True)
    # The holder of the leader key may be a candidate. A copy of it would hide that this member is
    # empty. The slot retains the WAL that is written until this member streams.
    result = subprocess.run([
        config.postgres_directory / "pg_basebackup", "--checkpoint=fast",
        f"--pgdata={new_directory}", f"--slot={format_slot_name(config.name)}",
        f"--dbname={connection_string} target_session_attrs=primary"])
    if result.returncode == 0:
        if data_directory.exists():
            data_directory.rename(old_directory)
        new_directory.rename(data_directory)
        os.fsync(os.open(config.state_directory, os.O_RDONLY))
        shutil.rmtree(old_directory, ignore_errors=True)
    else:
        time.sleep(RETRY_DELAY_SECONDS)
    return (data_directory / "global/pg_control").exists()
