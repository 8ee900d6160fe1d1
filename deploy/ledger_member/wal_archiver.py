"""PostgreSQL's archive_command. Takes pgBackRest's command, which ends with the file's path.

Only the primary writes to the repositories. A standby keeps each file until the primary has
archived it, so that after a promotion it archives what its predecessor has left.
"""

import contextlib
import logging
import re
import sys
import time
from pathlib import Path

from backup_options import (QUEUE_OPTION, build_repository_command, build_repository_environment,
                            get_max_queue_bytes, list_repository_keys, read_backup_options)
from backup_repository import run_with_timeout
from etcd_client import access_key
from member_config import MemberConfig, load_member_config
from sql_session import SqlSession
from timeline_history import WAL_SEGMENT_BYTES
from wal_history import (SEGMENT_PATTERN, History, format_history_file_name, get_timeline,
                         read_latest_history)
from wal_push import list_ready_files, push_to_repositories

CONFLICT_KEY = "archive-conflict"  # The last segment of which a repository has another version.
CONFLICT_EXIT_CODE = 45
STANDBY_DELAY_SECONDS = 1  # The primary receives each segment at the same time.


def fetch_first_unarchived_name(primary: SqlSession) -> str:
    """Returns a name such that the primary has archived or discarded all files that sort before
    it. Raises ConnectionError if the server is a standby."""
    [(current_segment,)] = primary.execute("SELECT pg_walfile_name(pg_current_wal_flush_lsn() + 1)")
    names = [name for name, in primary.execute(
        "SELECT name FROM pg_ls_dir('pg_wal/archive_status') AS name WHERE name ~ '[.]ready$'")]
    if any(".history" in name for name in names):
        return ""  # queue_earlier_timelines() may not have run yet.
    return str(min([current_segment, *(name[:24] for name in names)]))


def query_other_primary(config: MemberConfig) -> str | None:
    for member in config.members:
        if member.name != config.name:
            with contextlib.suppress(ConnectionError):
                return fetch_first_unarchived_name(SqlSession(config, member))
    return None


def release_archived_files(path: Path, first_unarchived_name: str) -> bool:
    """Returns whether `path` is archived. PostgreSQL itself changes the status of that file."""
    for status_file in path.parent.glob("archive_status/*.ready"):
        if status_file.stem < first_unarchived_name and status_file.stem != path.name:
            status_file.rename(status_file.with_suffix(".done"))
    return path.name < first_unarchived_name


def belongs_in_archive(path: Path, history: History) -> bool:
    """Members hold different versions of the segment in which a timeline ends, and of the history
    files of abandoned timelines. An empty one is a placeholder; see timeline_reservation.py."""
    if path.suffix == ".history":
        return (get_timeline(path.name) in (history.timeline, *history.get_switch_points())
                and path.stat().st_size > 0)
    return path.suffix == ".backup" or history.contains_segment(path.name)


def queue_earlier_timelines(wal_directory: Path, history: History) -> None:
    """Restores the status files that Patroni deletes after a primary's crash. PostgreSQL would
    archive their segments only when it is about to remove them."""
    for path in wal_directory.iterdir():
        if (re.fullmatch(SEGMENT_PATTERN + r"|[0-9A-F]{8}\.history", path.name)
                and path.name < format_history_file_name(history.timeline)):
            ready_file, done_file = (wal_directory / f"archive_status/{path.name}.{status}"
                                     for status in ("ready", "done"))
            if not done_file.exists():
                ready_file.touch()
                if not belongs_in_archive(path, history):  # archive-async pushes all that is ready.
                    ready_file.rename(done_file)


def run_push(config: MemberConfig, path: Path, command: list[str],
             environment: dict[str, str] | None = None) -> bool:
    if not belongs_in_archive(path, read_latest_history(path.parent)):
        return True
    result = run_with_timeout(command, environment=environment)
    sys.stderr.write(result.stdout + result.stderr)
    if result.returncode == CONFLICT_EXIT_CODE:  # A retry would only block all later WAL.
        access_key(config, "PUT", CONFLICT_KEY, value=path.name)
    return result.returncode in (0, CONFLICT_EXIT_CODE)


def push_file(config: MemberConfig, path: Path, command: list[str]) -> bool:
    if path.suffix == ".history":  # This member was promoted.
        queue_earlier_timelines(path.parent, read_latest_history(path.parent))
    options = read_backup_options(config)
    keys = list_repository_keys(options)

    def push(key: int, path: Path) -> bool:
        if len(keys) == 1:
            return run_push(config, path, command)
        return run_push(config, path, build_repository_command("archive-push", str(path)),
                        build_repository_environment(options, key))

    # pgBackRest checks this only when it starts, which a hung asynchronous process prevents.
    if WAL_SEGMENT_BYTES * len(list_ready_files(path.parent)) <= get_max_queue_bytes(options):
        return push(keys[0], path) if len(keys) == 1 else push_to_repositories(push, keys, path)
    # PostgreSQL offers a history file first, so no repository has received it ahead.
    if not (path.suffix == ".history" and push_to_repositories(push, keys, path)):
        logging.error("discarded %s, because the queue exceeds %s", path.name, QUEUE_OPTION)
    return True


def archive_file(config: MemberConfig, command: list[str]) -> bool:
    path = config.data_directory / command[-1]
    is_standby = (config.data_directory / "standby.signal").exists()
    is_stopping = "stopping" in (config.data_directory / "postmaster.pid").read_text().split()
    if is_standby and not is_stopping:
        time.sleep(STANDBY_DELAY_SECONDS)
    # The successor of a primary may lead before the archiver has stopped. Both would then write
    # to the same temporary files.
    name = query_other_primary(config) if is_standby or is_stopping else None
    if name is None and not is_standby:
        return push_file(config, path, command)
    return release_archived_files(path, name or "")


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s: %(message)s")
    try:
        sys.exit(0 if archive_file(load_member_config(), sys.argv[1:]) else 1)
    except OSError as error:
        sys.exit(f"archiving failed: {error}")


if __name__ == "__main__":
    main()
