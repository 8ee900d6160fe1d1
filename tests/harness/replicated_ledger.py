"""Faults and checks for the ledger of `moeserve up --ledger-replicas 3`."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import psutil

from harness.background_load import BackgroundLoad
from harness.client import Client
from harness.deployment import try_get_json
from harness.load import freeze_processes
from harness.program import TIMEOUT_SECONDS, wait_until

BODY = {"prompt": "Hello", "max_tokens": 8, "seed": 1, "ignore_eos": True}
LEADER_KEY = "/service/moeserve/leader"
LEASE_SECONDS = 20


class Load(BackgroundLoad):
    """Streams requests one after another, and records those that were accepted."""

    def __init__(self, client):
        def read_stream():
            with contextlib.suppress(AssertionError):  # A refusal, which is not accepted.
                return client.open_stream(BODY).read_to_end()
        super().__init__([read_stream])

    def check_ledger(self, client):
        check_ledger(client, self.streams)


def check_ledger(client, streams):
    """Checks that the ledger holds the requests of streams, their bills, and nothing else."""
    def get_records():
        responses = [client.request("GET", f"/v1/requests/{stream.request_id}")
                     for stream in streams]
        if any(response.status == 503 for response in responses):
            return None
        records = [response.parse_json() for response in responses]
        return all(record["status"] != "running" for record in records) and records

    records = wait_until(get_records, "all requests to end")
    for stream, record in zip(streams, records):
        assert record["usage"]["completion_tokens"] == len(stream.positions)
        assert not stream.is_done or record["status"] == "completed"
    usage = client.get_json("/v1/usage")
    assert usage["requests"] == len(records)
    assert usage["expert_calls"] == sum(record["usage"]["expert_calls"] for record in records)


def complete_requests(cluster):
    """Returns at least 10 accepted streams. Waits for the ledger if necessary."""
    with Load(cluster.make_client()) as load:
        load.wait_for_progress()
    return load.streams


def fetch_ledger_status(monitor_url):
    return try_get_json(Client(monitor_url, None), "/status") or {
        "primary": "", "reason": "", "members": []}


def wait_for_redundancy(monitor_urls):
    """Returns the primary's name once every monitor reports that all other members caught up."""
    def get_primary():
        first, *others = map(fetch_ledger_status, monitor_urls)
        states = [member["state"] for member in first["members"]]
        return (states.count("standby") == len(states) - 1
                and all(status["members"] == first["members"] for status in others)
                and first["primary"])
    return wait_until(get_primary, "a primary whose standbys have caught up")


def wait_for_replication(cluster):
    """Returns the Members, the primary first."""
    members = [Member(cluster, process["name"]) for process in cluster.get_processes("postgres")]
    primary_name = wait_for_redundancy([member.describe()["monitor_url"] for member in members])
    return sorted(members, key=lambda member: member.name != primary_name)


def kill_members(*members):
    """Kills the members together. Each stays down until its start()."""
    with freeze_processes([members[0].cluster.process.pid]):
        for member in members:
            os.kill(member.describe()["pid"], signal.SIGKILL)
        for member in members:
            # The lock is free once all of the member's processes are gone, and `up` needs it.
            member.lock = os.open(member.data_directory.parent, os.O_RDONLY)
            fcntl.flock(member.lock, fcntl.LOCK_EX)


def run_etcdctl(etcd, *arguments):
    directory = etcd.data_directory.parent
    return subprocess.run(
        ["/usr/bin/etcdctl", "--no-sync", f"--endpoints=https://{etcd.describe()['address']}",
         f"--ca-file={directory}/etcd.crt", f"--cert-file={directory}/etcd.crt",
         f"--key-file={directory}/etcd.key", *arguments],
        env={"ETCDCTL_API": "2"}, capture_output=True, text=True).stdout


def expire_leader_key(member):
    """Saves the wait for the lease of a primary that is down."""
    run_etcdctl(member.get_etcd_member(), "rm", LEADER_KEY)


