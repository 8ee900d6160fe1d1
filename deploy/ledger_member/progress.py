"""Detects a local standby that makes no progress toward streaming from the primary."""

import contextlib
import re
import time

import psutil  # type: ignore[import]

from member_config import MemberConfig
from observer import Observation

STALL_TIMEOUT_SECONDS = 40  # Exceeds max_standby_streaming_delay.
MAX_SECONDS_PER_POLL = 3  # So that a frozen machine does not time out.


def list_server_processes(config: MemberConfig) -> list[psutil.Process]:
    """Returns the postmaster, followed by its children."""
    with contextlib.suppress(OSError, ValueError, psutil.Error):
        pid = int((config.data_directory / "postmaster.pid").read_text().partition("\n")[0])
        if (postmaster := psutil.Process(pid)).name() == "postgres":  # The file may be stale.
            return [postmaster, *postmaster.children()]
    return []


def find_startup_process(config: MemberConfig) -> tuple[int, str] | None:
    """Returns its PID and the WAL segment that it replays, which is "" until the first one."""
    for process in list_server_processes(config):
        with contextlib.suppress(psutil.Error):
            if match := re.search(r": startup\b.*?([0-9A-F]{16})?\s*$",
                                  " ".join(process.cmdline())):
                return process.pid, match[1] or ""
    return None


class ProgressTracker:
    def __init__(self) -> None:
        self._marks: dict[str, object] = {}
        self._startup_process: tuple[int, str] | None = None
        self._stalled_seconds = 0.0
        self._poll_time = time.monotonic()
        self._segments: set[str] = set()  # A replay that keeps failing repeats these.

    def reset(self) -> None:
        self._stalled_seconds = 0.0
        self._segments.clear()

    def is_stalled(self, local: Observation, primary: Observation,
                   startup_process: tuple[int, str] | None) -> bool:
        """Records one poll. Returns true after STALL_TIMEOUT_SECONDS without progress."""
        position, primary_position = local.report.position, primary.report.position
        is_current = (position and primary_position and local.timeline == primary.timeline
                      and position.contains(primary_position))
        # Before the replay, PostgreSQL syncs the data directory, which may take long.
        is_syncing = (startup_process and startup_process == self._startup_process
                      and not startup_process[1])
        current = {"position": position, "replay_lsn": local.replay_lsn}
        segment = startup_process[1] if startup_process else ""
        is_new_segment = not position and segment and segment not in self._segments
        self._segments = set() if position else self._segments | {segment}
        marks = self._marks | {name: value for name, value in current.items() if value}
        has_progressed = is_current or is_new_segment or marks != self._marks
        self._marks, self._startup_process = marks, startup_process
        previous_time, self._poll_time = self._poll_time, time.monotonic()
        if has_progressed:
            self._stalled_seconds = 0.0
        elif not is_syncing:
            self._stalled_seconds += min(self._poll_time - previous_time, MAX_SECONDS_PER_POLL)
        return self._stalled_seconds >= STALL_TIMEOUT_SECONDS
