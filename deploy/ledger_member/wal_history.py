"""The types of src/ledger_member/rules/ that describe WAL, for a restore."""

import dataclasses
from pathlib import Path
from typing import Any

from member_command import call_member, call_pure_function

WAL_SEGMENT_BYTES = 16 << 20
SEGMENT_PATTERN = "[0-9A-F]{24}"
FAILOVER_REASON = "no recovery target specified"  # In a history file. Also of an accepted loss.


def get_timeline(file_name: str) -> int:
    return int(file_name[:8], 16)


def get_segment_number(segment: str) -> int:
    return (int(segment[8:16], 16) << 32) // WAL_SEGMENT_BYTES + int(segment[16:24], 16)


def format_history_file_name(timeline: int) -> str:
    return f"{timeline:08X}.history"


@dataclasses.dataclass(frozen=True)
class WalPosition:
    switch_points: tuple[int, ...]  # The LSN at which each earlier timeline ended.
    lsn: int

    def contains(self, other: "WalPosition") -> bool:
        return bool(call_pure_function("position.contains", self.switch_points, self.lsn,
                                       other.switch_points, other.lsn))


@dataclasses.dataclass(frozen=True)
class History:
    timeline: int
    content: str = ""  # Of the history file. Timeline 1 has none.

    def list_entries(self) -> list[tuple[int, int, str]]:
        """Returns each ancestor's timeline, end LSN and reason for ending, the oldest first."""
        return [(timeline, lsn, reason) for timeline, lsn, reason, _ in self._call("list_entries")]

    def get_switch_points(self) -> dict[int, int]:
        return {timeline: switch_point for timeline, *_, switch_point in self._call("list_entries")}

    def find_loss_lsn(self, min_timeline: int) -> int | None:
        lsn: int | None = self._call("find_loss_lsn", min_timeline)
        return lsn

    def has_restore_or_loss(self, min_timeline: int) -> bool:
        return bool(self._call("has_restore_or_loss", min_timeline))

    def get_start_lsn(self) -> int:
        return int(self._call("get_start_lsn"))

    def contains_position(self, timeline: int, lsn: int) -> bool:
        return bool(self._call("contains_position", timeline, lsn))

    def contains_segment(self, segment: str) -> bool:
        return self.format_segment(get_segment_number(segment)) == segment

    def format_segment(self, number: int) -> str:
        return str(self._call("format_segment", number))

    def _call(self, method: str, *arguments: int) -> Any:
        return call_pure_function(f"history.{method}", self.timeline, self.content, *arguments)


def read_latest_history(wal_directory: Path) -> History:
    return History(*call_member("wal.read_latest_history", wal_directory))
