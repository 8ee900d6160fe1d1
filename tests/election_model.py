"""Explores every interleaving of replication, faults and elections among three ledger members.

A member that is frozen, cut off or gone takes no step and gives no report, for any length of time.
Restarts happen in every order, and Action.RESET equals an intact restart. etcd is arbitrary: any
standby may be a candidate or follow one at any time. The model assumes that no standby starts to
follow a deposed primary, which the lease ensures, that one member at a time has lost data, and that
a decision and its promotion are one step.
"""

import itertools
from typing import NamedTuple

from election_rule import Report, State, WalPosition

INDEXES = range(3)


class Node(NamedTuple):
    # Records are unique: positive for a commit, negative for the start of a timeline. None is an
    # empty disk.
    wal: tuple | None = ()
    state: State = State.STANDBY
    upstream: int | None = None
    rewound_wal: tuple = ()  # The WAL before the latest rewind, which an old disk may still hold.


class World(NamedTuple):
    nodes: tuple = (Node(state=State.PRIMARY), Node(upstream=0), Node(upstream=0))
    latest_primary: int = 0
    damaged: int | None = None  # Has lost data, and has not caught up since.
    confirmed: frozenset = frozenset()
    commit_count: int = 0
    promotion_count: int = 0

    def update_node(self, index, **fields):
        nodes = list(self.nodes)
        nodes[index] = nodes[index]._replace(**fields)
        return self._replace(nodes=tuple(nodes))

    def list_renumberings(self):
        for order in itertools.permutations(INDEXES):
            new_indexes = {None: None} | {old: new for new, old in enumerate(order)}
            nodes = (self.nodes[index] for index in order)
            yield self._replace(
                nodes=tuple(node._replace(upstream=new_indexes[node.upstream]) for node in nodes),
                latest_primary=new_indexes[self.latest_primary], damaged=new_indexes[self.damaged])


def build_reports(world, silent_indexes=()):
    def build_report(index, node):
        if index in silent_indexes:
            return Report(str(index), State.UNREACHABLE)
        if node.wal is None:
            return Report(str(index), State.EMPTY)
        switch_points = tuple(lsn for lsn, record in enumerate(node.wal) if record < 0)
        return Report(str(index), node.state, WalPosition(switch_points, len(node.wal)),
                      frozenset([] if node.upstream is None else [str(node.upstream)]))
    return tuple(itertools.starmap(build_report, enumerate(world.nodes)))


def restart_node(world, index, wal):
    return world.update_node(index, wal=wal, state=State.EMPTY if wal is None else State.RESTARTED)


class Model(NamedTuple):
    may_promote: object  # Takes the candidate's Report and all Reports.
    max_commit_count: int
    max_promotion_count: int
    acknowledging_indexes: tuple = tuple(INDEXES)
    has_disk_faults: bool = True

    def list_restarts(self, world, index):
        node = world.nodes[index]
        yield "restarts intact", restart_node(world, index, node.wal)
        if self.has_disk_faults and node.wal is not None and world.damaged in (None, index):
            world = world._replace(damaged=index)
            yield "restarts empty", restart_node(world, index, None)
            for wal in (node.wal[:-1], node.rewound_wal):  # Repeated steps give older disks.
                yield "restarts old", restart_node(world, index, wal)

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
        if not is_prefix:
            yield "is rewound or cloned", world.update_node(
                index, wal=source.wal, rewound_wal=node.wal or (), state=State.RESTARTED)
            return
        if index in self.acknowledging_indexes and node.wal and node.wal[-1] > 0 and all(
                record > 0 for record in source.wal[len(node.wal):]):
            yield "acknowledges", world._replace(
                confirmed=world.confirmed | {record for record in node.wal if record > 0})
        if node.wal == source.wal:
            yield "catches up", world.update_node(index, state=State.STANDBY)._replace(
                damaged=None if world.damaged == index else world.damaged)

    def list_promotions(self, world, index):
        peers = [peer for peer in INDEXES if peer != index]
        for silent_indexes in ([], peers[:1], peers[1:], peers):
            reports = build_reports(world, silent_indexes)
            if self.may_promote(reports[index], reports):
                count = world.promotion_count + 1
                yield f"is promoted while {silent_indexes} are silent", world.update_node(
                    index, wal=(*world.nodes[index].wal, -count), state=State.PRIMARY,
                    upstream=None)._replace(latest_primary=index, promotion_count=count)
                return

    def list_steps(self, world, index):
        """Yields (description, next world) for each step that member `index` can take."""
        node = world.nodes[index]
        if world.promotion_count < self.max_promotion_count:  # Only elections depend on restarts.
            yield from self.list_restarts(world, index)
        if node.state is State.PRIMARY:
            if (count := world.commit_count + 1) <= self.max_commit_count:
                yield "commits", world.update_node(index, wal=(*node.wal, count))._replace(
                    commit_count=count)
            return
        for peer in INDEXES:
            if peer != index and (world.nodes[peer].state is not State.PRIMARY
                                  or peer == world.latest_primary):
                yield f"follows {peer}", world.update_node(index, upstream=peer)
        if node.upstream is not None:
            yield from self.list_replication_steps(world, index)
        if node.wal is not None and world.promotion_count < self.max_promotion_count:
            yield from self.list_promotions(world, index)

    def explore(self):
        """Returns all reachable worlds up to symmetry, or raises LostCommit with a trace."""
        traces = {World(): ()}
        worlds = [World()]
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


def has_lost_commit(world):
    primary = world.nodes[world.latest_primary]
    holders = [primary] if primary.state is State.PRIMARY else world.nodes
    return not any(world.confirmed.issubset(node.wal or ()) for node in holders)
