"""Finds the branch of the archive that holds the ledger's state at a time."""

import dataclasses
import datetime
import logging
from collections.abc import Iterator
from pathlib import Path

from restore_plan import Archive, Branch, select_branch
from wal_history import FAILOVER_REASON, WAL_SEGMENT_BYTES, get_segment_number


class CommitReader:
    """pgBackRest needs a restored `data_directory` to read WAL."""

    def __init__(self, archive: Archive, data_directory: Path) -> None:
        self._archive, self._data_directory = archive, data_directory

    def find_start_time(self, branch: Branch, timeline: int) -> datetime.datetime | None:
        """Returns the time of the first commit of `branch` from `timeline` on."""
        start_lsn = max((lsn for ancestor, lsn in branch.history.get_switch_points().items()
                         if ancestor < timeline), default=0)
        for segment in self._list_segments(branch, start_lsn):
            if times := self.read_commit_times(segment, start_lsn):
                return times[0]
        return None

    def find_end_time(self, branch: Branch) -> datetime.datetime | None:
        """Returns the time of the last readable commit of the last timeline of `branch`."""
        for segment in self._archive.list_segments(branch.history.timeline, reverse=True):
            if times := self.read_commit_times(segment, branch.history.get_start_lsn()):
                return max(times)
        return None

    def _list_segments(self, branch: Branch, start_lsn: int) -> Iterator[str]:
        for timeline in branch.list_timelines():
            if branch.get_timeline_end(timeline) > start_lsn:
                yield from (segment for segment in self._archive.list_segments(timeline)
                            if branch.history.contains_segment(segment)
                            and get_segment_number(segment) >= start_lsn // WAL_SEGMENT_BYTES)

    def read_commit_times(self, segment: str, start_lsn: int) -> list[datetime.datetime] | None:
        """Returns None if `segment` is unreadable. A replay that needs it then fails too."""
        try:
            return self._archive.read_commit_times(segment, start_lsn, self._data_directory)
        except OSError as error:
            logging.warning("%s", error)
            return None


class BranchSelector:
    def __init__(self, archive: Archive, branches: list[Branch], target_time: datetime.datetime,
                 data_directory: Path) -> None:
        self._archive, self._branches = archive, branches
        self._target_time, self._reader = target_time, CommitReader(archive, data_directory)

    def select_target_branch(self, backup_timeline: int) -> Branch:
        """A timeline that lasted for less than a segment is only in those of its descendants."""
        timelines = {timeline for branch in self._branches for timeline in branch.list_timelines()
                     if timeline > backup_timeline}
        live_timeline = next(filter(self._began_before_target, sorted(timelines, reverse=True)),
                             backup_timeline)
        branch = select_branch(self._branches, live_timeline)
        # A primary that was cut off has archived WAL that its successor lacks. The restore includes
        # it, since releases up to 0.6.0 did not tell a failover from an accepted loss.
        ends_before_target = (
            branch.history.timeline == live_timeline and not self._may_have_later_commit(branch)
            and any(self._took_over_after_target(successor, live_timeline)
                    for successor in self._branches))
        return dataclasses.replace(branch, ends_before_target=ends_before_target,
                                   loss_lsn=branch.history.find_loss_lsn(live_timeline))

    def _began_before_target(self, timeline: int) -> bool:
        start_time = self._reader.find_start_time(select_branch(self._branches, timeline), timeline)
        return start_time is not None and start_time <= self._target_time

    def _took_over_after_target(self, successor: Branch, timeline: int) -> bool:
        """Returns whether continuous WAL shows that it committed nothing from its failover from
        `timeline` until the target."""
        switch_lsn = successor.get_timeline_end(timeline)
        if (timeline, switch_lsn, FAILOVER_REASON) not in successor.history.list_entries():
            return False
        loss_lsn = successor.history.find_loss_lsn(timeline)
        for number in range(switch_lsn // WAL_SEGMENT_BYTES,
                            (loss_lsn or successor.end_lsn) // WAL_SEGMENT_BYTES):
            times = self._reader.read_commit_times(successor.history.format_segment(number),
                                                   switch_lsn)
            if times != []:
                return times is not None and times[0] > self._target_time
        return False

    def _may_have_later_commit(self, branch: Branch) -> bool:
        for segment in self._archive.list_segments(branch.history.timeline, reverse=True):
            times = self._reader.read_commit_times(segment, branch.history.get_start_lsn())
            if times != []:
                return times is None or max(times) > self._target_time
        return False
