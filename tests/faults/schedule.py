"""Draws a seeded schedule of faults. Faults overlap, but a role has one at a time."""

import random

NETWORK_KINDS = ["partition", "drop_inbound", "drop_outbound"]
COMMON_KINDS = ["kill", "freeze", "drain", *NETWORK_KINDS]
# The gateway reaches neither the ledger nor a peer from ISOLATION_SECONDS before its signal until
# its exit, except through an orchestrator. A drain lasts for the settlement timeout.
ISOLATION_SECONDS = 2
ISOLATED_EXIT_SECONDS = {"kill_without_ledger": ISOLATION_SECONDS,
                         "drain_without_ledger": ISOLATION_SECONDS + 10,
                         "kill_all_without_ledger": ISOLATION_SECONDS}
KINDS_BY_ROLE = {
    "gateway": [*COMMON_KINDS, "cut_link", "empty_disk", "kill_without_ledger",
                "drain_without_ledger"],
    "orchestrator": [*COMMON_KINDS, "cut_link", "damage_frames", "other_model"],
    "expert-host": [*COMMON_KINDS, "cut_link", "damage_frames", "other_model", "corrupt_weights",
                    "truncated_weights"],
    "controller": [*COMMON_KINDS, "cut_link", "damage_frames"],
    "postgres": COMMON_KINDS,
}
# The roles from which `cut_link` separates a node, while it still reaches the others.
PEER_ROLES = {"gateway": ["postgres", "orchestrator", "controller", "gateway"],
              "orchestrator": ["expert-host", "gateway", "controller"],
              "expert-host": ["orchestrator", "controller"],
              "controller": ["postgres", "orchestrator", "expert-host"],
              "postgres": ["postgres"]}
# Kills every node of a role, or of the cluster. No other fault overlaps it.
TOTAL_FAULTS = [(role, "kill_all") for role in ("all", "expert-host", "orchestrator")]
ALL_FAULTS = [(role, kind) for role, kinds in KINDS_BY_ROLE.items() for kind in kinds]
ALL_FAULTS += TOTAL_FAULTS
# These need a replicated ledger; see ledger_faults.py.
REPLICA_FAULTS = [("postgres", kind) for kind in (
    "cut_link", "kill_unit", "freeze_unit", "old_disk", "empty_disk", "old_disk_in_quorum",
    "empty_disk_in_quorum")]
# These need one too. No glob pattern selects them, so the schedules of earlier seeds stay the same.
DISK_FAULTS = [("postgres", kind) for kind in (
    "full_disk", "slow_disk", "unreadable_disk", "failed_promotion")]
# Makes passes too slow for the gap limit, so that streams migrate. No glob pattern selects it.
SLOW_FAULT = ("orchestrator", "slow")
# No gateway can relay, and no orchestrator keeps its copy of a spool, so only the spool files have
# the deliveries of the last ISOLATION_SECONDS. No glob pattern selects it.
SPOOL_FAULT = ("all", "kill_all_without_ledger")
UPGRADE_ORDER = ("controller", "expert-host", "orchestrator", "gateway")
UPGRADE_INTERVAL_SECONDS = 6
WARM_UP_SECONDS = 3
RECOVERY_SECONDS = 3
LONG_FAULT_FRACTION = 0.08
FAILOVER_FAULT_FRACTION = 0.3
REPLICATION_RECOVERY_SECONDS = 15


def is_total(kind):
    return kind.startswith("kill_all")


def draw_duration(generator, is_replica):
    """A long fault outlasts a ledger primary's lease of 20 s, or a gateway's of 12 s."""
    if is_replica and generator.random() < FAILOVER_FAULT_FRACTION:
        return generator.uniform(25, 30)
    if generator.random() < LONG_FAULT_FRACTION:
        return generator.uniform(13, 16)
    return generator.uniform(0.3, 4)


def make_upgrade_schedule(nodes):
    """Returns a drain of each node, in the documented order, that restarts it with BINARY."""
    ordered_nodes = [node for role in UPGRADE_ORDER for node in nodes if node.role == role]
    return [{"offset": number * UPGRADE_INTERVAL_SECONDS, "duration": 0, "role": node.role,
             "kind": "drain", "seed": 0, "upgraded_node": node.name}
            for number, node in enumerate(ordered_nodes, 1)]


def draw_schedule(seed, fault_types, fault_count, mean_interval, is_replicated):
    """Returns faults in order of `offset`, in rounds that have every (role, kind).

    A replicated ledger recovers slowly, so a round then repeats the faults of the other roles.
    """
    if is_replicated and fault_types:
        fault_types = fault_types + (fault_count // len(fault_types) - 1) * [
            (role, kind) for role, kind in fault_types if role != "postgres" and not is_total(kind)]
    generator = random.Random(f"faults {seed}")
    free_times = dict.fromkeys(KINDS_BY_ROLE, 0)
    schedule, pending_types = [], []
    offset = WARM_UP_SECONDS
    while len(schedule) < fault_count:
        pending_types = pending_types or generator.sample(fault_types, len(fault_types))

        def get_start(fault_type):
            role, kind = fault_type
            return max(offset, *(free_times.values() if is_total(kind) else [free_times[role]]))

        role, kind = min(pending_types, key=get_start)
        pending_types.remove((role, kind))
        offset = get_start((role, kind))
        duration = draw_duration(generator, is_replicated and role == "postgres")
        schedule.append({"offset": offset, "duration": duration, "role": role, "kind": kind,
                         "seed": generator.getrandbits(32)})
        for busy_role in free_times if is_total(kind) else [role]:
            free_times[busy_role] = offset + duration + ISOLATED_EXIT_SECONDS.get(kind, 0) + (
                REPLICATION_RECOVERY_SECONDS if is_replicated and role in ("postgres", "all")
                else RECOVERY_SECONDS)
        offset += mean_interval * generator.uniform(0.5, 1.5)
    return schedule
