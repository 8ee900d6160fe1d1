"""Passes the state of the backups from moeserve-backup to the monitor, for alerts."""

import contextlib
import json
import time
from typing import Any

from member_config import MemberConfig
from progress import list_server_processes

STATUS_FILE_NAME = "backup-status.json"
MAX_CHECK_AGE_SECONDS = 120  # The other members check while this one takes a backup.


def write_backup_status(config: MemberConfig, backup_time: int, has_gap: bool) -> None:
    path = config.state_directory / f"{STATUS_FILE_NAME}.new"
    path.write_text(json.dumps({"check_time": time.time(), "backup_time": backup_time,
                                "has_gap": has_gap}))
    path.replace(path.with_name(STATUS_FILE_NAME))


def read_backup_status(config: MemberConfig) -> dict[str, Any]:
    """Returns fields for GET /status. Without any backup, its age counts from 1970."""
    if not config.backup_config_file:
        return {}
    now = time.time()
    status = {"check_time": 0, "backup_time": 0, "has_gap": False}
    with contextlib.suppress(FileNotFoundError, ValueError):  # A power loss may leave it empty.
        status = json.loads((config.state_directory / STATUS_FILE_NAME).read_text())
    ready_time = now
    with contextlib.suppress(FileNotFoundError):  # It was archived meanwhile.
        path = min(config.data_directory.glob("pg_wal/archive_status/*.ready"), default=None)
        if path and list_server_processes(config):  # A stopped server updates no status file.
            ready_time = path.stat().st_mtime
    has_gap = status["has_gap"] and now - status["check_time"] < MAX_CHECK_AGE_SECONDS
    return {"backup": {"age_seconds": max(round(now - status["backup_time"]), 0),
                       "archive_delay_seconds": max(round(now - ready_time), 0),
                       "has_gap": has_gap}}
