"""deploy/playbook upgrades a cluster of the previous release under load."""

import subprocess
import sys

import pytest

from harness.background_load import make_verified_load
from harness.backups import AS_POSTGRES, STATE_DIRECTORY, wait_for_segment
from harness.deployment import install_certificate
from harness.namespaces import MODEL_DIRECTORY, can_create_hosts
from harness.playbook import INVENTORY_HEADER, build_package, create_hosts
from harness.program import PREVIOUS_BINARY, run_moeserve, wait_until
from test_deployment import assert_billed_once, wait_for_replication
from test_packages import find_package

pytestmark = [
    pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces"),
    pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs `make build/previous/moeserve`")]

ADDRESSES = {"control-1": "10.9.0.1", "control-2": "10.9.0.2", "control-3": "10.9.0.3",
             "worker-1": "10.9.0.11", "worker-2": "10.9.0.12"}
INVENTORY = INVENTORY_HEADER + f"""
backup = {{repo1-path = "REPOSITORY", repo1-cipher-type = "none"}}
model-dir = "{MODEL_DIRECTORY}"
[hosts]
control-1 = {{address = "10.9.0.1", roles = ["ledger", "controller"]}}
control-2 = {{address = "10.9.0.2", roles = ["ledger", "controller"]}}
control-3 = {{address = "10.9.0.3", roles = ["ledger", "controller"]}}
worker-1 = {{address = "10.9.0.11", roles = ["gateway", "orchestrator", "expert-host"]}}
worker-2 = {{address = "10.9.0.12", roles = ["gateway", "orchestrator", "expert-host"]}}
"""


def install_previous_release(deployment):
    """Follows that release's manual."""
    deploy_directory = PREVIOUS_BINARY.parent / "source/deploy"
    package_file = build_package(deployment.directory, "0.8.0", PREVIOUS_BINARY)
    subprocess.run([sys.executable, "-B", deploy_directory / "generator", deployment.inventory_file,
                    "--output-dir", deployment.directory / "output"], check=True)
    for name, host in deployment.hosts.items():
        host.run("dpkg", "--install", package_file)
        host.run(deploy_directory / "install_host.sh",
                 deployment.directory / f"output/hosts/{name}.tar")
        if name in deployment.gateway_counts:
            install_certificate(host, deployment.certificate_file, deployment.key_file)
        host.run("systemctl", "start", "moeserve.target")


def build_broken_package(directory):
    program = directory / "broken"
    program.write_text("#!/bin/sh\nexit 1\n")
    program.chmod(0o755)
    return build_package(directory, "99", program)


def list_hosts_with_version(deployment, version):
    return [name for name, host in deployment.hosts.items() if version == host.run(
        "dpkg-query", "--show", "--showformat=${Version}", "moeserve").stdout]


def assert_wal_is_archived(primary, repository):
    wait_for_segment(repository, primary.run(
        *AS_POSTGRES, "psql", "-qAtX", f"--host={STATE_DIRECTORY}",
        "--command=SELECT pg_walfile_name(pg_switch_wal())").stdout.strip())


def test_upgrade_survives_a_broken_package_and_an_interruption_without_a_failed_request():
    package_file = find_package("*.deb")
    with create_hosts(ADDRESSES) as deployment:
        repository = deployment.directory / "repository"
        repository.mkdir()
        repository.chmod(0o777)
        deployment.inventory_file.write_text(INVENTORY.replace("REPOSITORY", str(repository)))
        deployment.gateway_counts = {"worker-1": 1, "worker-2": 1}
        install_previous_release(deployment)
        primary = wait_for_replication(deployment)[0]
        client = deployment.create_tenant("acme")

        deployment.hosts["worker-2"].run("systemctl", "stop", "moeserve-gateway-0.service")
        assert not deployment.run_playbook(package_file, "A gateway of worker-2 is down or new")
        assert list_hosts_with_version(deployment, "0.8.0") == list(ADDRESSES)
        deployment.hosts["worker-2"].run("systemctl", "start", "moeserve-gateway-0.service")
        wait_for_replication(deployment)

        with make_verified_load(client, deployment.model_directory) as load:
            [(first_host, first_unit)] = deployment.run_playbook(
                build_broken_package(deployment.directory),
                "moeserve-controller.service is not healthy", unit_timeout_seconds=1)
            assert first_unit == "controller" and first_host != primary.name
            assert list_hosts_with_version(deployment, "99") == [first_host]

            with deployment.start_playbook(package_file) as process:
                wait_until(lambda: ("worker-1", "orchestrator") in deployment.list_stopped_units()
                           or process.poll() is not None, "the first orchestrator's drain")
                assert process.poll() is None
            # The primary's host has the new files by now, and still runs the previous member.
            assert_wal_is_archived(primary, repository)
            inventory = deployment.inventory_file.read_text()
            deployment.inventory_file.write_text(
                inventory.replace('"10.9.0.12",', '"10.9.0.12", gateway-count = 2,'))
            deployment.run_playbook(package_file, "A gateway of worker-2 is down or new")
            deployment.inventory_file.write_text(inventory)
            stopped_units = deployment.run_playbook(package_file)
            load.wait_for_progress()

        standbys = [name for name in ADDRESSES if "control" in name and name != primary.name]
        # The interruption may have preceded the record of that restart.
        assert [unit for unit in stopped_units if unit != ("worker-1", "orchestrator")] == [
            ("worker-2", "orchestrator"), ("worker-1", "gateway-0"), ("worker-2", "gateway-0"),
            *((name, unit) for name in [*standbys, primary.name]
              for unit in ("etcd", "ledger", "backup"))]
        assert_billed_once(client, load.streams)
        status = deployment.make_admin_client().get_json("/admin/status")
        assert [f"moeserve {node['release']}\n" for node in status["nodes"] + status["controllers"]
                ] == 9 * [run_moeserve("--version").stdout]
