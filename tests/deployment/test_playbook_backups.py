"""deploy/playbook succeeds only if each backup repository has a base backup and receives WAL."""

import os

import pytest

from harness.namespaces import MODEL_DIRECTORY, can_create_hosts
from harness.playbook import INVENTORY_HEADER, create_hosts
from test_packages import find_package

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

INVENTORY = INVENTORY_HEADER + f"""
model-dir = "{MODEL_DIRECTORY}"
install = {{certificate-source = "certificate.pem", key-source = "certificate.pem.key"}}
hosts."ledger-[1:3]" = {{address = "10.9.0.[1:3]", roles = ["ledger"]}}
[hosts.worker]
address = "10.9.0.11"
roles = ["controller", "gateway", "orchestrator", "expert-host"]
[backup]
archive-timeout = 15
"""


def test_install_fails_until_each_repository_has_a_base_backup_and_new_wal():
    package_file = find_package("*.deb")
    with create_hosts({f"ledger-{number}": f"10.9.0.{number}" for number in (1, 2, 3)}
                      | {"worker": "10.9.0.11"}) as deployment:
        first, second = deployment.directory / "repo1", deployment.directory / "repo2"
        first.mkdir()
        first.chmod(0o777)
        second.mkdir(0o755)  # postgres cannot write to it.
        deployment.inventory_file.write_text(INVENTORY + "".join(
            f'{path.name}-path = "{path}"\n{path.name}-cipher-type = "none"\n'
            for path in (first, second)))
        deployment.run_playbook(package_file, "repo2 has no base backup", backup_timeout_seconds=1)

        second.chmod(0o777)
        assert deployment.run_playbook(package_file) == []
        assert all(list(path.glob("backup/*/2*/backup.manifest")) for path in (first, second))

        [wal_directory] = second.glob("archive/moeserve/15-1/0*0/")
        wal_directory.chmod(0o555)
        deployment.run_playbook(package_file, "was not archived")

        info_file = first / "archive/moeserve/archive.info"
        info_file.unlink()
        os.mkfifo(info_file)  # Opening it blocks, as a hung mount does.
        deployment.run_playbook(package_file, "the backups do not work", backup_timeout_seconds=1)
