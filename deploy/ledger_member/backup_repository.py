"""The repositories of pgBackRest, as src/ledger_member/backup/repository.h reads them."""

import dataclasses

from member_command import call_member
from wal_history import History


def build_backup_command(*arguments: str) -> list[str]:
    return list(call_member("member.build_backup_command", *arguments))


def read_output(*arguments: str) -> str:
    """Runs pgBackRest. Raises OSError if it fails or hangs."""
    return str(call_member("member.read_backup_output", *arguments))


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
    key: int
    error: str = ""  # Why it cannot be read.
    backups: tuple[Backup, ...] = ()  # The oldest first.
    archive_id: str = ""
    last_segment: str = ""
    system_id: int = 0  # Of the ledger that it belongs to, if any.
    has_timed_out: bool = False

    def list_archive(self) -> list[str]:
        """Returns the history files, and a directory for each prefix of 16 digits of the
        segments."""
        return self.list_segments("")

    def list_segments(self, directory: str) -> list[str]:
        return list(call_member("repository.list_archive", self.key, self.archive_id, directory))

    def fetch_history(self, timeline: int) -> History:
        return History(timeline, call_member("repository.fetch_history_file", self.key,
                                             self.archive_id, timeline))


def fetch_repositories() -> list[Repository]:
    return [Repository(**entry | {"backups": tuple(Backup(**item) for item in entry["backups"])})
            for entry in call_member("member.fetch_repositories")]
