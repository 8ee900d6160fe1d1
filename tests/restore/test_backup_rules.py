"""Which WAL files are archived, when a base backup is due, and which branch a restore follows."""

import concurrent.futures
import dataclasses
import os
import sys
import threading
import types
from unittest import mock

import pytest

import backup_status
import base_backup
import point_in_time_restore
import restore_plan
import timeline_conflict
import wal_archiver
import wal_replay
from backup_options import QUEUE_OPTION, get_max_queue_bytes
from backup_repository import Backup, Repository, run_with_timeout
from backup_schedule import DAY_SECONDS, list_backup_arguments, select_backup_type
from base_backup import GapFinder, select_writable_repositories
from election_rule import Report, State, WalPosition
from harness.known_issues import check_known_issue, mark_known_issue
from restore_plan import Branch, select_branch
from wal_history import LOSS_MARK, History, get_segment_number
from wal_push import push_to_repositories

# Timeline 2 was abandoned.
FAILOVER = History(3, "1\t0/5000100\tno recovery target specified\n")
RESTORE = History(4, FAILOVER.content + "\n3\t1/2000000\tbefore 2027-01-31 09:00:00+00\n")
LOSS = History(3, LOSS_MARK + FAILOVER.content)  # Also of a restore without a time.
NOW = 100 * DAY_SECONDS


def format_segment(timeline, number):
    return History(timeline).format_segment(number)


def make_backup(backup_type, age_days, timeline=1, segment_number=3):
    start_time = NOW - int(age_days * DAY_SECONDS)
    return Backup(1, "label", backup_type, start_time, start_time + 1,
                  format_segment(timeline, segment_number), timeline, segment_number << 24, 7)


def test_segment_with_a_switch_point_belongs_to_the_later_timeline():
    segments = [RESTORE.format_segment(number) for number in (4, 5, 257, 258)]
    assert segments == ["000000010000000000000004", "000000030000000000000005",
                        "000000030000000100000001", "000000040000000100000002"]
    assert list(map(get_segment_number, segments)) == [4, 5, 257, 258]


def test_restore_to_before_a_failover_overrides_its_switch_point():
    history = History(4, FAILOVER.content + "\n3\t0/3000100\tbefore 2027-01-31 09:00:00+00\n")

    assert history.get_start_lsn() == 0x3000100
    assert [history.format_segment(number) for number in (2, 3, 5)] == [
        format_segment(1, 2), format_segment(4, 3), format_segment(4, 5)]
    assert not make_backup("full", 0, segment_number=4).is_part_of(history)


@pytest.fixture
def wal_directory(tmp_path, monkeypatch):
    """That of a crashed primary, without status files, just after its promotion."""
    monkeypatch.setattr(wal_archiver, "read_backup_options",
                        lambda _: {"repo1-path": "/backup", QUEUE_OPTION: "16GiB"})
    (tmp_path / "archive_status").mkdir()
    for name in (format_segment(1, 4), format_segment(1, 5), format_segment(1, 6),
                 format_segment(3, 5), format_segment(3, 6), "00000002.history"):
        (tmp_path / name).touch()
    (tmp_path / "00000003.history").write_text(FAILOVER.content)
    return tmp_path


def push_file(path, exit_code):
    return wal_archiver.push_file(None, path, ["sh", "-c", f"exit {exit_code}"])


def test_promotion_queues_only_the_complete_segments_of_earlier_timelines(wal_directory):
    assert not push_file(wal_directory / "00000003.history", exit_code=1)

    assert sorted(path.name for path in (wal_directory / "archive_status").iterdir()) == [
        "000000010000000000000004.ready", "000000010000000000000005.done",
        "000000010000000000000006.done", "00000002.history.done"]


@pytest.mark.parametrize("name, is_pushed", [
    (format_segment(1, 4), True), (format_segment(3, 5), True), ("00000003.history", True),
    (format_segment(3, 5) + ".00000028.backup", True), (format_segment(1, 5), False),
    (format_segment(1, 5) + ".partial", False), (format_segment(2, 4), False),
    ("00000002.history", False)])
