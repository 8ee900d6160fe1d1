"""Explores every interleaving of replication, faults and elections among three ledger members.

A member that is frozen, cut off or gone takes no step and gives no report, for any length of time.
Restarts happen in every order, and Action.RESET equals an intact restart. etcd is arbitrary: any
standby may be a candidate or follow one at any time, and the record of the ledger's creation may be
lost. An acknowledgement is a bare LSN, which a diverged standby sends too. The model assumes that
no standby starts to follow a deposed primary, which the lease ensures, and that a decision and its
promotion are one step.
"""

import functools
import itertools
from typing import NamedTuple

import election_rule
from election_rule import Report, State, WalPosition, get_admission_lsn

INDEXES = range(3)
SEGMENT_BYTES = 16  # Only a SWITCH record fills a segment.
SWITCH = 0


class Node(NamedTuple):
    # Records are positive for a commit, negative for the start of a timeline, or SWITCH. None is an
    # empty disk.
    wal: tuple | None = ()
    state: State = State.STANDBY
    upstream: int | None = None
    replaced_wal: tuple = ()  # The WAL before the latest clone, which an old disk may still hold.
    is_admitted: bool = False  # By the latest primary.
    is_new: bool = False
    fetched_switch_points: tuple | None = None  # Of a history file that `wal` has diverged from.


class World(NamedTuple):
    nodes: tuple = (Node(state=State.PRIMARY), *[Node(upstream=0, is_admitted=True)] * 2)
    latest_primary: int = 0
    damaged: int | None = None  # Has lost data, and has not caught up since.
    confirmed: frozenset = frozenset()
    # An acknowledgement beyond the end of the latest primary's WAL, which PostgreSQL retains.
    excess_lsn: int = 0
    commit_count: int = 0
    promotion_count: int = 0
    min_copy_count: int = 2

    def update_node(self, index, **fields):
        nodes = list(self.nodes)
        nodes[index] = nodes[index]._replace(**fields)
        return self._replace(nodes=tuple(nodes))

    def confirm_records(self, records):
        commits = {record for record in records if record > 0}
        return self._replace(confirmed=self.confirmed | commits)

    def list_renumberings(self):
        for order in itertools.permutations(INDEXES):
            new_indexes = {None: None} | {old: new for new, old in enumerate(order)}
            nodes = (self.nodes[index] for index in order)
            yield self._replace(
                nodes=tuple(node._replace(upstream=new_indexes[node.upstream]) for node in nodes),
                latest_primary=new_indexes[self.latest_primary], damaged=new_indexes[self.damaged])


EMPTY_WORLD = World(nodes=(Node(wal=None, state=State.EMPTY),) * 3)


@functools.cache
def get_position(wal):
    """The first commit is larger than the start of a timeline and another commit together."""
    switch_points, lsn = (), 1
    for record in wal:
        switch_points += (lsn,) * (record < 0)
        lsn += SEGMENT_BYTES - lsn % SEGMENT_BYTES if record == SWITCH else 3 if record == 1 else 1
    return WalPosition(switch_points, lsn)


def build_report(index, node):
    if node.wal is None or node.state is State.STARTING:
        return Report(str(index), node.state)
    position = get_position(node.wal)
    if node.fetched_switch_points and node.state is State.STANDBY:
        position = WalPosition(node.fetched_switch_points, position.lsn)
    return Report(str(index), node.state, position,
                  frozenset([] if node.upstream is None else [str(node.upstream)]), node.is_new)


def build_reports(world, silent_indexes=()):
    return tuple(Report(str(index), State.UNREACHABLE) if index in silent_indexes
                 else build_report(index, node) for index, node in enumerate(world.nodes))


def list_silent_indexes(index):
    peers = [peer for peer in INDEXES if peer != index]
    return [], peers[:1], peers[1:], peers


def restart_node(world, index, wal):
    """PostgreSQL cannot start with a history file from which its data has diverged."""
    state = State.STARTING if world.nodes[index].fetched_switch_points else State.RESTARTED
    if wal is None:
        return world.update_node(index, wal=None, state=State.EMPTY, is_new=False)
    return world.update_node(index, wal=wal, state=state)


