"""Decides whether a member is shown to hold every confirmed commit. Performs no I/O.

A confirmed commit is on two members. A member supports a candidate if it follows that candidate
alone and the candidate's WAL contains its own. A commit that the candidate lacks can then have been
only on members that do not support it, or on the one supporter that has lost data. So the candidate
may lead if there is at most one such member. See docs/replication.md.
"""

import dataclasses
import enum
from collections.abc import Sequence

COPY_COUNT = 2  # Members that have flushed a commit when it is confirmed.


@dataclasses.dataclass(frozen=True)
class WalPosition:
    """The end of a member's WAL. Crash recovery does not move it; see postgres_wrapper.sh."""

    switch_points: tuple[int, ...]  # The LSN at which each earlier timeline ended.
    lsn: int

    @property
    def sort_key(self) -> tuple[int, int]:
        return len(self.switch_points), self.lsn

    def contains(self, other: "WalPosition") -> bool:
        """WAL past a switch point is ignored, as that promotion showed it to be unconfirmed."""
        return (self.switch_points[:len(other.switch_points)] == other.switch_points
                and self.sort_key >= other.sort_key)


class State(enum.Enum):
    PRIMARY = "primary"
    STANDBY = "standby"  # Has caught up with a primary since it started, so it has lost nothing.
    RESTARTED = "restarted"  # Has not; its disk may be old.
    EMPTY = "empty"
    STARTING = "starting"  # Patroni answers, but PostgreSQL reports no position.
    UNREACHABLE = "unreachable"


@dataclasses.dataclass(frozen=True)
class Report:
    name: str
    state: State
    position: WalPosition | None = None
    # The members to which it sends, or is configured to send, acknowledgements.
    upstream_names: frozenset[str] = frozenset()
    is_new: bool = False  # Has created the ledger, and has never admitted a standby.


class Action(enum.Enum):
    PROMOTE = enum.auto()
    WAIT = enum.auto()
    YIELD = enum.auto()  # Release the leader key to a member with newer WAL.
    RESET = enum.auto()  # Turn each STANDBY into RESTARTED, and decide again.


@dataclasses.dataclass(frozen=True)
class Decision:
    action: Action
    reason: str
    may_lose_data: bool = False


def find_objection(report: Report, candidate_name: str, position: WalPosition) -> str | None:
    """Returns why `report` does not support the candidate whose WAL ends at `position`."""
    if report.name == candidate_name or report.state is State.EMPTY:
        return None
    if report.position is None or report.state is State.PRIMARY:
        return f"{report.name} is {report.state.value}"
    if report.upstream_names != {candidate_name}:
        return f"{report.name} does not follow {candidate_name}"
    if not position.contains(report.position):
        return f"{report.name} has WAL that {candidate_name} lacks"
    return None


def list_possible_losses(supporters: Sequence[Report]) -> list[str]:
    """Returns an entry for each disk that may have lost a commit. Only one loss can be hidden."""
    empty = [f"{report.name} is empty" for report in supporters if report.state is State.EMPTY]
    restarted_names = [report.name for report in supporters if report.state is State.RESTARTED]
    if empty or not restarted_names:
        return empty
    return [f"{' or '.join(restarted_names)} may have restarted with an old disk"]


def are_all_others_empty(name: str, reports: Sequence[Report]) -> bool:
    return all(report.state is State.EMPTY for report in reports if report.name != name)


def may_create_ledger(name: str, reports: Sequence[Report]) -> bool:
    """Applies to an empty member. That etcd knows no ledger is no evidence, because empty hosts
    form a new etcd cluster."""
    return name == reports[0].name and are_all_others_empty(name, reports)


def decide_promotion(candidate: Report, reports: Sequence[Report],
                     is_loss_accepted: bool = False,
                     confirmed_position: WalPosition | None = None) -> Decision:
    """`reports` has one entry for each configured member, `candidate` included.
    `confirmed_position` may be stale, so it can only prevent a promotion."""
    position = candidate.position
    if position is None:
        return Decision(Action.WAIT, "; ".join(f"{report.name} is {report.state.value}"
                                               for report in reports if not report.position))
    is_behind = confirmed_position is not None and not position.contains(confirmed_position)
    if candidate.is_new and not is_behind and are_all_others_empty(candidate.name, reports):
        return Decision(Action.PROMOTE, f"{candidate.name} has confirmed no commit yet")
    objections = {report: find_objection(report, candidate.name, position) for report in reports}
    risks = [objection for objection in objections.values() if objection]
    risks += list_possible_losses([report for report in reports if not objections[report]])
    if is_behind:
        risks.append(f"{candidate.name} lacks WAL that was confirmed")
    elif len(risks) < COPY_COUNT:
        # Unaware of this promotion, they could elect one of themselves, whose timeline would get
        # the same number.
        if all(report.state is State.STANDBY for report in reports if report != candidate):
            return Decision(Action.RESET, "the standbys must catch up with the next timeline")
        return Decision(Action.PROMOTE, f"{candidate.name} holds every confirmed commit")
    for report in reports:
        if report.position and report.position.sort_key > position.sort_key:
            return Decision(Action.YIELD, f"{report.name} has newer WAL than {candidate.name}")
    if is_loss_accepted:
        for report in reports:  # The member with the most WAL is the last to report a position.
            if report.state in (State.STARTING, State.PRIMARY):
                return Decision(Action.WAIT, f"{report.name} is {report.state.value} and may have "
                                             f"newer WAL than {candidate.name}")
        return Decision(Action.PROMOTE, "the operator accepts data loss: " + "; ".join(risks),
                        may_lose_data=True)
    return Decision(Action.WAIT, f"{candidate.name} cannot be shown to hold every confirmed "
                                 "commit: " + "; ".join(risks))


def should_leave_race(member: Report, reports: Sequence[Report]) -> bool:
    """Patroni picks candidates by LSN alone, so unconfirmed WAL at the end of an earlier timeline
    would keep the members on the latest timeline from becoming candidates."""
    if member.position is None or any(report.state is State.PRIMARY for report in reports):
        return False
    return any(len(report.position.switch_points) > len(member.position.switch_points)
               for report in reports if report.position)


def get_admission_lsn(primary_position: WalPosition, segment_bytes: int) -> int:
    """Returns the end of the segment in which the primary's timeline began. A standby that has
    diverged within that segment can still connect, and acknowledges the end of its own WAL."""
    if not primary_position.switch_points:
        return 0
    return (primary_position.switch_points[-1] // segment_bytes + 1) * segment_bytes


def may_admit(standby: Report, primary_position: WalPosition, segment_bytes: int) -> bool:
    """Returns whether the primary may count `standby` from now on. An old disk may later take it
    back to diverged WAL, so it must already hold every commit that such WAL could confirm."""
    position = standby.position
    return (position is not None and position.switch_points == primary_position.switch_points
            and position.lsn >= get_admission_lsn(primary_position, segment_bytes))


def has_diverged(position: WalPosition, primary_position: WalPosition) -> bool:
    """Returns true if `position` is on a branch that the primary's history has left."""
    count = len(position.switch_points)
    if count > len(primary_position.switch_points):
        return False  # The primary may be deposed.
    return (primary_position.switch_points[:count] != position.switch_points
            or any(position.lsn > lsn for lsn in primary_position.switch_points[count:count + 1]))
