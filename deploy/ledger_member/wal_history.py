"""Tells which WAL files make up a timeline, given its history file."""

import dataclasses
import re
from pathlib import Path

from timeline_history import WAL_SEGMENT_BYTES, parse_lsn

SEGMENT_PATTERN = "[0-9A-F]{24}"
FAILOVER_REASON = "no recovery target specified"  # In a history file. Also of an accepted loss.
# In a history file, before the entry of a timeline that ended with a loss. PostgreSQL writes at
# most two newlines in a row.
LOSS_MARK = "\n\n\n"


def get_timeline(file_name: str) -> int:
    return int(file_name[:8], 16)


def get_segment_number(segment: str) -> int:
    return (int(segment[8:16], 16) << 32) // WAL_SEGMENT_BYTES + int(segment[16:24], 16)


def format_history_file_name(timeline: int) -> str:
    return f"{timeline:08X}.history"


@dataclasses.dataclass(frozen=True)
class History:
    timeline: int
    content: str = ""  # Of the history file. Timeline 1 has none.

    def list_entries(self) -> list[tuple[int, int, str]]:
        """Returns each ancestor's timeline, end LSN and reason for ending, the oldest first."""
        return [(int(timeline), parse_lsn(lsn), reason) for timeline, lsn, reason
                in re.findall(r"^(\d+)\t(\S+)\t(.*)$", self.content, re.MULTILINE)]

    def get_switch_points(self) -> dict[int, int]:
        """A recovery that stops before its target timeline begins still lists that timeline, and
        then a later entry has a lower LSN."""
        entries = self.list_entries()
        return {timeline: min(lsn for _, lsn, _ in entries[index:])
                for index, (timeline, _, _) in enumerate(entries)}

    def find_loss_lsn(self, min_timeline: int) -> int | None:
        """Returns the first switch point from `min_timeline` on that was an accepted loss."""
        switch_points = self.get_switch_points()
        return next((parse_lsn(lsn) for timeline, lsn
                     in re.findall(LOSS_MARK + r"(\d+)\t(\S+)\t", self.content)
                     if int(timeline) >= min_timeline
                     and switch_points[int(timeline)] == parse_lsn(lsn)), None)

    def has_restore_or_loss(self, min_timeline: int) -> bool:
        """Returns whether a timeline from `min_timeline` on ended otherwise than by a failover."""
        return self.find_loss_lsn(min_timeline) is not None or any(
            timeline >= min_timeline and reason != FAILOVER_REASON
            for timeline, _, reason in self.list_entries())

    def get_start_lsn(self) -> int:
        return max(self.get_switch_points().values(), default=0)

    def contains_position(self, timeline: int, lsn: int) -> bool:
        return timeline == self.timeline or lsn <= self.get_switch_points().get(timeline, -1)

    def contains_segment(self, segment: str) -> bool:
        """The segment in which a timeline ends belongs to the next one, which has a copy of it."""
        return self.format_segment(get_segment_number(segment)) == segment

    def format_segment(self, number: int) -> str:
        timeline = next((timeline for timeline, lsn in self.get_switch_points().items()
                         if number < lsn // WAL_SEGMENT_BYTES), self.timeline)
        high, low = divmod(number * WAL_SEGMENT_BYTES, 1 << 32)
        return f"{timeline:08X}{high:08X}{low // WAL_SEGMENT_BYTES:08X}"


def read_latest_history(wal_directory: Path) -> History:
    path = max(wal_directory.glob("????????.history"), default=None)
    return History(get_timeline(path.name), path.read_text()) if path else History(1)