def disable_fast_failover(member):
    """Returns once etcd has the setting, so that only the leader key starts an election."""
    command = ["patronictl", "-c", member.data_directory.parent / "patroni.yml", "edit-config",
               "--force", "--quiet", "--set", "fast_failover=false"]
    wait_until(lambda: subprocess.run(command).returncode == 0, "the new setting")


class Member:
    """A Patroni and its PostgreSQL server, or an etcd member."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.data_directory = Path(self.describe()["data_dir"])
        self.lock = None

    def describe(self):
        return next(process for process in self.cluster.read_description()["processes"]
                    if process["name"] == self.name)

    def get_etcd_member(self):
        return Member(self.cluster, self.name.replace("postgres", "etcd"))

    def start(self):
        old_pid = self.describe()["pid"]
        os.close(self.lock)
        wait_until(lambda: self.describe()["pid"] != old_pid, f"{self.name} to restart")

    def fetch_status(self):
        return fetch_ledger_status(self.describe()["monitor_url"])

    def wait_for_state(self, *states):
        wait_until(lambda: any(member["name"] == self.name and member["state"] in states
                               for member in self.fetch_status()["members"]),
                   f"{self.name} to be in {states}")

    def read_log(self):
        return Path(self.describe()["log_file"]).read_text()

    def format_url(self, user="postgres"):
        password = (self.cluster.data_directory / "secrets/postgres-password").read_text()
        return f"postgresql://{user}:{password}@{self.describe()['address']}"

    def run_sql(self, *statements):
        """Commits without waiting for a standby. Returns the output."""
        return subprocess.check_output(
            ["psql", "-qAtX", "--set=ON_ERROR_STOP=1", "--command=SET synchronous_commit = local",
             *(f"--command={statement}" for statement in statements), self.format_url()],
            text=True, timeout=TIMEOUT_SECONDS).strip()

    def get_postmaster_pid(self):
        return int((self.data_directory / "postmaster.pid").read_text().split()[0])

    def reload_configuration(self):
        os.kill(self.get_postmaster_pid(), signal.SIGHUP)

    def write_wal_segments(self, count):
        self.run_sql(*["SELECT pg_logical_emit_message(true, '', '')",
                       "SELECT pg_switch_wal()"] * count)

    def copy_disk(self):
        """Returns the path of a copy that is consistent, like a snapshot of the volume."""
        destination = self.cluster.directory / f"{self.name}-copy"
        standbys = []
        if "monitor_url" in self.describe() and self.fetch_status()["primary"] == self.name:
            # Running standbys would replace a primary that is frozen for a slow copy.
            standbys = [Member(self.cluster, member["name"])
                        for member in self.fetch_status()["members"]
                        if member["name"] != self.name and member["state"] != "unreachable"]
        with contextlib.ExitStack() as stack:
            for standby in standbys:
                # The status can still list a standby that was just killed.
                with contextlib.suppress(psutil.NoSuchProcess):
                    stack.enter_context(standby.freeze())
            stack.enter_context(self.freeze())
            subprocess.run(["cp", "--archive", self.data_directory, destination], check=True)
        return destination

    def replace_disk(self, old_copy=None):
        """Leaves a member that is down no data directory, or old_copy."""
        shutil.rmtree(self.data_directory)
        if old_copy:
            old_copy.rename(self.data_directory)

    def find_processes(self, pattern):
        """Returns the member's processes whose command line matches the regular expression."""
        processes = []
        for process in psutil.Process(self.describe()["pid"]).parent().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes += [process] * bool(re.search(pattern, " ".join(process.cmdline())))
        return processes

    @contextlib.contextmanager
    def freeze(self):
        reaper = psutil.Process(self.describe()["pid"]).parent()

        def signal_processes(signal_number):
            for process in reaper.children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)

        for _ in range(2):  # The second pass stops the children that were forked during the first.
            signal_processes(signal.SIGSTOP)
        try:
            yield
        finally:
            signal_processes(signal.SIGCONT)

    def accept_data_loss(self):
        script = self.data_directory.parent / "ledger_member/main.py"
        return subprocess.run(["/usr/bin/python3", script, "accept-data-loss"],
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
