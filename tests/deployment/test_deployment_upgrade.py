"""Upgrades a deployment that the previous release has generated, as docs/deployment.md says."""

import pytest

import harness.deployment
import harness.namespaces
from harness.backups import (HOST_ROLES, LEDGER_UNIT, NO_ADMISSION_FLAGS, BackedUpLedger,
                             wait_for_segment)
from harness.deployment import SMALL_NODE_FLAGS, run_deployment, run_generator
from harness.namespaces import PROGRAM, can_create_hosts
from harness.program import BINARY, PREVIOUS_BINARY

pytestmark = [
    pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces"),
    pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs `make build/previous/moeserve`")]


def test_a_backup_of_the_previous_release_is_restored_after_the_upgrade(
        monkeypatch, temporary_directory):
    temporary_directory.chmod(0o777)
    monkeypatch.setattr(harness.namespaces, "BINARY", PREVIOUS_BINARY)
    monkeypatch.setattr(harness.deployment, "REPOSITORY_ROOT", PREVIOUS_BINARY.parent / "source")
    backup_table = f'backup = {{repo1-path = "{temporary_directory}", repo1-cipher-type = "none"}}'
    with run_deployment(HOST_ROLES,
                        f"{SMALL_NODE_FLAGS}{NO_ADMISSION_FLAGS}{backup_table}\n") as deployment:
        monkeypatch.undo()
        ledger = BackedUpLedger(deployment, [temporary_directory])
        primary = ledger.wait_for_primary()
        ledger.wait_for_backups(1)
        ledger.client = deployment.create_tenant("acme")
        bills = ledger.complete_requests(2)
        target_time = ledger.mark_time()
        ledger.set_marker(2)

        inventory = (deployment.directory / "inventory.toml").read_text()
        run_generator(inventory, deployment.directory).check_returncode()
        for host in deployment.hosts.values():
            host.run("mount", "--bind", BINARY, PROGRAM)
            host.install(deployment.directory / f"output/hosts/{host.name}.tar")
        wait_for_segment(temporary_directory, ledger.write_wal_segments(1))
        for host in [ledger.worker, *sorted(ledger.hosts, key=lambda host: host is primary)]:
            for unit in host.list_units():
                host.stop_unit(unit)
                host.start_unit(unit)
                if unit == LEDGER_UNIT:
                    ledger.wait_for_primary()
            deployment.wait_for_gateway(ledger.worker)
            bills |= ledger.complete_requests(1)

        assert ledger.fetch_metric("archive_gap") == 0
        ledger.restore("--time", target_time)
        assert ledger.fetch_marker() == 1
        assert bills.items() <= ledger.fetch_bills().items()
        ledger.complete_requests(1)
