"""Reads the catalog and the WAL archive of pgBackRest's repositories."""

import concurrent.futures
import dataclasses
import json
import logging
import re
import subprocess
from typing import Any

from backup_options import list_repository_keys, read_backup_options
from member_config import MemberConfig
from patroni_config import build_backup_command
from timeline_history import parse_lsn
from wal_history import SEGMENT_PATTERN, History, format_history_file_name, get_timeline

TIMEOUT_SECONDS = 60
UNREADABLE_STATUS_CODE = 99  # In the output of `pgbackrest info`.
SCHEDULED_ANNOTATION = "scheduled"  # The key that tells the schedule's backups from manual ones.


def run_with_timeout(command: list[str], timeout_seconds: float = TIMEOUT_SECONDS,
                     environment: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    """Unlike subprocess.run(), does not wait for the killed process, which cannot exit while a
    file system hangs."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                               env=environment)
    try:
        output, error_output = process.communicate(timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        process.kill()
        raise TimeoutError(f"{' '.join(command)} did not end within {timeout_seconds} s") from None
    return subprocess.CompletedProcess(command, process.returncode, output, error_output)


def read_output(config: MemberConfig, *arguments: str,
                timeout_seconds: float = TIMEOUT_SECONDS) -> str:
    result = run_with_timeout(build_backup_command(config, *arguments), timeout_seconds)
    if result.returncode != 0:
        raise OSError(f"pgbackrest {' '.join(arguments)} exited with status {result.returncode}: "
                      + (result.stdout + result.stderr).strip())
    return result.stdout


@dataclasses.dataclass(frozen=True)
class Backup:
    repository_key: int
    label: str
    type: str
    start_time: int  # In seconds, rounded down, like the next.
    stop_time: int
    first_segment: str
    timeline: int
    stop_lsn: int
    system_id: int

    def is_part_of(self, history: History) -> bool:
        return history.contains_position(self.timeline, self.stop_lsn)


@dataclasses.dataclass(frozen=True)
class Repository:
    config: MemberConfig
    key: int
    error: str = ""  # Why it cannot be read.
    backups: tuple[Backup, ...] = ()  # The oldest first.
    archive_id: str = ""
    last_segment: str = ""
    system_id: int | None = None  # Of the ledger that it belongs to.
    has_manual_backup: bool = False
    has_timed_out: bool = False

    def list_archive(self, directory: str = "") -> list[str]:
        """The top directory holds the history files, and a directory for each prefix of 16 digits
        of the segments."""
        return read_output(self.config, f"--repo={self.key}", "repo-ls",
                           f"archive/moeserve/{self.archive_id}/{directory}".rstrip("/")).split()

    def list_segments(self, directory: str) -> list[str]:
        return [name[:24] for name in self.list_archive(directory)
                if re.fullmatch(SEGMENT_PATTERN + r"-[0-9a-f]{40}(\.\w+)?", name)]

    def fetch_history(self, timeline: int) -> History:
        return History(timeline, read_output(
            self.config, f"--repo={self.key}", "repo-get",
            f"archive/moeserve/{self.archive_id}/{format_history_file_name(timeline)}"))


def parse_repository(config: MemberConfig, stanza: dict[str, Any],
                     entry: dict[str, Any]) -> Repository:
    key = entry["key"]
    if entry["status"]["code"] == UNREADABLE_STATUS_CODE:
        return Repository(config, key, entry["status"]["message"])
    # `stanza-upgrade` adds a database, and only the last one receives WAL.
    system_ids = {database["id"]: database["system-id"] for database in stanza["db"]
                  if database["repo-key"] == key}
    if not system_ids:
        return Repository(config, key)
    database = {"id": max(system_ids), "repo-key": key}
    [archive] = [archive for archive in stanza["archive"] if archive["database"] == database]
    backups = tuple(
        Backup(key, backup["label"], backup["type"], backup["timestamp"]["start"],
               backup["timestamp"]["stop"], backup["archive"]["start"],
               get_timeline(backup["archive"]["stop"]), parse_lsn(backup["lsn"]["stop"]),
               system_ids[max(system_ids)])
        for backup in stanza["backup"] if backup["database"] == database)
    return Repository(config, key, "", backups, archive["id"], archive["max"] or "",
                      system_ids[max(system_ids)],
                      any(SCHEDULED_ANNOTATION not in backup.get("annotation", {})
                          for backup in stanza["backup"]))


def fetch_repository(config: MemberConfig, key: int, timeout_seconds: float) -> Repository:
    try:
        stanzas = json.loads(read_output(config, f"--repo={key}", "--output=json", "info",
                                         timeout_seconds=timeout_seconds))
    except OSError as error:
        return Repository(config, key, str(error), has_timed_out=isinstance(error, TimeoutError))
    [stanza] = stanzas
    [entry] = stanza["repo"]
    return parse_repository(config, stanza, entry)


def fetch_repositories(config: MemberConfig,
                       timeout_seconds: float = TIMEOUT_SECONDS) -> list[Repository]:
    """One that fails or hangs hides no other."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        repositories = list(executor.map(lambda key: fetch_repository(config, key, timeout_seconds),
                                         list_repository_keys(read_backup_options(config))))
    for repository in repositories:
        if repository.error:
            logging.error("repo%d cannot be read: %s", repository.key, repository.error)
    return repositories
