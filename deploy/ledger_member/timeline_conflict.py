"""Refuses a restore if the newest timeline of the archive may be that of other hosts.

A restore on new hosts keeps the ledger's system id, so the old hosts can still archive to the same
repository. Only the operator knows which hosts served the clients.
"""

import functools
from pathlib import Path

from branch_selection import CommitReader
from member_command import call_member
from restore_plan import Archive, Branch, select_branch
from wal_history import WalPosition


def fetch_system_id() -> str:
    return str(call_member("member.fetch_system_id"))


def fetch_confirmed_position() -> WalPosition | None:
    fields = call_member("member.fetch_confirmed_position")
    return WalPosition(tuple(fields[0]), fields[1]) if fields else None


def fetch_ledger_position(archive: Archive) -> WalPosition | None:
    """Returns the confirmed position in etcd, if it is that of the ledger of `archive`."""
    if fetch_system_id() not in map(str, archive.list_system_ids()):
        return None
    return fetch_confirmed_position()


def describe_overlap(reader: CommitReader, branches: list[Branch]) -> str:
    """Returns "" unless a ledger failed over or committed after a restore had superseded it."""
    find_end_time = functools.cache(reader.find_end_time)
    for origin in sorted({branch.find_origin_timeline() for branch in branches
                          if branch.history.has_restore_or_loss(1)}):
        start_time = reader.find_start_time(select_branch(branches, origin), origin)
        for branch in branches:
            if branch.find_origin_timeline() < origin and (
                    branch.history.timeline > origin
                    or (start_time and (find_end_time(branch) or start_time) > start_time)):
                return (f"timeline {branch.history.timeline} was written after the restore or "
                        f"accepted loss that began timeline {origin}")
    return ""


def describe_branch(reader: CommitReader, branch: Branch, position: WalPosition | None) -> str:
    is_local = position and branch.end_position.switch_points == position.switch_points
    return (f"timeline {branch.history.timeline}: ancestors {branch.list_timelines()[:-1]}, "
            f"last commit {reader.find_end_time(branch) or 'unknown'}"
            + (", last used by these hosts" if is_local else ""))


def require_unambiguous_timeline(archive: Archive, data_directory: Path) -> None:
    if archive.selected_timeline:
        return
    reader, branches = CommitReader(archive, data_directory), archive.list_branches(1)
    position = fetch_ledger_position(archive)
    conflict = (f"timeline {branches[0].history.timeline} lacks commits that this ledger confirmed"
                if position and branches[0].diverges_before(position)
                else describe_overlap(reader, branches))
    if conflict:
        raise OSError("\n  ".join([
            f"{conflict}, as when other hosts archive to the same repository; nothing was "
            "restored. Pass --timeline with the last timeline of the hosts that served clients:",
            *(describe_branch(reader, branch, position) for branch in branches)]))
