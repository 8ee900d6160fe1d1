"""Which branch and base backup a restore follows, and when it reports later WAL."""

import dataclasses
import types

import pytest

import point_in_time_restore
import restore_plan
import timeline_conflict
import wal_replay
from backup_repository import Backup, Repository
from restore_plan import Branch, select_branch
from wal_history import History, WalPosition

# Timeline 2 was abandoned.
FAILOVER = History(3, "1\t0/5000100\tno recovery target specified\n")
DAY_SECONDS = 86400
NOW = 100 * DAY_SECONDS


def format_segment(timeline, number):
    return History(timeline).format_segment(number)


def make_backup(backup_type, age_days, timeline=1, segment_number=3):
    start_time = NOW - int(age_days * DAY_SECONDS)
    return Backup(1, "label", backup_type, start_time, start_time + 1,
                  format_segment(timeline, segment_number), timeline, segment_number << 24, 7)


def test_restore_refuses_repositories_of_different_ledgers(monkeypatch):
    monkeypatch.setattr(restore_plan, "fetch_repositories", lambda: [
        Repository(1, system_id=7), Repository(2), Repository(3, system_id=8)])

    with pytest.raises(OSError, match="different ledgers.*repo1 has 7, repo3 has 8"):
        restore_plan.Archive(types.SimpleNamespace(backup_config_file="pgbackrest.conf"))


@pytest.mark.parametrize("system_id, position, is_complete", [
    ("7", WalPosition((0x5000100,), 0x6FFFF00), True),
    ("7", WalPosition((0x5000100,), 0x7000000), True),
    ("7", WalPosition((0x5000100,), 0x7000100), False),
    ("7", WalPosition((0x5000100, 0x6000100), 0x6000200), False),
    ("7", None, False), ("8", WalPosition((), 0x3000100), False), ("", None, False)])
def test_an_empty_repository_is_ignored_only_if_the_others_have_the_confirmed_position(
        monkeypatch, tmp_path, system_id, position, is_complete):
    segment = format_segment(3, 6)
    monkeypatch.setattr(restore_plan, "fetch_repositories", lambda: [
        Repository(1, "", (make_backup("full", 0),), "15-1", segment, 7),
        Repository(2)])
    monkeypatch.setattr(Repository, "list_archive", lambda _: ["00000003.history", segment[:16]])
    monkeypatch.setattr(Repository, "list_segments", lambda *_: [segment])
    monkeypatch.setattr(Repository, "fetch_history", lambda *_: FAILOVER)
    monkeypatch.setattr(timeline_conflict, "fetch_system_id", lambda: system_id)
    monkeypatch.setattr(timeline_conflict, "fetch_confirmed_position", lambda: position)
    config = types.SimpleNamespace(state_directory=tmp_path)

    problem = "".join(
        point_in_time_restore.describe_later_wal(config, restore_plan.Archive(config)))

    assert problem == "" if is_complete else "repo2 is empty or not mounted" in problem


@pytest.mark.parametrize("lsn, is_reported", [(0x6000100, False), (0x7000000, False),
                                              (0x7000100, True), (0x8000000, True)])
def test_etcd_reveals_wal_that_was_never_archived(monkeypatch, tmp_path, lsn, is_reported):
    archive = types.SimpleNamespace(
        unreadable_keys=[], empty_keys=[], selected_timeline=None, highest_timeline=3,
        list_branches=lambda _: [Branch(FAILOVER, format_segment(3, 6))])
    monkeypatch.setattr(point_in_time_restore, "fetch_ledger_position",
                        lambda *_: WalPosition((0x5000100,), lsn))

    problems = point_in_time_restore.describe_later_wal(
        types.SimpleNamespace(state_directory=tmp_path), archive)

    assert ["never archived" in problem for problem in problems] == [True] * is_reported


def test_an_abandoned_timeline_hides_no_unarchived_segment(monkeypatch, tmp_path):
    archive = types.SimpleNamespace(
        unreadable_keys=[], empty_keys=[], selected_timeline=None, highest_timeline=3,
        list_branches=lambda _: [Branch(FAILOVER, format_segment(3, 20))])
    monkeypatch.setattr(point_in_time_restore, "fetch_ledger_position",
                        lambda *_: WalPosition((0x5000100, 0x7000100), 0xA000000))

    problems = point_in_time_restore.describe_later_wal(
        types.SimpleNamespace(state_directory=tmp_path), archive)

    assert ["never archived" in problem for problem in problems] == [True]


