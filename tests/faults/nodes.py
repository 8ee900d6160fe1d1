"""Runs the processes of a cluster, so that the harness decides when each one restarts."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import urllib.parse

import psutil

from faults import network
from harness.cluster import Cluster
from harness.program import BINARY, TIMEOUT_SECONDS, wait_until

# Each node has its own group id, by which packet filters recognize its outgoing connections.
FIRST_GROUP_ID = 50000
# The namespace is private, so these ports are free.
FIRST_PEER_PORT = 900
COMPUTE_ROLES = ("orchestrator", "expert-host")


def replace_flag(command, flag, value=None):
    """Returns command with the flag set to value, or without the flag."""
    index = command.index(flag) if flag in command else len(command)
    return command[:index] + command[index + 2:] + ([] if value is None else [flag, str(value)])


class Node:
    """One entry of `processes` in cluster.json. Signals reach PostgreSQL's children too."""

    host = None  # It runs on loopback.

    def __init__(self, description, index):
        self.name = description["name"]
        self.role = description["role"]
        self.address = description["address"]
        self.group_id = FIRST_GROUP_ID + index
        self.port = urllib.parse.urlsplit(f"//{self.address}").port
        self.internal_port = self.port
        self.command = description["command"]
        self.log_path = description["log_file"]
        self.process = None
        if self.role == "gateway":
            self.internal_port = FIRST_PEER_PORT + index
            self.command = replace_flag(self.command, "--peer-listen",
                                        f"127.0.0.1:{self.internal_port}")

    def start(self, model_directory=None):
        command = self.command
        if model_directory:
            command = replace_flag(command, "--model-dir", model_directory)
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/",
                user="postgres" if self.role == "postgres" else None, group=self.group_id)

    def send_signal(self, signal_number):
        """Returns the pids that were signaled."""
        if self.process.poll() is not None:
            return []
        pid = self.process.pid
        pids = [pid]
        if self.role == "postgres":
            os.kill(pid, signal.SIGSTOP)  # It must not fork while its children are listed.
            wait_until(lambda: psutil.Process(pid).status() in (
                psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE), "PostgreSQL to stop")
            with open(f"/proc/{pid}/task/{pid}/children") as children:
                pids = [*map(int, children.read().split()), pid]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        return pids

    def kill(self):
        self.send_signal(signal.SIGKILL)
        self.process.wait()

    def erase_disk(self):
        """Requires a stopped gateway."""
        shutil.rmtree(self.command[self.command.index("--spool-dir") + 1])

    def drain(self):
        """Returns the exit status. For PostgreSQL, SIGINT is the shutdown that ends sessions."""
        self.process.send_signal(signal.SIGINT if self.role == "postgres" else signal.SIGTERM)
        return self.process.wait(TIMEOUT_SECONDS)


def pin_command(command, cores):
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


def set_placement(process, thread_count, server_cores):
    """Rewrites the command of a running entry of `processes`; see run_nodes()."""
    is_compute_role = process["role"] in COMPUTE_ROLES
    if server_cores:
        # Compute roles pin their own threads. `up` sets the affinity of the other roles.
        cores = server_cores if is_compute_role else os.sched_getaffinity(process["pid"])
        process["command"] = pin_command(process["command"], cores)
    elif is_compute_role:
        process["command"] = replace_flag(process["command"], "--threads", thread_count)


@contextlib.contextmanager
def run_nodes(directory, thread_count, server_cores, **options):
    """Yields cluster.json and the Nodes of a cluster that `moeserve up` has provisioned.

    With server_cores, threads are sized and pinned as `up` does by default on those cores.
    Otherwise each compute role has thread_count threads, which the kernel places.
    """
    options |= ({"command": pin_command([BINARY], server_cores)} if server_cores else
                {"no_pinning": True})
    cluster = Cluster(directory, **options).start()
    description = cluster.read_description()
    for process in description["processes"]:
        set_placement(process, thread_count, server_cores)
    cluster.stop()
    for path in (cluster.data_directory, cluster.data_directory / "postgres"):
        path.chmod(0o755)
    nodes = list(map(Node, description["processes"], itertools.count()))
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, cluster.data_directory / "postgres")
        network.mark_connections(nodes)
        for node in sorted(nodes, key=lambda node: node.role != "postgres"):
            node.start()
            stack.callback(node.kill)
        yield description, nodes