def test_files_that_may_conflict_are_not_pushed(wal_directory, name, is_pushed):
    assert push_file(wal_directory / name, exit_code=1) != is_pushed


def test_conflict_is_recorded_and_blocks_nothing(wal_directory, monkeypatch):
    values = []
    monkeypatch.setattr(wal_archiver, "access_key", lambda *_, value: values.append(value))

    assert push_file(wal_directory / format_segment(3, 5), wal_archiver.CONFLICT_EXIT_CODE)
    assert values == [format_segment(3, 5)]


@pytest.mark.parametrize("text, expected", [("16GiB", 16 << 30), ("64mb", 64 << 20),
                                            ("2T", 2 << 40), ("1000", 1000), ("5B", 5)])
def test_queue_limit_is_parsed(text, expected):
    assert get_max_queue_bytes({QUEUE_OPTION: text}) == expected


def test_later_files_reach_one_repository_while_another_hangs(wal_directory):
    names = ["00000003.history", format_segment(1, 4), format_segment(3, 5), format_segment(3, 6)]
    for name in names[:-1]:
        (wal_directory / f"archive_status/{name}.ready").touch()
    pushed_names, has_pushed_all = [], threading.Event()

    def push(key, path):
        if key == 1:
            assert has_pushed_all.wait(60)
            raise TimeoutError
        pushed_names.append(path.name)
        if path.name == names[-2]:
            (wal_directory / f"archive_status/{names[-1]}.ready").touch()
        if path.name == names[-1]:
            has_pushed_all.set()
        return True

    for _ in range(2):
        assert not push_to_repositories(push, [1, 2], wal_directory / names[0])
    assert pushed_names == [*names, names[0]]
    assert push_to_repositories(lambda key, path: True, [1, 2], wal_directory / names[0])


@pytest.mark.parametrize("states, expected", [
    (["own", "empty"], [0, 1]), (["empty", "empty"], [0, 1]), (["failed", "own", "empty"], [1, 2]),
    (["failed", "empty"], []), (["foreign", "empty"], []), (["foreign", "own", "empty"], [1])])
def test_backups_skip_only_repositories_that_may_be_another_ledgers(states, expected):
    repositories = [Repository(None, key, error="unreadable" * (state == "failed"),
                               system_id={"own": 7, "foreign": 8}.get(state))
                    for key, state in enumerate(states)]

    def select_keys(has_tenants):
        return [repository.key for repository
                in select_writable_repositories(repositories, 7, lambda: has_tenants)]

    assert select_keys(has_tenants=False) == expected
    assert select_keys(has_tenants=True) == ([1] if states == ["failed", "empty"] else expected)


def test_restore_refuses_repositories_of_different_ledgers(monkeypatch):
    monkeypatch.setattr(restore_plan, "fetch_repositories", lambda _: [
        Repository(None, 1, system_id=7), Repository(None, 2), Repository(None, 3, system_id=8)])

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
    monkeypatch.setattr(restore_plan, "fetch_repositories", lambda _: [
        Repository(None, 1, "", (make_backup("full", 0),), "15-1", segment, 7),
        Repository(None, 2)])
    monkeypatch.setattr(Repository, "list_archive", lambda _: ["00000003.history", segment[:16]])
    monkeypatch.setattr(Repository, "list_segments", lambda *_: [segment])
    monkeypatch.setattr(Repository, "fetch_history", lambda *_: FAILOVER)
    monkeypatch.setattr(timeline_conflict, "access_key", lambda *_, quorum: system_id)
    monkeypatch.setattr(timeline_conflict, "fetch_confirmed_position", lambda _: position)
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

    def build_restore_command(_config, _path_option, _repository_option, set_option, *_):
        attempts.append(set_option.removeprefix("--set="))
        return ["true" if len(attempts) > damaged_count else "false"]

    monkeypatch.setattr(wal_replay, "build_backup_command", build_restore_command)

    if damaged_count == len(backups):
        with pytest.raises(wal_replay.RestoreError, match="no base backup"):
            wal_replay.restore_files(None, backups, tmp_path / "data")
    else:
        assert wal_replay.restore_files(None, backups, tmp_path / "data").label == attempts[-1]

    assert attempts == list("abcd")[:damaged_count + 1]


