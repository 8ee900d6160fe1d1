"""Checks that each repository can restore the present, and takes base backups; see
docs/backup.md."""

import contextlib
import logging
import os
import subprocess
import time
from collections.abc import Callable

from backup_options import (build_repository_command, build_repository_environment,
                            read_backup_options)
from backup_repository import Backup, Repository, fetch_repositories
from backup_schedule import list_backup_arguments, select_backup_type
from backup_status import write_backup_status
from election_rule import State
from etcd_client import access_key
from incomplete_stanza import move_incomplete_stanza
from member_config import MemberConfig
from observer import Observer, find_primary, list_reports
from patroni_config import BACKUP_PROGRAM, build_backup_command
from sql_session import SqlSession
from wal_archiver import CONFLICT_KEY, fetch_first_unarchived_name
from wal_history import History, format_history_file_name, get_segment_number, get_timeline

POLL_INTERVAL_SECONDS = 2
CHECK_INTERVAL_SECONDS = 30
SEGMENTS_PER_DIRECTORY = 256


class GapFinder:
    """Lists a complete directory only once, since a day has up to 300,000 segments."""

    def __init__(self) -> None:
        self._complete_directories: set[tuple[int, str]] = set()  # With the repository's key.

    def find_missing_file(self, repository: Repository, backup: Backup, history: History,
                          end_segment: str, conflicting_segment: str) -> str | None:
        """Returns a file that the replay from `backup` up to `end_segment`, exclusive, lacks."""
        history_file = format_history_file_name(history.timeline)
        if history.timeline != backup.timeline and history_file not in repository.list_archive():
            return history_file
        directory, segments = "", []
        for number in range(get_segment_number(backup.first_segment),
                            get_segment_number(end_segment)):
            segment = history.format_segment(number)
            if segment == conflicting_segment:
                return segment
            if (repository.key, segment[:16]) in self._complete_directories:
                continue
            if directory != segment[:16]:
                directory, segments = segment[:16], repository.list_segments(segment[:16])
            if segment not in segments:
                return segment
            if len(segments) == SEGMENTS_PER_DIRECTORY:
                self._complete_directories.add((repository.key, directory))
        return None


def fetch_history(primary: SqlSession) -> History:
    [(segment,)] = primary.execute("SELECT pg_walfile_name(pg_current_wal_lsn())")
    [(content,)] = primary.execute("SELECT pg_read_file(%s, 0, 1 << 24, true)",
                                   f"pg_wal/{format_history_file_name(get_timeline(segment))}")
    return History(get_timeline(segment), content or "")


def has_any_tenant(primary: SqlSession) -> bool:
    return bool(primary.execute("SELECT FROM pg_class WHERE oid = to_regclass('tenants')")
                and primary.execute("SELECT FROM tenants LIMIT 1"))


def select_writable_repositories(repositories: list[Repository], system_id: int,
                                 has_tenants: Callable[[], bool]) -> list[Repository]:
    """The empty ledger of replaced hosts must not claim an empty repository before a restore. So
    an empty one counts only if no other belongs to another ledger, or without tenants, may."""
    foreign_keys = [repository.key for repository in repositories
                    if repository.system_id not in (None, system_id)]
    for key in foreign_keys:
        logging.error("repo%d belongs to another ledger", key)
    own_repositories = [repository for repository in repositories
                        if repository.system_id == system_id]
    candidates = [repository for repository in repositories
                  if not repository.error and repository.key not in foreign_keys]
    is_unknown = any(repository.error for repository in repositories) and not own_repositories
    if candidates != own_repositories and (foreign_keys or (is_unknown and not has_tenants())):
        logging.error("empty repositories get no backup, because another repository may hold a "
                      "ledger to restore")
        return own_repositories
    return candidates


def check_repositories(config: MemberConfig, primary: SqlSession,
                       gap_finder: GapFinder) -> list[tuple[Repository, str]]:
    """Records the status for alerts. Returns the repository and type of each due backup."""
    history = fetch_history(primary)
    end_segment = fetch_first_unarchived_name(primary)
    conflicting_segment = access_key(config, "GET", CONFLICT_KEY, quorum="true")
    due_backups, backup_times, has_any_gap = [], [], False
    [(system_id,)] = primary.execute("SELECT system_identifier FROM pg_control_system()")
    repositories = fetch_repositories(config)
    writable_repositories = select_writable_repositories(repositories, system_id % 2**64,
                                                         lambda: has_any_tenant(primary))
    for repository in writable_repositories:
        usable = [backup for backup in repository.backups if backup.is_part_of(history)]
        backup_times.append(usable[-1].stop_time if usable else 0)
        missing_file = usable and end_segment and gap_finder.find_missing_file(
            repository, usable[-1], history, end_segment, conflicting_segment)
        if missing_file:
            logging.error("repo%d lacks %s, so no later time can be restored until the next base "
                          "backup", repository.key, missing_file)
            has_any_gap = True
        if backup_type := select_backup_type(repository, history, bool(missing_file), time.time()):
            due_backups.append((repository, backup_type))
    if len(writable_repositories) == len(repositories):  # Otherwise the last status ages.
        write_backup_status(config, min(backup_times), has_any_gap)
    return due_backups


def take_backup(config: MemberConfig, repository: Repository, backup_type: str) -> None:
    options = read_backup_options(config)
    if not repository.system_id:
        move_incomplete_stanza(repository, options)
    environment = build_repository_environment(options, repository.key)
    if (subprocess.call(build_repository_command("stanza-create"), env=environment) == 0
            and subprocess.call(build_backup_command(
                config, *list_backup_arguments(repository, backup_type, options))) == 0):
        logging.info("finished a backup of type %s in repo%d", backup_type, repository.key)
    else:
        logging.error("the backup of type %s in repo%d failed", backup_type, repository.key)


def run_backups(config: MemberConfig) -> None:
    """Serves the other members' pgBackRest, and takes backups while this is the first standby."""
    while not os.path.exists(BACKUP_PROGRAM):
        logging.error("no backup is taken and no WAL is archived: install the package pgbackrest")
        write_backup_status(config, backup_time=0, has_gap=False)
        time.sleep(CHECK_INTERVAL_SECONDS)
    observer = Observer(config, POLL_INTERVAL_SECONDS)
    members = {member.name: member for member in config.members}
    gap_finder = GapFinder()
    check_time, was_first_standby = 0.0, False
    server = subprocess.Popen([BACKUP_PROGRAM, f"--config={config.backup_config_file}", "server"])
    try:
        while server.poll() is None:
            time.sleep(POLL_INTERVAL_SECONDS)
            observations = observer.get_observations()
            primary = find_primary(observations)
            is_first_standby = [report.name for report in list_reports(observations)
                                if report.state is State.STANDBY][:1] == [config.name]
            if not primary or (time.monotonic() < check_time
                               and is_first_standby == was_first_standby):
                continue
            try:
                session = SqlSession(config, members[primary.report.name], dbname="moeserve")
                with contextlib.closing(session):
                    due_backups = check_repositories(config, session, gap_finder)
            except OSError as error:
                logging.error("the check of the backups failed: %s", error)
                due_backups = []
            for repository, backup_type in due_backups if is_first_standby else ():
                take_backup(config, repository, backup_type)
            check_time = time.monotonic() + CHECK_INTERVAL_SECONDS
            was_first_standby = is_first_standby
    finally:
        server.terminate()
    raise OSError(f"pgbackrest server exited with status {server.returncode}")
