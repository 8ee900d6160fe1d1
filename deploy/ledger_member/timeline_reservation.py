"""Keeps a promotion from reusing the number of a timeline that may be in a backup repository.

PostgreSQL takes the first number for which it has no history file. It lacks those of timelines
that were abandoned by a restore, an accepted loss, or a primary that nobody followed.
"""

import datetime
import logging
import os
from pathlib import Path

from backup_repository import fetch_repositories
from etcd_client import access_key
from member_config import MemberConfig, sync_directory
from wal_history import (FAILOVER_REASON, LOSS_MARK, format_history_file_name, get_timeline,
                         read_latest_history)

TIMELINE_KEY = "timeline"  # The highest number that was reserved.
REPOSITORY_TIMEOUT_SECONDS = 3


def skip_used_timelines(config: MemberConfig, wal_directory: Path, archived_timeline: int) -> None:
    """Reserves the next number, and writes an empty history file for each one to be skipped.
    Standbys fetch those too."""
    local_timeline = read_latest_history(wal_directory).timeline
    used_timeline = max(local_timeline, archived_timeline,
                        int(access_key(config, "GET", TIMELINE_KEY, quorum="true") or 0))
    access_key(config, "PUT", TIMELINE_KEY, value=str(used_timeline + 1))
    for timeline in range(local_timeline + 1, used_timeline + 1):
        (wal_directory / format_history_file_name(timeline)).touch()


def write_history(wal_directory: Path, timeline: int, content: str) -> None:
    path = wal_directory / "history.tmp"
    with path.open("w") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    path.replace(wal_directory / format_history_file_name(timeline))
    sync_directory(wal_directory)


def mark_accepted_loss(wal_directory: Path) -> None:
    """Tells a restore that confirmed commits may follow the next switch point. PostgreSQL copies
    the parent's history file into the new one, byte for byte."""
    history = read_latest_history(wal_directory)
    write_history(wal_directory, history.timeline, history.content + LOSS_MARK)


def mark_last_switch_as_loss(wal_directory: Path) -> None:
    """Like mark_accepted_loss(), for a restore, which reads the parent's history file from the
    archive. Requires that the latest history file is not archived yet."""
    history = read_latest_history(wal_directory)
    *earlier_lines, last_entry = history.content.splitlines(keepends=True)
    write_history(wal_directory, history.timeline, "".join([*earlier_lines, LOSS_MARK, last_entry]))


def mark_last_switch_as_restore(wal_directory: Path, target_time: datetime.datetime) -> None:
    """A time during a failover is replayed without a target, so PostgreSQL gives the reason of a
    failover. Requires that the latest history file is not archived yet."""
    history = read_latest_history(wal_directory)
    content = history.content.removesuffix(f"{FAILOVER_REASON}\n")
    if content != history.content:
        write_history(wal_directory, history.timeline, f"{content}before {target_time}\n")


def reserve_timeline(config: MemberConfig, may_lose_data: bool) -> None:
    """Precedes each promotion. The repositories matter if etcd has lost data, and must not
    prevent a failover."""
    if not config.backup_config_file:
        return
    if may_lose_data:
        mark_accepted_loss(config.data_directory / "pg_wal")
    try:
        segments = [repository.last_segment
                    for repository in fetch_repositories(config, REPOSITORY_TIMEOUT_SECONDS)]
    except OSError as error:
        logging.warning("choosing a timeline without the backup repositories: %s", error)
        segments = []
    skip_used_timelines(config, config.data_directory / "pg_wal",
                        max(map(get_timeline, filter(None, segments)), default=0))