def test_an_unreadable_repository_hides_no_other_reason_for_a_choice(monkeypatch, tmp_path):
    monkeypatch.setattr(restore_plan, "fetch_repositories",
                        lambda _: [Repository(None, 1, "unreadable"), Repository(None, 2)])
    monkeypatch.setattr(point_in_time_restore, "fetch_ledger_position", lambda *_: None)
    config = types.SimpleNamespace(state_directory=tmp_path)

    with pytest.raises(OSError, match="repo1 cannot be read.*repo2 is empty"):
        point_in_time_restore.restore_target(config, restore_plan.Archive(config), None, None,
                                             tmp_path)


INCOMPLETE_BACKUP_FILE = "backup/moeserve/20270101-000000F/pg_data/PG_VERSION.zst"
TEMPORARY_INFO_FILE = "archive/moeserve/archive.info.pgbackrest.tmp"


@pytest.mark.parametrize("file_names, is_stale, is_moved", [
    ([INCOMPLETE_BACKUP_FILE], True, True),
    ([TEMPORARY_INFO_FILE], True, True),
    ([TEMPORARY_INFO_FILE], False, False),
    ([INCOMPLETE_BACKUP_FILE, "archive/moeserve/archive.info"], True, False),
    ([INCOMPLETE_BACKUP_FILE, "backup/moeserve/backup.info.copy"], True, False)])
def test_only_the_stale_files_of_an_uninitialized_repository_are_moved(
        monkeypatch, tmp_path, file_names, is_stale, is_moved):
    for name in file_names:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    for path in tmp_path.rglob("*"):
        os.utime(path, (0, 0) if is_stale else None)
    monkeypatch.setattr(base_backup, "read_backup_options", lambda _: {
        "repo1-path": str(tmp_path), "lock-path": "", "spool-path": ""})
    monkeypatch.setattr(base_backup, "build_repository_command", lambda _: ["false"])

    base_backup.take_backup(None, Repository(None, 1), "full")

    assert all((tmp_path / name).exists() != is_moved for name in file_names)
    assert sum(path.is_file() for path in tmp_path.rglob("*")) == len(file_names)


@mark_known_issue("base backups run one at a time, and nothing ends one that hangs")
def test_a_backup_that_hangs_delays_no_other_repository(monkeypatch):
    started_events, release_event = {key: threading.Event() for key in (1, 2)}, threading.Event()

    def take_hanging_backup(_config, repository, _backup_type):
        started_events[repository.key].set()
        release_event.wait()

    server = mock.Mock(poll=lambda: 0 if release_event.is_set() else None)
    for name, value in {
            "BACKUP_PROGRAM": sys.executable, "POLL_INTERVAL_SECONDS": 0,
            "CHECK_INTERVAL_SECONDS": 0, "subprocess": mock.Mock(Popen=lambda _: server),
            "Observer": mock.Mock(), "SqlSession": mock.Mock(), "take_backup": take_hanging_backup,
            "find_primary": lambda _: mock.Mock(report=Report("primary", State.PRIMARY)),
            "list_reports": lambda _: [Report("standby", State.STANDBY)],
            "check_repositories": lambda *_: [(Repository(None, key), "full") for key in (1, 2)],
            }.items():
        monkeypatch.setattr(base_backup, name, value)
    config = types.SimpleNamespace(name="standby", backup_config_file="",
                                   members=[types.SimpleNamespace(name="primary")])

    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(base_backup.run_backups, config)
        try:
            assert started_events[1].wait(timeout=60)
            with check_known_issue():
                assert started_events[2].wait(timeout=2)
        finally:
            release_event.set()


def test_a_stopped_server_reports_no_archive_delay(tmp_path):
    """A member keeps its old data, with the status files, for as long as it clones."""
    path = tmp_path / f"pg_wal/archive_status/{format_segment(1, 1)}.ready"
    path.parent.mkdir(parents=True)
    path.touch()
    os.utime(path, (0, 0))

    status = backup_status.read_backup_status(types.SimpleNamespace(
        backup_config_file="pgbackrest.conf", state_directory=tmp_path, data_directory=tmp_path))

    assert status["backup"]["archive_delay_seconds"] == 0


