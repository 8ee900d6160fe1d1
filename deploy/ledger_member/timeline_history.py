"""Reads PostgreSQL's timeline history files, and removes those that would mislead a recovery."""

import logging
import os
import re
import subprocess
import tempfile
from pathlib import Path

from member_config import MemberConfig

WAL_SEGMENT_BYTES = 16 << 20
PAGE_MAGIC_BYTES = 2
NO_RECORD_PATTERN = "could not find (file|a valid record)|error in WAL record"


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def list_switch_points(history: str) -> list[str]:
    return [line.split()[1] for line in history.splitlines() if line.strip()[:1].isdigit()]


def run_program(config: MemberConfig, name: str,
                *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([config.postgres_directory / name, *arguments], capture_output=True,
                          text=True, env=os.environ | {"LC_ALL": "C"})


def read_control_timeline(config: MemberConfig) -> int:
    """Returns the latest timeline that has reached the data files."""
    result = run_program(config, "pg_controldata", str(config.data_directory))
    timelines = re.findall(r"(?:'s TimeLineID|loc's timeline): +(\d+)", result.stdout)
    if not timelines:
        raise OSError(f"pg_controldata failed: {result.stderr}")
    return max(map(int, timelines))


def has_page_header(segment_path: Path) -> bool:
    with segment_path.open("rb") as segment:
        return any(segment.read(PAGE_MAGIC_BYTES))


def has_wal_record(config: MemberConfig, timeline: int, lsn: str) -> bool:
    # pg_waldump reads the segment size from any file of its directory, and fails on one that is
    # only preallocated.
    paths = list(filter(has_page_header,
                        config.data_directory.glob(f"pg_wal/{timeline:08X}{'?' * 16}")))
    if not paths:
        return False
    with tempfile.TemporaryDirectory() as directory:
        for path in paths:
            Path(directory, path.name).symlink_to(path.absolute())
        result = run_program(config, "pg_waldump", f"--path={directory}",
                             f"--timeline={timeline}", f"--start={lsn}", "--limit=1")
    if result.returncode != 0 and not re.search(NO_RECORD_PATTERN, result.stderr):
        raise OSError(f"pg_waldump failed: {result.stderr}")
    return result.returncode == 0


def remove_unreached_timelines(config: MemberConfig) -> None:
    """Removes the history files of later timelines of which this member has no WAL. Requires that
    PostgreSQL is stopped.

    A standby fetches them even if it has diverged. At its next start, PostgreSQL would then exit,
    or replay the diverged WAL and report its end as a position on the later timeline."""
    control_timeline = read_control_timeline(config)
    for path in sorted(config.data_directory.glob("pg_wal/????????.history"), reverse=True):
        timeline = int(path.stem, 16)
        switch_points = list_switch_points(path.read_text())
        if timeline <= control_timeline or (
                switch_points and has_wal_record(config, timeline, switch_points[-1])):
            return
        logging.info("removing %s: this member has no WAL of that timeline", path.name)
        path.unlink()
