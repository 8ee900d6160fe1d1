"""Gives a clone the WAL files that its primary has not archived.

Standbys release whatever precedes the primary's first unarchived file, so every member that can
become the primary must hold them all. pg_basebackup copies no earlier WAL, and marks what it copies
as archived.
"""

import contextlib
import logging
import os
import re
import time
from pathlib import Path
from typing import Any

from member_config import sync_directory
from sql_session import SqlSession
from timeline_history import WAL_SEGMENT_BYTES
from wal_history import SEGMENT_PATTERN, read_latest_history

CHUNK_BYTES = 1 << 20
TIMEOUT_SECONDS = 15  # Of a statement and its retries.
RETRY_DELAY_SECONDS = 0.5
LIST_UNARCHIVED_NAMES = """
    SELECT name FROM pg_ls_dir('pg_wal') AS name WHERE name ~ '^[0-9A-F]+([.]history)?$'
    EXCEPT SELECT replace(name, '.done', '') FROM pg_ls_dir('pg_wal/archive_status') AS name
    ORDER BY name"""


def execute_with_retries(primary: SqlSession, statement: str, *parameters: object) -> list[Any]:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            return primary.execute(statement, *parameters)
        time.sleep(RETRY_DELAY_SECONDS)
    return primary.execute(statement, *parameters)


def fetch_wal_file(primary: SqlSession, name: str) -> bytes | None:
    """Returns None if the primary has removed the file, which it does only after archiving."""
    chunks = []
    for offset in range(0, WAL_SEGMENT_BYTES, CHUNK_BYTES):
        [(chunk,)] = execute_with_retries(primary, "SELECT pg_read_binary_file(%s, %s, %s, true)",
                                          f"pg_wal/{name}", offset, CHUNK_BYTES)
        if chunk is None:
            return None
        chunks.append(chunk)
    return b"".join(chunks)


def write_wal_file(path: Path, content: bytes) -> None:
    temporary_path = path.with_name("unarchived.tmp")
    with temporary_path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.rename(path)


def copy_unarchived_wal(primary: SqlSession, wal_directory: Path) -> None:
    """Only logs a failure, since commits may wait for the clone. An alert reports a later gap."""
    history = read_latest_history(wal_directory)
    first_segment = min(path.name for path in wal_directory.iterdir()
                        if re.fullmatch(SEGMENT_PATTERN, path.name))
    status_directory = wal_directory / "archive_status"
    try:
        for name, in execute_with_retries(primary, LIST_UNARCHIVED_NAMES):
            ready_file = status_directory / f"{name}.ready"
            if (done_file := ready_file.with_suffix(".done")).exists():
                done_file.rename(ready_file)
            elif (name < first_segment
                  and (name.endswith(".history") or history.contains_segment(name))
                  and (content := fetch_wal_file(primary, name)) is not None):
                write_wal_file(wal_directory / name, content)
                ready_file.touch()
    except OSError as error:
        logging.error("this clone lacks WAL that the primary has not archived: %s", error)
    sync_directory(wal_directory)
    sync_directory(status_directory)