def can_connect_diverged(wal, primary_wal):
    """A WAL receiver requests the start of its last segment, which must precede the fork."""
    position, primary_position = get_position(wal), get_position(primary_wal)
    fork_lsn = (*primary_position.switch_points, primary_position.lsn)[
        min(len(position.switch_points), len(primary_position.switch_points))]
    return position.lsn - position.lsn % SEGMENT_BYTES < fork_lsn


class Model(NamedTuple):
    may_promote: object  # Takes the candidate's Report and all Reports.
    max_commit_count: int
    max_promotion_count: int
    may_admit: object = election_rule.may_admit  # None counts every member at all times.
    has_diverged_acknowledgements: bool = True
    may_create_ledger: object = election_rule.may_create_ledger
    initial_world: World = World()
    acknowledging_indexes: tuple = tuple(INDEXES)
    has_disk_faults: bool = True  # Of one member at a time.
    has_replaced_hosts: bool = False  # Any disk may be emptied, except the last with the commits.
    has_simultaneous_disk_faults: bool = False  # A commit that they erase no longer counts.
    deletes_after_failed_rewind: bool = False
    keeps_unreached_timelines: bool = False

    def list_restarts(self, world, index):
        node = world.nodes[index]
        yield "restarts intact", restart_node(world, index, node.wal)
        if node.wal is None:
            return
        damaged_world = world._replace(damaged=index)
        emptied_world = restart_node(damaged_world, index, None)
        if self.has_simultaneous_disk_faults:
            for wal in (None, node.wal[:-1], node.replaced_wal):
                yield f"restarts with {wal}", drop_erased_commits(restart_node(world, index, wal))
        elif self.has_disk_faults and world.damaged in (None, index):
            yield "restarts empty", emptied_world
            for wal in (node.wal[:-1], node.replaced_wal):  # Repeated steps give older disks.
                yield "restarts old", restart_node(damaged_world, index, wal)
        elif self.has_replaced_hosts and world.confirmed and count_copies(emptied_world):
            yield "is replaced", emptied_world

    def list_acknowledgements(self, world, index):
        node = world.nodes[index]
        source = world.nodes[node.upstream]
        lsn = get_position(node.wal).lsn
        if index not in self.acknowledging_indexes:
            return
        if self.may_admit and node.upstream == world.latest_primary and not node.is_admitted:
            if self.may_admit(build_report(index, node), get_position(source.wal), SEGMENT_BYTES):
                yield "is admitted", world.update_node(index, is_admitted=True).update_node(
                    node.upstream, is_new=False)
            return
        if node.upstream == world.latest_primary and lsn > get_position(source.wal).lsn:
            world = world._replace(excess_lsn=max(world.excess_lsn, lsn))
        # A commit of an earlier timeline is confirmed with the first one of this timeline.
        records = [record for count, record in enumerate(source.wal, 1)
                   if get_position(source.wal[:count]).lsn <= lsn]
        if records and records[-1] > 0 and min(source.wal[len(records):], default=0) >= 0:
            world = world.confirm_records(records)
        yield "acknowledges", world

    def list_replication_steps(self, world, index):
        node = world.nodes[index]
        source = world.nodes[node.upstream]
        if source.wal is None:
            return
        is_prefix = node.wal is not None and source.wal[:len(node.wal)] == node.wal
        if is_prefix:
            yield "receives a record", world.update_node(index, wal=source.wal[:len(node.wal) + 1])
        if source.state is not State.PRIMARY:
            return
        if is_prefix or (self.has_diverged_acknowledgements and node.wal is not None
                         and can_connect_diverged(node.wal, source.wal)):
            yield from self.list_acknowledgements(world, index)
        if not is_prefix:
            yield "is cloned", world.update_node(
                index, wal=source.wal, replaced_wal=node.wal or (), state=State.RESTARTED,
                is_new=False, fetched_switch_points=None)
        if not is_prefix and node.wal and self.deletes_after_failed_rewind:
            yield "fails to rewind", restart_node(world, index, None)
        if not is_prefix and node.wal and self.keeps_unreached_timelines:
            yield "fetches the history", world.update_node(
                index, fetched_switch_points=get_position(source.wal).switch_points)
        if node.wal == source.wal:
            yield "catches up", world.update_node(index, state=State.STANDBY)._replace(
                damaged=None if world.damaged == index else world.damaged)

    def list_promotions(self, world, index):
        node = world.nodes[index]
        count = world.promotion_count + 1
        nodes = tuple(node._replace(is_admitted=False) for node in world.nodes)
        successor = world._replace(nodes=nodes, latest_primary=index, excess_lsn=0).update_node(
            index, state=State.PRIMARY, upstream=None)
        for silent_indexes in list_silent_indexes(index):
            reports = build_reports(world, silent_indexes)
            if node.wal is None:  # By symmetry, any member may be the first.
                if self.may_create_ledger(str(index), reports[index:] + reports[:index]):
                    yield "creates a ledger", successor.update_node(index, wal=(), is_new=True)
                    return
            elif self.may_promote(reports[index], reports):
                yield f"is promoted while {silent_indexes} are silent", successor.update_node(
                    index, wal=(*node.wal, -count))._replace(promotion_count=count)
                return

    def list_steps(self, world, index):
        """Yields (description, next world) for each step that member `index` can take."""
        node = world.nodes[index]
        if world.promotion_count < self.max_promotion_count:  # Elections depend on restarts.
            yield from self.list_restarts(world, index)
        elif (self.may_admit and self.has_disk_faults and node.replaced_wal
              and world.damaged in (None, index)):  # It may have diverged.
            yield "restarts old", restart_node(world._replace(damaged=index), index,
                                               node.replaced_wal)
        if node.state is State.PRIMARY:
            if (count := world.commit_count + 1) <= self.max_commit_count:
                wal = (*node.wal, count)
                successor = world.update_node(index, wal=wal)._replace(commit_count=count)
                if index == world.latest_primary and get_position(wal).lsn <= world.excess_lsn:
                    successor = successor.confirm_records(wal)
                yield "commits", successor
            position = get_position(node.wal)
            if self.may_admit and position.lsn < get_admission_lsn(position, SEGMENT_BYTES):
                yield "switches the segment", world.update_node(index, wal=(*node.wal, SWITCH))
            return
        for peer in INDEXES:
            if peer != index and (world.nodes[peer].state is not State.PRIMARY
                                  or peer == world.latest_primary):
                yield f"follows {peer}", world.update_node(index, upstream=peer)
        if node.upstream is not None:
            yield from self.list_replication_steps(world, index)
        if world.promotion_count < self.max_promotion_count:
            yield from self.list_promotions(world, index)

    def explore(self):
        """Returns all reachable worlds up to symmetry, or raises LostCommit with a trace."""
        traces = {self.initial_world: ()}
        worlds = [self.initial_world]
        for world in worlds:
            for index in INDEXES:
                for description, successor in self.list_steps(world, index):
                    if successor not in traces:
                        trace = (*traces[world], f"{index} {description}")
                        traces.update(dict.fromkeys(successor.list_renumberings(), trace))
                        if has_lost_commit(successor):
                            raise LostCommit(", ".join(trace))
                        worlds.append(successor)
        return worlds


class LostCommit(Exception):
    pass


def count_copies(world):
    return sum(world.confirmed.issubset(node.wal or ()) for node in world.nodes)


def drop_erased_commits(world):
    """Keeps the confirmed commits that some disk still holds."""
    records = {record for node in world.nodes for record in node.wal or ()}
    return world._replace(confirmed=world.confirmed & records)


def has_lost_commit(world):
    """Also true if the loss of one disk could now lose a commit."""
    primary = world.nodes[world.latest_primary]
    if primary.state is State.PRIMARY and not world.confirmed.issubset(primary.wal):
        return True
    return count_copies(world) < (world.min_copy_count if world.damaged is None else 1)
