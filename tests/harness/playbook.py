"""Runs deploy/playbook on namespace hosts, which have their own /usr and package database."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness.backups import NO_ADMISSION_FLAGS
from harness.deployment import (CERTIFICATE_FILE, CLIENT_ADDRESS, KEY_FILE, SMALL_NODE_FLAGS,
                                Deployment)
from harness.files import create_temporary_directory
from harness.namespaces import NamespaceHost, enter_private_network
from harness.program import REPOSITORY_ROOT, TIMEOUT_SECONDS

# Delayed expert calls make the streams outlast restarts, and leave the cores to Ansible.
INVENTORY_HEADER = SMALL_NODE_FLAGS + NO_ADMISSION_FLAGS + f"""
flags.expert-host.fault-delay-fraction = 1
flags.expert-host.fault-delay = 0.001
endpoint = {{certificate-file = "{CERTIFICATE_FILE}", key-file = "{KEY_FILE}"}}
"""

# Takes the host's directory, the status file of dpkg, and the command that replaces systemctl.
# apt has no source, and finds the machine's packages installed.
SETUP_SCRIPT = """
mkdir "$1/usr" "$1/usr-work"
mount -t overlay overlay -o "lowerdir=/usr,upperdir=$1/usr,workdir=$1/usr-work" /usr
for directory in /var/cache /var/log /etc/apt /etc/dpkg; do mount -t tmpfs tmpfs $directory; done
mkdir -p /var/lib/dpkg/info /var/lib/dpkg/updates /var/lib/apt /var/cache/apt /var/log/apt
cp "$2" /var/lib/dpkg/status
echo 1 > /var/lib/dpkg/info/format
printf '#!/bin/sh\\nexec %s "$@"\\n' "$3" > /usr/sbin/systemctl
chmod +x /usr/sbin/systemctl
"""

# Replaces ssh, whose last two arguments are the address and the command.
SSH_SCRIPT = """#!/bin/sh
shift $(($# - 2))
[ -e "$0-$1" ] || { echo "no host has the address $1" >&2; exit 255; }
exec sh "$0-$1" "$2"
"""


def build_package(directory, version, program):
    """Returns a .deb whose only file is a copy of program."""
    root = directory / f"package-{version}"
    for name in ("DEBIAN", "usr/bin"):
        (root / name).mkdir(parents=True)
    (root / "DEBIAN/control").write_text(
        f"Package: moeserve\nVersion: {version}\nArchitecture: all\nMaintainer: test\n"
        "Description: test\n")
    shutil.copy(program, root / "usr/bin/moeserve")
    package_file = directory / f"moeserve_{version}.deb"
    subprocess.run(["dpkg-deb", "-Znone", "--build", root, package_file], check=True)
    return package_file


class PlaybookDeployment(Deployment):
    """The test creates empty hosts, and writes the inventory."""

    def __init__(self, directory):
        super().__init__(directory)
        self.inventory_file = directory / "inventory.toml"
        self.ssh_file = directory / "ssh"
        self.ssh_file.write_text(SSH_SCRIPT)
        self.ssh_file.chmod(0o755)
        self.stop_log_file = directory / "stopped-units.txt"
        self.stop_log_file.touch()
        shutil.copy("/var/lib/dpkg/status", directory / "dpkg-status")

    def create_host(self, name, address):
        host = self.hosts[name] = NamespaceHost(name, address, self.directory, self.model_directory)
        systemctl_command = [sys.executable, "-ISB", Path(__file__).with_name("systemctl.py"),
                             self.directory, name]
        host.run("sh", "-ec", SETUP_SCRIPT, "sh", host.directory, self.directory / "dpkg-status",
                 shlex.join(map(str, systemctl_command)))
        Path(f"{self.ssh_file}-{address}").write_text(
            f'exec {shlex.join(host.enter_command)} sh -c "$1"\n')
        return host

    def destroy_host(self, name):
        host = self.hosts.pop(name)
        Path(f"{self.ssh_file}-{host.address}").unlink()
        host.destroy()

    @contextlib.contextmanager
    def start_playbook(self, package_file, **variables):
        """Yields the Popen, and then kills it. Its output goes to playbook.log."""
        variables = {"inventory": "inventory.toml", "package": package_file, "output_dir": "output",
                     "healthy_seconds": 1} | variables
        environment = {"PATH": "/usr/bin", "LC_ALL": "C.UTF-8", "HOME": str(self.directory),
                       "PWD": str(self.directory), "PYTHONDONTWRITEBYTECODE": "1",
                       "ANSIBLE_SSH_EXECUTABLE": str(self.ssh_file),
                       "ANSIBLE_SSH_TRANSFER_METHOD": "piped", "ANSIBLE_REMOTE_TMP": "/run/ansible"}
        with open(self.directory / "playbook.log", "w") as log, subprocess.Popen(
                ["ansible-playbook", REPOSITORY_ROOT / "deploy/playbook/site.yml", "--user=root",
                 "--forks=10", *(f"--extra-vars={name}={value}"
                                 for name, value in variables.items())],
                cwd=self.directory, env=environment, stdin=subprocess.DEVNULL, stdout=log,
                stderr=log, start_new_session=True) as process:
            try:
                yield process
            finally:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)

    def run_playbook(self, package_file, expected_error=None, **variables):
        """Returns the (host, unit) of each running unit that it has stopped, in order."""
        self.stop_log_file.write_text("")
        with self.start_playbook(package_file, **variables) as process:
            exit_code = process.wait(3 * TIMEOUT_SECONDS)
        output = (self.directory / "playbook.log").read_text()
        assert (exit_code != 0 and expected_error in output if expected_error
                else exit_code == 0), output
        return self.list_stopped_units()

    def list_stopped_units(self):
        return [(name, unit.removeprefix("moeserve-").removesuffix(".service")) for name, unit
                in map(str.split, self.stop_log_file.read_text().splitlines())]


@contextlib.contextmanager
def create_hosts(addresses_by_name):
    """Yields a PlaybookDeployment. This thread is meanwhile on its network."""
    with create_temporary_directory() as directory, enter_private_network(CLIENT_ADDRESS):
        deployment = PlaybookDeployment(directory)
        try:
            for name, address in addresses_by_name.items():
                deployment.create_host(name, address)
            yield deployment
        finally:
            deployment.destroy()