@pytest.mark.parametrize("timeline, position, is_reported", [
    (2, WalPosition((0x5000100,), 0x14000100), False),
    (2, WalPosition((0x5000100,), 0x15000000), False),
    (2, WalPosition((0x5000100,), 0x15000100), True),
    (3, WalPosition((0xC000100, 0x5000100), 0x14000100), False),  # Began with a restore.
    (3, WalPosition((0x5000100, 0x9000000), 0xC000000), True),  # Was abandoned by a restore.
    (2, WalPosition((0x5000100, 0x7000100), 0xC000000), True)])  # By one from another repository.
def test_an_archive_without_a_history_file_is_refused_only_if_it_lacks_wal(
        monkeypatch, tmp_path, timeline, position, is_reported):
    archive = types.SimpleNamespace(
        unreadable_keys=[], empty_keys=[], selected_timeline=None, highest_timeline=timeline,
        list_branches=lambda _: [Branch(History(timeline), format_segment(timeline, 20))],
        list_backups=lambda _: [make_backup("full", 0, timeline, number) for number in (15, 9)])
    monkeypatch.setattr(point_in_time_restore, "fetch_ledger_position", lambda *_: position)

    problems = point_in_time_restore.describe_later_wal(
        types.SimpleNamespace(state_directory=tmp_path), archive)

    assert ["never archived" in problem for problem in problems] == [True] * is_reported


def test_an_empty_repository_is_reported_if_the_others_lack_the_history_file(monkeypatch, tmp_path):
    archive = types.SimpleNamespace(
        unreadable_keys=[], empty_keys=[1], selected_timeline=None, highest_timeline=2,
        list_branches=lambda _: [Branch(History(2), format_segment(2, 20))],
        list_backups=lambda _: [make_backup("full", 0, 2, 9)])
    # Nothing in the archive shows that this switch point is that of timeline 2.
    monkeypatch.setattr(point_in_time_restore, "fetch_ledger_position",
                        lambda *_: WalPosition((0x5000100,), 0xA000000))

    problems = point_in_time_restore.describe_later_wal(
        types.SimpleNamespace(state_directory=tmp_path), archive)

    assert ["repo1 is empty" in problem for problem in problems] == [True]


@pytest.mark.parametrize("damaged_count", range(5))
def test_a_damaged_backup_hides_no_intact_one(monkeypatch, tmp_path, damaged_count):
    backups = [dataclasses.replace(make_backup("full", age), repository_key=key, label=label)
               for age, (key, label) in enumerate([(1, "a"), (1, "c"), (2, "b"), (2, "d")])]
    attempts = []

    def build_restore_command(_path_option, _repository_option, set_option, *_):
        attempts.append(set_option.removeprefix("--set="))
        return ["true" if len(attempts) > damaged_count else "false"]

    monkeypatch.setattr(wal_replay, "build_backup_command", build_restore_command)

    candidates = wal_replay.BaseBackups(list(backups))
    if damaged_count == len(backups):
        with pytest.raises(wal_replay.RestoreError, match="no base backup"):
            candidates.restore_files(tmp_path / "data")
    else:
        assert candidates.restore_files(tmp_path / "data").label == attempts[-1]

    assert attempts == list("abcd")[:damaged_count + 1]


def test_an_unreadable_repository_hides_no_other_reason_for_a_choice(monkeypatch, tmp_path):
    monkeypatch.setattr(restore_plan, "fetch_repositories",
                        lambda: [Repository(1, "unreadable"), Repository(2)])
    monkeypatch.setattr(point_in_time_restore, "fetch_ledger_position", lambda *_: None)
    config = types.SimpleNamespace(state_directory=tmp_path)

    with pytest.raises(OSError, match="repo1 cannot be read.*repo2 is empty"):
        point_in_time_restore.restore_target(config, restore_plan.Archive(config), None, None,
                                             tmp_path)


@pytest.mark.parametrize("last_number, expected_timeline", [(4, 3), (5, 1)])
def test_restore_follows_the_branch_with_most_of_the_live_timeline(last_number, expected_timeline):
    branches = [Branch(FAILOVER, format_segment(3, 9)),
                Branch(History(1), format_segment(1, last_number))]

    assert select_branch(branches, 1).history.timeline == expected_timeline
