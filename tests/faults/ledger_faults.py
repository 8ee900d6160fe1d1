"""Faults of a replicated ledger. At most one member at a time has an old or empty disk.

Each entry of FAULTS returns a context manager within which the fault is active.
"""

import contextlib
import signal
import time

from faults import network
from harness import disk_faults
from harness.client import Client
from harness.deployment import try_get_json

ETCD_UNIT = "moeserve-etcd.service"
MONITOR_PORT = 2377
PRIMARY_FAULT_FRACTION = 0.7
RECOVERY_TIMEOUT_SECONDS = 180
RESTART_DELAY_SECONDS = 1  # The units' RestartSec.
COMMIT_SECONDS = 2  # The commits of this time are missing from an old disk.


class ReplicatedLedger:
    def __init__(self, members):
        self.members = members
        self.is_recovered = True

    def find_primary(self):
        """Returns the first member if none is the primary."""
        name = self._fetch_status(self.members[0]).get("primary")
        return next((member for member in self.members if member.name == name), self.members[0])

    def list_standbys(self):
        primary = self.find_primary()
        return [member for member in self.members if member is not primary]

    def select_member(self, generator):
        if generator.random() < PRIMARY_FAULT_FRACTION:
            return self.find_primary()
        return generator.choice(self.list_standbys())

    def wait_for_recovery(self, log):
        """Waits until every member replicates and is a healthy etcd member, and logs the result."""
        expected_states = ["primary"] + ["standby"] * (len(self.members) - 1)
        start_time = time.time()
        while not log.get("is_recovered") and time.time() < start_time + RECOVERY_TIMEOUT_SECONDS:
            time.sleep(RESTART_DELAY_SECONDS)
            for member in self.members:
                member.start()
            statuses = list(map(self._fetch_status, self.members))
            log |= {"ledger_statuses": statuses, "recovery_seconds": time.time() - start_time,
                    "is_recovered": all(
                        sorted(member["state"] for member in status.get("members", []))
                        == expected_states for status in statuses) and self._is_etcd_healthy()}
        self.is_recovered = log["is_recovered"]

    def _is_etcd_healthy(self):
        result = self.members[0].host.run("sh", "/etc/moeserve/etcdctl.sh", "cluster-health",
                                          check=False)
        return result.stdout.count("got healthy result") == len(self.members)

    def _fetch_status(self, member):
        client = Client(f"http://{member.host.address}:{MONITOR_PORT}", None, timeout=5)
        return try_get_json(client, "/status") or {}


@contextlib.contextmanager
def signal_unit(ledger, member, generator, log):
    """Kills or freezes the main process of one unit. wait_for_recovery() restarts it."""
    unit = generator.choice(member.units)
    log["unit"] = unit.unit
    is_freeze = log["kind"] == "freeze_unit"
    is_recursive = is_freeze and unit.unit == ETCD_UNIT  # etcd is a child of the main process.
    unit.send_signal(signal.SIGSTOP if is_freeze else signal.SIGKILL, is_recursive)
    yield
    unit.send_signal(signal.SIGCONT, is_recursive)


@contextlib.contextmanager
def replace_disk(ledger, member, generator, log):
    """Kills the member, and gives it an old or empty disk. wait_for_recovery() restarts it.

    `in_quorum` first cuts another standby off, so that only two members have the last commits.
    It kills both, and restarts either one at once, which forms a majority with that standby.
    """
    is_old = log["kind"].startswith("old")
    members = ledger.members if log["kind"].endswith("in_quorum") else [member]
    standby = next(other for other in ledger.list_standbys() if other is not member)
    if is_old:
        member.copy_disk()
    with contextlib.ExitStack() as stack:
        if len(members) > 1:
            members = [other for other in members if other is not standby]
            stack.enter_context(network.drop_packets([(other, standby) for other in members], log))
        time.sleep(COMMIT_SECONDS)
        for other in members:
            other.send_signal(signal.SIGKILL)
        for other in members:
            other.kill()
            # As after a power loss, no socket may still deliver WAL to that standby.
            other.host.run("ss", "--kill", "--tcp", "state", "all", "dst", standby.host.address)
        member.erase_disk()
        if is_old:
            member.restore_disk()
    first_member, *other_members = generator.sample(members, len(members))
    if other_members:
        first_member.start()
    yield


def fill_disk(ledger, member, generator, log):
    """With 12 MiB left, PostgreSQL runs until it needs a new WAL segment."""
    log["free_bytes"] = generator.choice([0, 12 << 20])
    return disk_faults.fill_disk(member.host, log["free_bytes"])


FAULTS = {
    "kill_unit": signal_unit, "freeze_unit": signal_unit, "full_disk": fill_disk,
    "slow_disk": lambda ledger, member, *_: disk_faults.delay_syncs(member.host),
    "unreadable_disk": lambda ledger, member, *_: disk_faults.deny_reads(member.host),
    "failed_promotion": lambda ledger, member, *_: disk_faults.fail_promotions(member.host),
} | dict.fromkeys(
    ["old_disk", "empty_disk", "old_disk_in_quorum", "empty_disk_in_quorum"], replace_disk)
