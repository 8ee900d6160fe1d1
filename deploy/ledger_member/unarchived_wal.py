"""Finds WAL that only the replaced data directories of this host have."""

import re
import shlex
import sys
from collections.abc import Iterator
from pathlib import Path

from backup_repository import build_backup_command
from member_config import MemberConfig
from restore_plan import Archive
from wal_history import (SEGMENT_PATTERN, WAL_SEGMENT_BYTES, get_segment_number, get_timeline,
                         read_latest_history)
from wal_replay import RestoreError


def read_uint64(path: Path, offset: int) -> int:
    with open(path, "rb") as file:
        file.seek(offset)
        return int.from_bytes(file.read(8), sys.byteorder)


def is_segment_ready(path: Path) -> bool:
    return (path.parent / f"archive_status/{path.name}.ready").exists()


def is_segment_complete(path: Path) -> bool:
    return any(path.parent.glob(f"archive_status/{path.name}.*"))


def has_wal_records(path: Path) -> bool:
    """The first page of a preallocated or recycled segment has another address."""
    return read_uint64(path, 8) == get_segment_number(path.name) * WAL_SEGMENT_BYTES


def format_push_command(data_directory: Path, names: list[str]) -> str:
    command = shlex.join(build_backup_command(
        f"--pg1-path={data_directory}", "--no-archive-async", "archive-push"))
    return (f"for name in {' '.join(names)}; do runuser -u postgres -- {command} "
            f"{shlex.quote(str(data_directory))}/pg_wal/$name; done")


def check_replaced_data(config: MemberConfig, archive: Archive,
                        lacks_confirmed_wal: bool) -> Iterator[str]:
    """Raises RestoreError if a directory continues `archive`, since no flag waives readable
    commits. Describes the unarchived WAL that a restore could not replay."""
    for control_file in sorted(config.state_directory.glob("data?*/global/pg_control")):
        directory, wal_directory = control_file.parents[1], control_file.parents[1] / "pg_wal"
        if not (wal_directory.is_dir()
                and read_uint64(control_file, 0) in archive.list_system_ids()):
            continue
        paths = [path for path in sorted(wal_directory.iterdir())
                 if re.fullmatch(SEGMENT_PATTERN, path.name) and path.name > archive.last_segment
                 and (is_segment_ready(path) or has_wal_records(path))]
        # After an orderly stop, the last segment is incomplete and has no commit.
        if not any(lacks_confirmed_wal or is_segment_ready(path) for path in paths):
            continue
        history = read_latest_history(wal_directory)
        segments = [path.name for path in paths if history.contains_segment(path.name)]
        if not (segments and archive.last_segment
                and archive.selected_timeline in (None, history.timeline)
                and get_segment_number(segments[0]) - get_segment_number(archive.last_segment) < 2):
            yield f"{paths[0].name} of {directory} was never archived"
            continue
        history_files = [path.name for path in sorted(wal_directory.glob("*.history"))
                         if get_timeline(path.name) > get_timeline(archive.last_segment)
                         and history.contains_position(get_timeline(path.name), 0)
                         and path.stat().st_size > 0]
        # In the archive, an incomplete segment would hide the longer copy of another host.
        segments = [name for name in segments if is_segment_complete(wal_directory / name)]
        raise RestoreError(
            f"{directory} has WAL that was never archived; nothing was restored. To discard its "
            f"commits, move that directory out of {config.state_directory}. To keep them, "
            + ("run: " + format_push_command(directory, history_files + segments) if segments else
               f"rename it to {config.data_directory.name} on every ledger host, start "
               "moeserve-ledger and run check-archive, since its last segment is incomplete"))
