"""deploy/install_host.sh leaves durable files, and disturbs no running service."""

import shutil
import subprocess

import pytest

from harness.deployment import CLIENT_ADDRESS, run_generator
from harness.namespaces import NamespaceHost, can_create_hosts, enter_private_network
from test_deployment_generator import EXAMPLE

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

# Reads a secret until /run/installed exists, and then prints each distinct result.
READER_SCRIPT = """
import pathlib
results = set()
print("ready", flush=True)
while not pathlib.Path("/run/installed").exists():
    try:
        results.add(pathlib.Path("/etc/moeserve/etcd.key").read_text())
    except OSError as error:
        results.add(str(error))
print(*results, end="")
"""


def test_installed_files_survive_a_power_loss(tmp_path):
    assert run_generator(EXAMPLE, tmp_path).returncode == 0
    disk, snapshot = tmp_path / "disk", tmp_path / "snapshot"
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", disk, "16M"], check=True)
    with enter_private_network(CLIENT_ADDRESS):
        host = NamespaceHost("host", "10.9.0.1", tmp_path, tmp_path / "output")
        try:
            if host.run("mount", "--mkdir", disk, "/etc/moeserve", check=False).returncode != 0:
                pytest.skip("needs a loop device")

            host.install(min((tmp_path / "output/hosts").iterdir()))
            shutil.copy(disk, snapshot)  # Lacks what is only in the file system's page cache.

            host.run("mount", "--mkdir", snapshot, "/run/snapshot")
            host.run("diff", "--recursive", "--brief", "/etc/moeserve", "/run/snapshot")
        finally:
            host.destroy()


def test_secret_stays_readable_during_an_install(tmp_path):
    assert run_generator(EXAMPLE, tmp_path).returncode == 0
    archive = tmp_path / "output/hosts/control-1.tar"
    with enter_private_network(CLIENT_ADDRESS):
        host = NamespaceHost("host", "10.9.0.1", tmp_path, tmp_path / "output")
        try:
            host.install(archive)
            reader = host.start_process("runuser", "-u", "postgres", "--",
                                        "python3", "-c", READER_SCRIPT)
            assert reader.stdout.readline() == "ready\n"

            for _ in range(3):
                host.install(archive)
            host.run("touch", "/run/installed")

            assert reader.communicate()[0] == host.run("cat", "/etc/moeserve/etcd.key").stdout
        finally:
            host.destroy()


def test_failed_install_keeps_the_units_and_a_complete_one_replaces_them(tmp_path):
    assert run_generator(EXAMPLE, tmp_path).returncode == 0
    archive = tmp_path / "output/hosts/control-3.tar"
    with enter_private_network(CLIENT_ADDRESS):
        host = NamespaceHost("host", "10.9.0.1", tmp_path, tmp_path / "output")

        def list_unit_files():
            return host.run("sh", "-c", "cd /etc/systemd/system; ls moeserve-*").stdout.split()

        try:
            host.install(tmp_path / "output/hosts/control-1.tar")
            host.run("mount", "--bind", "--read-only", "/etc/moeserve", "/etc/moeserve")
            with pytest.raises(AssertionError, match="Read-only"):
                host.install(archive)
            assert list_unit_files() == [
                "moeserve-controller.service", "moeserve-etcd.service", "moeserve-ledger.service"]

            host.run("umount", "/etc/moeserve")
            host.install(archive)
            assert list_unit_files() == ["moeserve-etcd.service", "moeserve-ledger.service"]
        finally:
            host.destroy()
