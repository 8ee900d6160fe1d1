"""Hosts made of Linux namespaces, which run the commands of installed systemd units."""

import contextlib
import ctypes
import os
import signal
import subprocess
from pathlib import Path

import psutil

from harness.program import BINARY, REPOSITORY_ROOT, TIMEOUT_SECONDS, wait_until

CLONE_NEWNET = 0x40000000
PROGRAM = "/mnt/moeserve"  # Every user of a host can read these two.
MODEL_DIRECTORY = "/mnt/model"
UNIT_LAUNCHER = REPOSITORY_ROOT / "deploy/runner/units.py"

# Takes the host's directory, the program and the model. /etc is copy-on-write.
BOOT_SCRIPT = f"""
mount -t tmpfs tmpfs "$1" && mkdir "$1/etc" "$1/work" "$1/mnt" "$1/mnt/model"
touch "$1/mnt/moeserve" && mount --bind "$2" "$1/mnt/moeserve" && mount --bind "$3" "$1/mnt/model"
mount -t overlay overlay -o "lowerdir=/etc,upperdir=$1/etc,workdir=$1/work" /etc
mount --rbind "$1/mnt" {Path(PROGRAM).parent}
for directory in /var/lib /run /dev/shm; do mount -t tmpfs tmpfs $directory; done
ip link set lo up
echo ready
while sleep 1000; do :; done
"""


def can_create_hosts():
    return os.geteuid() == 0 and subprocess.run(
        ["unshare", "--net", "--mount", "--pid", "--ipc", "--fork", "sh", "-ec",
         "grep -q overlay /proc/filesystems; ip link add type bridge; ip link add type veth"],
        capture_output=True).returncode == 0


def run_ip(command):
    subprocess.run(["ip", *command.split()], check=True)


@contextlib.contextmanager
def enter_private_network(address):
    """Moves this thread, and what it starts, to a new network namespace with a bridge."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
        try:
            run_ip("link add bridge0 type bridge")
            run_ip(f"address add {address}/24 dev bridge0")
            run_ip("link set bridge0 up")
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


class NamespaceHost:
    """Requires enter_private_network(). Has its own address, processes, /etc and /var/lib."""

    def __init__(self, name, address, directory, model_directory):
        self.name = name
        self.address = address
        self.directory = directory / name
        self.directory.mkdir(exist_ok=True)
        self._services = {}
        self._unshare = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--mount", "--pid", "--ipc",
             "--kill-child", "--mount-proc", "sh", "-ec", BOOT_SCRIPT, "sh", self.directory, BINARY,
             model_directory], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        assert self._unshare.stdout.readline() == b"ready\n"
        self._init = psutil.Process(self._unshare.pid).children()[0]
        self.enter_command = ["nsenter", f"--target={self._init.pid}", "--net", "--mount", "--pid",
                              "--ipc", "env", "--ignore-environment", "PATH=/usr/sbin:/usr/bin"]
        self._link = f"veth{self._init.pid}"
        run_ip(f"link add {self._link} type veth peer name eth0 netns {self._init.pid}")
        run_ip(f"link set {self._link} master bridge0 up")
        # As on a machine, a replacement keeps the link-layer address that its peers have cached.
        link_address = "02:00:" + ":".join(f"{int(part):02x}" for part in address.split("."))
        self.run("ip", "link", "set", "eth0", "address", link_address, "up")
        self.run("ip", "address", "add", f"{address}/24", "dev", "eth0")

    def run(self, *command, check=True):
        result = subprocess.run([*self.enter_command, *command], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def start_process(self, *command):
        """Returns a Popen whose stdout is a text pipe. It ends with the host at the latest."""
        return subprocess.Popen([*self.enter_command, *command], stdout=subprocess.PIPE, text=True)

    def install(self, archive):
        self.run(REPOSITORY_ROOT / "deploy/install_host.sh", archive)

    def read_unit(self, unit):
        """Returns the last value of each setting."""
        lines = self.run("cat", f"/etc/systemd/system/{unit}").stdout.splitlines()
        return dict(line.split("=", 1) for line in lines if "=" in line)

    def list_units(self):
        return self.read_unit("moeserve.target")["Wants"].split()

    def get_log_file(self, unit):
        return self.directory.parent / f"{self.name}-{unit}.log"

    def start_unit(self, unit):
        """Does not restart it."""
        with open(self.get_log_file(unit), "a") as log:
            self._services[unit] = subprocess.Popen(
                [*self.enter_command, "python3", "-IS", UNIT_LAUNCHER, unit], stdout=log,
                stderr=log)

    def get_unit_process(self, unit):
        """Returns the Popen of the nsenter whose child is the unit's main process."""
        return self._services[unit]

    def list_detached_processes(self):
        """Returns PostgreSQL's processes, which are no descendants of their unit's process."""
        processes = []
        for process in self._init.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes += [process] * (process.username() == "postgres")
        return processes

    def signal_unit(self, unit, signal_number):
        psutil.Process(self._services[unit].pid).children()[0].send_signal(signal_number)

    def wait_for_exit(self, unit):
        """Returns the exit code. Fails if TimeoutStopSec is exceeded."""
        return self._services.pop(unit).wait(int(self.read_unit(unit)["TimeoutStopSec"]))

    def stop_unit(self, unit):
        self.signal_unit(unit, signal.Signals[self.read_unit(unit).get("KillSignal", "SIGTERM")])
        return self.wait_for_exit(unit)

    def kill_unit(self, unit):
        self.signal_unit(unit, signal.SIGKILL)
        self.wait_for_exit(unit)

    @contextlib.contextmanager
    def cut_link(self):
        run_ip(f"link set {self._link} down")
        try:
            yield
        finally:
            run_ip(f"link set {self._link} up")

    def destroy(self):
        """Cuts the link first, so that peers see silence. Loses all files. Idempotent."""
        if self._unshare.poll() is None:
            run_ip(f"link delete {self._link}")
            self._init.kill()
            wait_until(lambda: all(process.poll() is not None
                                   for process in [*self._services.values(), self._unshare]),
                       f"the processes of {self.name} to exit")
            self._unshare.stdout.close()
