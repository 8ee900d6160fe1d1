"""deploy/install_host.sh leaves durable files."""

import shutil
import subprocess

import pytest

from harness.deployment import CLIENT_ADDRESS, run_generator
from harness.namespaces import NamespaceHost, can_create_hosts, enter_private_network
from test_deployment_generator import EXAMPLE

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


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