def test_command_that_hangs_times_out():
    with pytest.raises(TimeoutError):
        run_with_timeout([sys.executable, "-c", "import signal; signal.pause()"], 0.1)


@pytest.mark.parametrize("backups, history, has_gap, expected", [
    ([], FAILOVER, False, "full"),
    ([make_backup("full", 7), make_backup("diff", 0.5)], FAILOVER, False, "full"),
    ([make_backup("full", 1)], FAILOVER, False, "diff"),
    ([make_backup("full", 6), make_backup("diff", 0.5)], FAILOVER, False, None),
    ([make_backup("full", 0.5)], FAILOVER, True, "diff"),
    ([make_backup("full", 0.5, timeline=2)], FAILOVER, False, "diff"),
    ([make_backup("full", 0.5, segment_number=6)], FAILOVER, False, "diff"),
    ([make_backup("full", 0.5)], LOSS, False, "diff"),
    ([make_backup("full", 0.5, 3, 6)], LOSS, False, None),
    # Two sets of hosts would otherwise answer each other's backups forever.
    ([make_backup("full", 0.5, 3, 6), make_backup("diff", 0.1, 1, 7)], LOSS, False, None),
    ([make_backup("full", 0.5)], RESTORE, False, "diff"),
    ([make_backup("full", 0.5, 4, 300)], RESTORE, False, None)])
def test_backup_is_due(backups, history, has_gap, expected):
    assert select_backup_type(Repository(None, 1, "", backups), history, has_gap, NOW) == expected


@pytest.mark.parametrize("key, has_manual_backup, options, expected", [
    (1, True, {"repo1-retention-full": "2"}, ("full", "--repo1-retention-full=2")),
    (2, False, {}, ("full", "--repo2-retention-full=2")),
    (2, False, {"repo2-retention-full": "12"}, ("full", "--repo2-retention-full=12")),
    (2, True, {}, ("incr", "--no-expire-auto")),
    (2, True, {"repo2-retention-full": "12"}, ("incr", "--no-expire-auto"))])
def test_the_schedule_displaces_manual_backups_only_in_the_first_repository(
        key, has_manual_backup, options, expected):
    def make_repository(*backups):
        return Repository(None, key, "", (make_backup("full", 30), *backups),
                          has_manual_backup=has_manual_backup)

    backup_type = select_backup_type(make_repository(), FAILOVER, False, NOW)
    arguments = list_backup_arguments(make_repository(), backup_type, options)

    assert (backup_type, arguments[-1]) == expected
    assert not select_backup_type(make_repository(make_backup(backup_type, 0.5)), FAILOVER, False,
                                  NOW)


@pytest.mark.parametrize("missing_file, conflicting_segment, expected", [
    (None, format_segment(2, 5), None), (format_segment(3, 600), "", None),
    (format_segment(1, 4), "", format_segment(1, 4)),
    (format_segment(3, 599), "", format_segment(3, 599)),
    ("00000003.history", "", "00000003.history"),
    (None, format_segment(3, 300), format_segment(3, 300))])
def test_gap_is_found(missing_file, conflicting_segment, expected):
    files = {"00000003.history", *map(FAILOVER.format_segment, range(601))} - {missing_file}
    repository = types.SimpleNamespace(
        key=1, list_archive=lambda: files,
        list_segments=lambda directory: [name for name in files if name.startswith(directory)])
    finder = GapFinder()

    for _ in range(2):
        assert finder.find_missing_file(repository, make_backup("full", 0), FAILOVER,
                                        format_segment(3, 600), conflicting_segment) == expected


@pytest.mark.parametrize("last_number, expected_timeline", [(4, 3), (5, 1)])
def test_restore_follows_the_branch_with_most_of_the_live_timeline(last_number, expected_timeline):
    branches = [Branch(FAILOVER, format_segment(3, 9)),
                Branch(History(1), format_segment(1, last_number))]

    assert select_branch(branches, 1).history.timeline == expected_timeline
