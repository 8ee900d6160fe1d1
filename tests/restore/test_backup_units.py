"""The generated units of a ledger host with continuous backups."""

import re
import socket
import tarfile

import pytest

from harness.backups import LEDGER_UNIT, run_backed_up_ledger
from harness.deployment import run_generator
from harness.namespaces import can_create_hosts
from harness.program import REPOSITORY_ROOT, wait_until


@pytest.mark.parametrize("options, expected", [
    ('repo1-path = "/mnt/backup/moeserve"', ["full", "yes", "yes"]),
    ('repo1-path = "/homes"', ["full", "yes", "yes"]),
    ('repo1-path = "/usr/local/backup"', ["no", "yes", "yes"]),
    ('repo1-path = "/home/backup"\nrepo2-path = "/var/tmp"\nrepo2-cipher-type = "none"',
     ["full", "no", "no"]),
    ('repo1-path = "/home"\nrepo1-type = "gcs"\nrepo1-gcs-bucket = "a"\nrepo1-gcs-key = "/key"',
     ["strict", "yes", "yes"])])
def test_sandbox_admits_repository_without_naming_it(tmp_path, options, expected):
    inventory = (REPOSITORY_ROOT / "deploy/inventory.toml").read_text()
    result = run_generator(f'{inventory}\n[backup]\nrepo1-cipher-type = "none"\n{options}\n',
                           tmp_path)
    assert result.returncode == 0, result.stderr

    units = []
    for path in (tmp_path / "output/hosts").iterdir():
        with tarfile.open(path) as archive:
            units += [archive.extractfile(member).read().decode() for member in archive
                      if member.name.endswith(("-ledger.service", "-backup.service"))]
    assert len(units) == 6
    for unit in units:
        settings = dict(line.split("=", 1) for line in unit.splitlines() if "=" in line)
        assert [settings[name]
                for name in ("ProtectSystem", "ProtectHome", "PrivateTmp")] == expected
        assert not settings.keys() & {"ReadWritePaths", "BindPaths", "RequiresMountsFor"}


@pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")
def test_stopped_units_exit_with_success():
    units = ["moeserve-backup.service", LEDGER_UNIT, "moeserve-etcd.service"]
    with run_backed_up_ledger() as ledger:
        assert [ledger.hosts[0].stop_unit(unit) for unit in units] == [0, 0, 0]


@pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")
def test_the_backup_server_probes_an_idle_peer_within_a_minute():
    """A connection holds the backup lock until the server notices that its peer is lost."""
    with run_backed_up_ledger() as ledger:
        host = ledger.hosts[0]
        with socket.create_connection((host.address, 2376)) as connection:
            socket_filter = f"sport = :2376 and dport = :{connection.getsockname()[1]}"
            wait_until(lambda: re.search(r"timer:\(keepalive,[\d.]+(sec|ms),",
                                         host.run("ss", "-Htno", socket_filter).stdout),
                       "a keepalive timer below a minute")
