"""Selects the base backup and the timeline of a restore.

Each restore and accepted loss forks the archived WAL. The state at a time is on the timeline that
was in use then, which need not be an ancestor of the newest.
"""

import dataclasses
import datetime
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from backup_repository import Backup, fetch_repositories, read_output
from member_config import MemberConfig
from wal_history import (WAL_SEGMENT_BYTES, History, WalPosition, format_history_file_name,
                         get_segment_number, get_timeline)


@dataclasses.dataclass(frozen=True)
class Branch:
    history: History
    last_segment: str
    ends_before_target: bool = False  # The ledger then had no primary, so all of it is replayed.
    loss_lsn: int | None = None  # A replay that gets here may have skipped lost commits.

    @property
    def end_lsn(self) -> int:
        return (get_segment_number(self.last_segment) + 1) * WAL_SEGMENT_BYTES

    @property
    def end_position(self) -> WalPosition:
        return WalPosition(tuple(lsn for _, lsn, _ in self.history.list_entries()), self.end_lsn)

    def diverges_before(self, position: WalPosition) -> bool:
        """A branch that only ends early, as when archiving is behind, does not diverge."""
        own_points, count = self.end_position.switch_points, len(position.switch_points)
        return (own_points[:count] != position.switch_points[:len(own_points)]
                or any(lsn < position.lsn for lsn in own_points[count:]))

    def list_timelines(self) -> list[int]:
        return [*self.history.get_switch_points(), self.history.timeline]

    def find_origin_timeline(self) -> int:
        """Returns the one that its last restore or accepted loss began, or its first one."""
        return next(timeline for timeline in self.list_timelines()
                    if not self.history.has_restore_or_loss(timeline))

    def get_timeline_end(self, timeline: int) -> int:
        """Returns the LSN up to which this branch follows `timeline`, or -1."""
        return (self.end_lsn if timeline == self.history.timeline
                else self.history.get_switch_points().get(timeline, -1))


class Archive:
    """The contents of all readable repositories, which `archive-get` searches too. With a
    `selected_timeline`, it lists only the backups and branches of that one and its ancestors."""

    def __init__(self, config: MemberConfig, selected_timeline: int | None = None) -> None:
        self._config = config
        self.selected_timeline = selected_timeline
        repositories = fetch_repositories()
        for repository in repositories:
            if repository.has_timed_out:  # `archive-get` would hang too.
                raise OSError(f"repo{repository.key} hangs; repair it, or remove it from "
                              f"{config.backup_config_file}")
        system_ids = {repository.key: repository.system_id for repository in repositories
                      if repository.system_id}
        if len(set(system_ids.values())) > 1:
            owners = ", ".join(f"repo{key} has {value}" for key, value in system_ids.items())
            raise OSError(f"the repositories belong to different ledgers (system ids: {owners}); "
                          f"remove those not to be restored from {config.backup_config_file}")
        self.unreadable_keys = [repository.key for repository in repositories if repository.error]
        self.empty_keys = [repository.key for repository in repositories
                           if not repository.error and not repository.archive_id]
        self._listings = [(repository, repository.list_archive())
                          for repository in repositories if repository.archive_id]
        self.highest_timeline = max((get_timeline(name) for _, names in self._listings
                                     for name in names if re.match("[0-9A-F]{8}", name)), default=0)
        self.last_segment = max((repository.last_segment for repository, _ in self._listings),
                                default="")
        self._ignored_timelines: set[int] = set()
        if selected_timeline is not None:
            branches = {branch.history.timeline: branch for branch in self.list_branches(1)}
            if not (branch := branches.get(selected_timeline)):
                raise OSError(f"--timeline must be an archived one of {sorted(branches)}; got "
                              f"{selected_timeline}")
            self._ignored_timelines = (set(range(self.highest_timeline + 1))
                                       - set(branch.list_timelines()))
            self.last_segment = branch.last_segment

    def list_repository_keys(self) -> list[int]:
        """Omits those that were unreadable or empty."""
        return [repository.key for repository, _ in self._listings]

    def list_system_ids(self) -> set[int]:
        return {backup.system_id for backup in self.list_backups(None)}

    def list_backups(self, target_time: datetime.datetime | None) -> list[Backup]:
        """Returns those that were complete at `target_time`, the newest first."""
        return sorted((backup for repository, _ in self._listings for backup in repository.backups
                       if backup.timeline not in self._ignored_timelines
                       and (not target_time or backup.stop_time + 1 <= target_time.timestamp())),
                      key=lambda backup: -backup.stop_time)

    def list_branches(self, min_timeline: int) -> list[Branch]:
        """Returns one for each timeline that has a segment, the newest first."""
        return [Branch(self._fetch_history(timeline), segment)
                for timeline in range(self.highest_timeline, min_timeline - 1, -1)
                if timeline not in self._ignored_timelines
                and (segment := next(self.list_segments(timeline, reverse=True), None))]

    def read_commit_times(self, segment: str, start_lsn: int,
                          data_directory: Path) -> list[datetime.datetime]:
        """Omits those before `start_lsn`. Aborts count, since a recovery can end at them too."""
        path = data_directory.parent / segment
        read_output(*list_get_arguments(data_directory), segment, str(path))
        is_first = get_segment_number(segment) == start_lsn // WAL_SEGMENT_BYTES
        records = subprocess.run(
            [self._config.postgres_directory / "pg_waldump", "--rmgr=Transaction", str(path),
             *[f"--start={start_lsn >> 32:X}/{start_lsn & 0xFFFFFFFF:X}"] * is_first],
            capture_output=True, text=True, env=os.environ | {"TZ": "UTC"}).stdout
        path.unlink()
        return [datetime.datetime.fromisoformat(time + "Z")
                for time in re.findall(r"desc: (?:COMMIT|ABORT) (\S+ \S+) UTC", records)]

    def list_segments(self, timeline: int, reverse: bool = False) -> Iterator[str]:
        for directory in sorted({name for _, names in self._listings for name in names
                                 if re.fullmatch(f"{timeline:08X}[0-9A-F]{{8}}", name)},
                                reverse=reverse):
            yield from sorted({segment for repository, names in self._listings if directory in names
                               for segment in repository.list_segments(directory)}, reverse=reverse)

    def _fetch_history(self, timeline: int) -> History:
        """Without its history file, a timeline can be restored from its own backups."""
        return next((repository.fetch_history(timeline) for repository, names in self._listings
                     if format_history_file_name(timeline) in names), History(timeline))


def list_get_arguments(data_directory: Path) -> list[str]:
    return [f"--pg1-path={data_directory}", "--no-archive-async", "archive-get"]


def select_branch(branches: list[Branch], live_timeline: int) -> Branch:
    """Returns the branch that has the most of `live_timeline`, and of those the newest. After a
    failover, only the next timeline's first segment holds the last commits."""
    return max(branches, key=lambda branch: (branch.get_timeline_end(live_timeline),
                                             branch.history.timeline))
