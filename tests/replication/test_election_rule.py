"""Checks deploy/ledger_member/election_rule.py exhaustively in election_model.py."""

import dataclasses
import functools
import itertools

import pytest

from election_model import (EMPTY_WORLD, INDEXES, LostCommit, Model, World, build_reports,
                            restart_node)
from election_rule import (Action, Report, State, WalPosition, decide_promotion, has_diverged,
                           may_create_ledger, should_leave_race)


@functools.cache
def may_promote(candidate, reports):
    return decide_promotion(candidate, reports).action is Action.PROMOTE


@functools.cache
def elects_a_primary(reports):
    """Patroni gives the leader key to any racing member with the highest LSN, and all follow it."""
    racing = [report for report in reports
              if report.position and not should_leave_race(report, reports)]
    highest_lsn = max(report.position.lsn for report in racing)
    return all(may_promote(candidate, tuple(
        dataclasses.replace(report, upstream_names=frozenset([candidate.name]))
        for report in reports)) for candidate in racing if candidate.position.lsn == highest_lsn)


def build_election_model(may_promote, **options):
    """Has only true acknowledgements, which the tests of the admission rule show separately."""
    return Model(may_promote, may_admit=None, has_diverged_acknowledgements=False, **options)


def restart_all_nodes(world):
    for index in INDEXES:
        world = restart_node(world, index, world.nodes[index].wal)
    return build_reports(world)


@pytest.fixture(scope="module")
def worlds():
    return build_election_model(may_promote, max_commit_count=2, max_promotion_count=2).explore()


def test_no_interleaving_loses_a_confirmed_commit(worlds):
    # explore() has raised otherwise. This shows that it got far enough.
    assert any(len(world.confirmed) == 2 and world.promotion_count == 2
               and world.damaged is not None for world in worlds)


def test_a_full_restart_elects_a_primary_from_every_state(worlds):
    for world in worlds:
        assert elects_a_primary(restart_all_nodes(world)), world


def test_the_loss_of_only_the_primary_elects_another(worlds):
    healthy_worlds = [world for world in worlds
                      if [node.state for node in world.nodes].count(State.STANDBY) == 2]
    assert healthy_worlds
    for world in healthy_worlds:
        assert elects_a_primary(build_reports(world, [world.latest_primary])), world


def test_the_model_rejects_the_rule_of_0_4_0():
    """That rule promoted the synchronous standby that etcd named, here member 1."""
    model = build_election_model(lambda candidate, _: candidate.name == "1", max_commit_count=2,
                                 max_promotion_count=1, acknowledging_indexes=(1,))

    model._replace(has_disk_faults=False).explore()
    with pytest.raises(LostCommit, match="1 acknowledges, 1 restarts old, 1 is promoted"):
        model.explore()


@pytest.mark.parametrize("distort", [
    lambda report, _: {"state": State.STANDBY} if report.state is State.RESTARTED else {},
    lambda _, candidate: {"upstream_names": frozenset([candidate.name])},
    lambda report, _: {"position": report.position and WalPosition((), report.position.lsn)},
], ids=["restarts", "upstreams", "timelines"])
def test_the_model_rejects_a_rule_that_ignores(distort):
    def may_promote_distorted(candidate, reports):
        reports = tuple(dataclasses.replace(report, **distort(report, candidate))
                        for report in reports)
        return may_promote(reports[int(candidate.name)], reports)

    with pytest.raises(LostCommit):
        build_election_model(may_promote_distorted, max_commit_count=3,
                             max_promotion_count=2).explore()


def test_simultaneous_disk_faults_lose_only_commits_that_no_disk_holds():
    model = build_election_model(may_promote, max_commit_count=2, max_promotion_count=1,
                                 has_simultaneous_disk_faults=True,
                                 initial_world=World(min_copy_count=1))

    assert any(world.promotion_count and len(world.confirmed) == 2 for world in model.explore())


def test_a_candidate_that_lacks_the_confirmed_position_needs_an_accepted_loss():
    reports = [Report(name, State.RESTARTED, WalPosition((), 5), frozenset("a")) for name in "abc"]

    assert decide_promotion(reports[0], reports, False, WalPosition((), 5)).action is Action.PROMOTE
    assert decide_promotion(reports[0], reports, False, WalPosition((), 6)).action is Action.WAIT
    assert decide_promotion(reports[0], reports, True, WalPosition((), 6)).may_lose_data


def test_no_diverged_acknowledgement_confirms_a_commit():
    worlds = Model(may_promote, max_commit_count=2, max_promotion_count=1).explore()

    assert any(2 in world.confirmed and any(1 in (node.wal or ()) for node in world.nodes)
               and 1 not in (world.nodes[world.latest_primary].wal or ()) for world in worlds)


