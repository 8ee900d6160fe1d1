"""Which branch of the archive a restore follows, and whether it replays all of it."""

import pytest

from branch_selection import BranchSelector, CommitReader
from member_command import call_member
from restore_plan import Branch
from timeline_conflict import describe_overlap
from wal_history import FAILOVER_REASON, History, get_timeline, read_latest_history

RESTORE_REASON = "before 2027-01-31 09:00:00+00"


class FakeArchive:
    """Integers stand for times. An LSN has its segment's number above bit 24."""

    def __init__(self):
        self.branches = []
        self.commits = {}  # The time by the LSN, by the segment. None if that is unreadable.

    def add_timeline(self, timeline, entries, commits):
        history = History(timeline, "".join(f"{ancestor}\t0/{lsn:X}\t{reason}\n"
                                            for ancestor, lsn, reason in entries))
        for lsn, time in commits.items():
            self.commits.setdefault(history.format_segment(lsn >> 24), {})[lsn] = time
        self.branches.insert(0, Branch(history, history.format_segment(max(commits) >> 24)))

    def list_segments(self, timeline, reverse=False):
        return sorted((segment for segment in self.commits if get_timeline(segment) == timeline),
                      reverse=reverse)

    def read_commit_times(self, segment, start_lsn, data_directory):
        if self.commits.get(segment) is None:
            raise OSError(f"{segment} is unreadable")
        return [time for lsn, time in self.commits[segment].items() if lsn >= start_lsn]

    def select_branch(self, target_time):
        branch = BranchSelector(self, self.branches, target_time, None).select_target_branch(1)
        return branch.history.timeline, branch.ends_before_target


def create_forked_archive(reason):
    archive = FakeArchive()
    archive.add_timeline(1, [], {0x5000100: 10, 0x5000300: 20})
    archive.add_timeline(2, [(1, 0x5000200, reason)], {0x5000100: 10, 0x5000200: 40, 0x6000100: 50})
    return archive


@pytest.mark.parametrize("target_time, expected", [
    (15, (1, False)), (20, (1, True)), (39, (1, True)), (40, (2, False)), (60, (2, False))])
def test_only_a_time_without_a_primary_replays_a_whole_branch(target_time, expected):
    assert create_forked_archive(FAILOVER_REASON).select_branch(target_time) == expected


def test_a_restore_does_not_prove_the_end_of_its_parent():
    assert create_forked_archive(RESTORE_REASON).select_branch(30) == (1, False)


def test_an_accepted_loss_does_not_prove_the_end_of_its_parent(tmp_path):
    call_member("wal.mark_accepted_loss", tmp_path)
    archive = create_forked_archive(FAILOVER_REASON)
    successor = archive.branches[0]
    history = History(2, (tmp_path / "00000001.history").read_text() + "\n"
                      + successor.history.content)
    archive.branches[0] = Branch(history, successor.last_segment)

    assert archive.select_branch(30) == (1, False)
    assert [history.find_loss_lsn(timeline) for timeline in (1, 2)] == [0x5000200, None]


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("lost_timeline", [1, 2, 3])
def test_the_mark_of_a_loss_adds_no_entry_to_the_history(tmp_path, lost_timeline, is_restore):
    for timeline in (1, 2, 3):
        if timeline == lost_timeline and not is_restore:
            call_member("wal.mark_accepted_loss", tmp_path)
        parent_file = tmp_path / f"{timeline:08X}.history"
        (tmp_path / f"{timeline + 1:08X}.history").write_text(  # As PostgreSQL does.
            (parent_file.read_text() + "\n" if parent_file.exists() else "")
            + f"{timeline}\t0/{timeline}\t{FAILOVER_REASON}\n")
        if timeline == lost_timeline and is_restore:
            call_member("wal.mark_last_switch_as_loss", tmp_path)
    history = read_latest_history(tmp_path)

    assert [line.split()[1] for line in history.content.splitlines() if line] == [
        "0/1", "0/2", "0/3"]
    assert history.find_loss_lsn(1) == lost_timeline
    assert history.find_loss_lsn(lost_timeline + 1) is None


@pytest.mark.parametrize("timeline", [1, 2])
def test_unreadable_wal_does_not_prove_a_time_without_a_primary(timeline):
    archive = create_forked_archive(FAILOVER_REASON)
    archive.commits[History(timeline).format_segment(5)] = None

    assert archive.select_branch(30) == (1, False)


@pytest.mark.parametrize("has_abandoned_segment", [False, True])
def test_a_timeline_without_a_segment_is_found_in_its_longest_descendant(has_abandoned_segment):
    archive = FakeArchive()
    archive.add_timeline(1, [], {0x4000100: 5} | ({0x5000100: 10} if has_abandoned_segment else {}))
    failover = (1, 0x5000200, FAILOVER_REASON)
    commits = {0x5000100: 10, 0x5000200: 20}
    archive.add_timeline(3, [failover, (2, 0x5000400, FAILOVER_REASON)],
                         commits | {0x5000300: 30, 0x5000400: 40})
    archive.add_timeline(4, [failover, (2, 0x5000300, RESTORE_REASON)], commits | {0x5000300: 50})

    assert archive.select_branch(35) == (3, False)


@pytest.mark.parametrize("reason, old_commit_time, has_old_failover, expected_timeline", [
    (RESTORE_REASON, 20, False, None), (RESTORE_REASON, 45, False, 1),
    (RESTORE_REASON, 20, True, 3), (FAILOVER_REASON, 45, False, None),
    (FAILOVER_REASON, 20, True, None)])
@pytest.mark.parametrize("has_new_failover", [False, True])
def test_only_hosts_that_outlive_a_restore_make_the_archive_ambiguous(
        reason, old_commit_time, has_old_failover, has_new_failover, expected_timeline):
    archive, fork = FakeArchive(), (1, 0x5000200, reason)
    archive.add_timeline(1, [], {0x5000100: 10, 0x5000300: old_commit_time})
    archive.add_timeline(2, [fork], {0x5000100: 10, 0x5000200: 40, 0x6000100: 50})
    if has_old_failover:
        archive.add_timeline(3, [(1, 0x6000000, FAILOVER_REASON)], {0x6000100: 30})
    if has_new_failover:
        archive.add_timeline(4, [fork, (2, 0x7000000, FAILOVER_REASON)], {0x7000100: 70})

    conflict = describe_overlap(CommitReader(archive, None), archive.branches)

    assert (int(conflict.split()[1]) if conflict else None) == expected_timeline


def test_a_timeline_that_is_older_than_its_repository_is_not_ambiguous():
    archive = FakeArchive()
    archive.add_timeline(3, [], {0x7000100: 10})  # Its history file was never archived.
    archive.add_timeline(4, [(1, 0x5000000, RESTORE_REASON), (2, 0x6000000, FAILOVER_REASON),
                             (3, 0x8000000, FAILOVER_REASON)], {0x8000100: 20})

    assert not describe_overlap(CommitReader(archive, None), archive.branches)
