"""Runs the processes of a cluster, so that the harness decides when each one restarts."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import threading
import urllib.parse

import psutil

from faults import network
from faults.workers import prepare_autoscaling, run_provider
from harness.cluster import Cluster
from harness.program import TIMEOUT_SECONDS, wait_until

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
        self.is_powered = False
        self.power_off_count = 0
        self._power_lock = threading.RLock()
        if self.role == "gateway":
            self.internal_port = FIRST_PEER_PORT + index
            self.command = replace_flag(self.command, "--peer-listen",
                                        f"127.0.0.1:{self.internal_port}")

    def start(self, model_directory=None):
        command = self.command
        if model_directory:
            command = replace_flag(command, "--model-dir", model_directory)
        with self._power_lock, open(self.log_path, "a") as log:
            if self.has_exited():
                self.process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/",
                    user="postgres" if self.role == "postgres" else None, group=self.group_id)

    def has_exited(self):
        """Whether its machine is powered, but has no running process."""
        with self._power_lock:
            return self.is_powered and (not self.process or self.process.poll() is not None)

    def set_power(self, is_powered):
        with self._power_lock:
            if is_powered == self.is_powered:
                return
            self.is_powered = is_powered
            if is_powered:
                self.start()
            else:
                self.power_off_count += 1
                self.kill()

    def send_signal(self, signal_number):
        """Returns the pids that were signaled."""
        if not self.process or self.process.poll() is not None:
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
        with self._power_lock:
            if self.send_signal(signal.SIGKILL):
                self.process.wait()

    def erase_disk(self):
        """Requires a stopped gateway."""
        shutil.rmtree(self.command[self.command.index("--spool-dir") + 1])

    def drain(self):
        """Returns the exit status. For PostgreSQL, SIGINT is the shutdown that ends sessions."""
        with self._power_lock:
            if not self.is_powered:
                return 0
            process, power_off_count = self.process, self.power_off_count
        process.send_signal(signal.SIGINT if self.role == "postgres" else signal.SIGTERM)
        exit_status = process.wait(TIMEOUT_SECONDS)
        return exit_status if self.power_off_count == power_off_count else 0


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
def run_nodes(directory, thread_count, server_cores, binary, **options):
    """Yields cluster.json and the Nodes of a cluster that `moeserve up` has provisioned.

    With server_cores, threads are sized and pinned as `up` does by default on those cores.
    Otherwise each compute role has thread_count threads, which the kernel places.
    The controller autoscales the machines of the option `workers`.
    """
    options |= ({"command": pin_command([binary], server_cores)} if server_cores else
                {"command": [binary], "no_pinning": True})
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
        worker_nodes = []
        if "workers" in options:
            worker_nodes = [node for node in nodes if node.role in COMPUTE_ROLES]
            flags = prepare_autoscaling(directory / "workers", options["workers"])
            for node in nodes:
                if node.role == "controller":
                    node.command = node.command + flags
        for node in sorted(nodes, key=lambda node: node.role != "postgres"):
            node.set_power(node not in worker_nodes)
            stack.callback(node.kill)
        stack.enter_context(run_provider(directory / "workers", worker_nodes))
        yield description, nodes