def test_the_model_rejects_counting_every_member_as_0_6_0_did():
    with pytest.raises(LostCommit):
        Model(may_promote, max_commit_count=2, max_promotion_count=1, may_admit=None,
              has_disk_faults=False).explore()


def test_the_model_rejects_an_admission_within_the_segment_of_the_fork():
    def may_admit(standby, primary_position, _):
        return standby.position.switch_points == primary_position.switch_points

    with pytest.raises(LostCommit, match="restarts old"):
        Model(may_promote, max_commit_count=2, max_promotion_count=1, may_admit=may_admit).explore()


def test_the_model_rejects_the_deletion_after_a_failed_rewind_of_0_6_0():
    with pytest.raises(LostCommit, match="fails to rewind"):
        build_election_model(may_promote, max_commit_count=2, max_promotion_count=1,
                             deletes_after_failed_rewind=True).explore()


def test_the_model_finds_no_primary_if_members_keep_unreached_timelines_as_in_0_6_0():
    worlds = build_election_model(may_promote, max_commit_count=1, max_promotion_count=1,
                                  has_disk_faults=False, keeps_unreached_timelines=True).explore()

    assert not all(elects_a_primary(restart_all_nodes(world)) for world in worlds)


CREATION_MODEL = Model(may_promote, max_commit_count=1, max_promotion_count=1,
                       initial_world=EMPTY_WORLD, has_disk_faults=False)


def test_no_ledger_is_created_beside_a_confirmed_commit():
    worlds = CREATION_MODEL._replace(has_replaced_hosts=True).explore()

    assert any(world.confirmed and [node.wal for node in world.nodes].count(None) == 2
               for world in worlds)


def test_the_model_rejects_the_creation_by_a_quorum_of_0_6_0():
    def has_empty_quorum(_, reports):
        return [report.state for report in reports].count(State.EMPTY) >= 2

    with pytest.raises(LostCommit, match="creates a ledger"):
        CREATION_MODEL._replace(may_create_ledger=has_empty_quorum).explore()


def test_a_first_start_may_be_interrupted_at_every_step():
    for reports in map(restart_all_nodes, CREATION_MODEL.explore()):
        has_data = any(report.position for report in reports)
        assert elects_a_primary(reports) if has_data else may_create_ledger("0", reports), reports


@pytest.mark.parametrize("member_count", [2, 3, 5])
def test_a_candidate_that_lacks_a_commit_is_refused_for_any_member_count(member_count):
    def build_report(index, state, lsn):
        return Report(str(index), state, lsn and WalPosition((), lsn), frozenset(["0"]))

    lost = [(State.RESTARTED, 1), (State.EMPTY, None)]
    holding = [(State.STANDBY, 2), (State.RESTARTED, 2), (State.UNREACHABLE, None), *lost]
    lacking = [(State.STANDBY, 1), (State.UNREACHABLE, None), *lost]
    for holders in itertools.combinations(range(member_count), 2):
        for members in itertools.product(*(holding if index in holders else lacking
                                           for index in range(member_count))):
            if members[0][1] == 1 and not all(members[index] in lost for index in holders):
                reports = tuple(build_report(index, *member)
                                for index, member in enumerate(members))
                assert not may_promote(reports[0], reports), reports


def test_accepting_the_loss_promotes_only_the_newest_reachable_member():
    older, newer = (Report(str(lsn), State.RESTARTED, WalPosition((), lsn)) for lsn in (1, 2))
    reports = [older, newer, Report("gone", State.UNREACHABLE)]

    assert decide_promotion(newer, reports).action is Action.WAIT
    assert decide_promotion(newer, reports, is_loss_accepted=True).action is Action.PROMOTE
    assert decide_promotion(older, reports, is_loss_accepted=True).action is Action.YIELD


def test_accepting_the_loss_waits_for_a_member_without_a_position():
    candidate = Report("stale", State.RESTARTED, WalPosition((), 1))
    reports = [candidate, Report("newest", State.STARTING), Report("gone", State.UNREACHABLE)]

    assert decide_promotion(candidate, reports, is_loss_accepted=True).action is Action.WAIT


@pytest.mark.parametrize("switch_points, lsn, expected", [
    ((), 10, False), ((), 11, True), ((10,), 20, False), ((10,), 21, True), ((9,), 12, True),
    ((10, 20), 99, False), ((10, 19), 25, True), ((10, 20, 25), 26, False)])
def test_has_diverged(switch_points, lsn, expected):
    assert has_diverged(WalPosition(switch_points, lsn), WalPosition((10, 20), 30)) is expected
