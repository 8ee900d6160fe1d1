"""Pushes the primary's WAL to each repository separately, so that one failure stops no other.

PostgreSQL offers only its oldest unarchived file. While a repository lacks that, the others receive
the later ones too. Those are pushed again when PostgreSQL offers them, so the record of that
progress decides nothing about their removal.
"""

import concurrent.futures
import logging
import time
from collections.abc import Callable, Collection
from pathlib import Path

HEAD_START_SECONDS = 2  # For a slow repository, before the others receive later files.
MAX_READ_AHEAD_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.5

PushFunction = Callable[[int, Path], bool]  # Takes a repository's key, and returns the success.


def list_ready_files(wal_directory: Path) -> list[Path]:
    return [wal_directory / path.stem
            for path in sorted(wal_directory.glob("archive_status/*.ready"))]


def get_progress_file(wal_directory: Path, key: int) -> Path:
    """It names the last file that was pushed ahead. No clone or backup copies this directory."""
    return wal_directory / f"archive_status/repo{key}.progress"


def push_later_files(push: PushFunction, key: int, path: Path,
                     should_wait: Callable[[], bool]) -> None:
    """Returns once none is left and `should_wait` is false, or after an error."""
    progress_file = get_progress_file(path.parent, key)
    last_name = progress_file.read_text() if progress_file.exists() else ""
    deadline = time.monotonic() + MAX_READ_AHEAD_SECONDS
    while True:
        paths = [later for later in list_ready_files(path.parent)
                 if later.name > last_name and later != path]
        for later_path in paths:
            if time.monotonic() > deadline or not push(key, later_path):
                return
            last_name = later_path.name
            progress_file.write_text(last_name)
        if not paths:
            if not should_wait():
                return
            time.sleep(POLL_INTERVAL_SECONDS)


def push_to_repositories(push: PushFunction, keys: Collection[int], path: Path) -> bool:
    """Returns whether all repositories have `path`."""
    def try_push(key: int, path: Path) -> bool:
        try:
            return push(key, path)
        except OSError as error:
            logging.error("repo%d did not receive %s: %s", key, path.name, error)
            return False

    with concurrent.futures.ThreadPoolExecutor(2 * len(keys)) as executor:
        pushes = {key: executor.submit(try_push, key, path) for key in keys}

        def is_pending() -> bool:
            return not all(future.done() for future in pushes.values())

        def is_complete() -> bool:
            return not is_pending() and all(future.result() for future in pushes.values())

        def read_ahead(key: int) -> None:
            if pushes[key].result():
                push_later_files(lambda key, later: not is_complete() and try_push(key, later),
                                 key, path, is_pending)

        concurrent.futures.wait(pushes.values(), HEAD_START_SECONDS)
        list(executor.map(read_ahead, keys))
        return is_complete()
