"""Follows the point-in-time restore of docs/backup.md on a generated deployment."""

import datetime
import json
import time

import pytest

from harness.backups import BackedUpLedger
from harness.deployment import SMALL_NODE_FLAGS, run_deployment, try_get_json
from harness.files import create_temporary_directory
from harness.load import SHORT_BODY
from harness.namespaces import can_create_hosts
from harness.program import wait_until
from harness.replicated_ledger import wait_for_redundancy

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

LEDGER_HOSTS = ["ledger-1", "ledger-2", "ledger-3"]
HOST_ROLES = dict.fromkeys(LEDGER_HOSTS, ["ledger"]) | {
    "worker": ["controller", "gateway", "orchestrator", "expert-host"]}
LEDGER_UNIT = "moeserve-ledger.service"
DATA_DIRECTORY = "/var/lib/moeserve-ledger/data"
AS_POSTGRES = ["runuser", "-u", "postgres", "--"]
PGBACKREST = [*AS_POSTGRES, "pgbackrest", "--config=/etc/moeserve/pgbackrest.conf",
              "--stanza=moeserve"]
MEMBER = ["/usr/bin/python3", "/etc/moeserve/ledger_member/main.py"]


@pytest.fixture
def deployment():
    with create_temporary_directory() as repository:
        repository.chmod(0o777)
        settings = (f'backup = {{repo1-path = "{repository}", start-fast = "y", '
                    'repo1-cipher-type = "aes-256-cbc", repo1-cipher-pass = "passphrase"}\n')
        with run_deployment(HOST_ROLES, SMALL_NODE_FLAGS + settings) as deployment:
            yield deployment


def test_restore_returns_to_a_time_after_the_base_backup(deployment):
    hosts = [deployment.hosts[name] for name in LEDGER_HOSTS]
    monitor_urls = [f"http://{host.address}:2377" for host in hosts]
    wait_for_redundancy(monitor_urls)
    [backup] = wait_until(
        lambda: json.loads(hosts[0].run(*PGBACKREST, "--output=json", "info").stdout)[0]["backup"],
        "the first scheduled backup", timeout=120)
    # pgBackRest selects a backup by whole seconds.
    wait_until(lambda: int(time.time()) > backup["timestamp"]["stop"], "the next second")
    client = deployment.create_tenant("acme")
    earlier = client.open_stream(SHORT_BODY).read_to_end()
    target_time = datetime.datetime.now(datetime.UTC).isoformat()
    later = client.open_stream(SHORT_BODY).read_to_end()
    admin = deployment.make_admin_client()
    admin.request("PUT", "/admin/tenants/acme",
                  {"weight": 2, "monthly_expert_calls": 10**9}).parse_json(200)
    ledger = BackedUpLedger(deployment, [])
    ledger.set_marker(2)
    hosts[0].run(*PGBACKREST, "check")  # Archives the current WAL segment.
    for host in hosts:
        host.stop_unit(LEDGER_UNIT)
    restore_command = [*AS_POSTGRES, *MEMBER, "restore-backup", f"--time={target_time}"]
    assert "rename that directory" in hosts[0].run(*restore_command, check=False).stderr
    for host in hosts:
        host.run("mv", DATA_DIRECTORY, f"{DATA_DIRECTORY}.before-restore")

    hosts[0].run(*restore_command)
    for host in hosts:
        host.start_unit(LEDGER_UNIT)
    hosts[0].run(*MEMBER, "accept-data-loss")

    wait_for_redundancy(monitor_urls)
    page = wait_until(lambda: try_get_json(client, "/v1/requests"), "the restored ledger")
    assert [record["id"] for record in page["data"]] == [later.request_id, earlier.request_id]
    assert client.get_json("/v1/usage")["expert_calls"] == \
        earlier.usage["expert_calls"] + later.usage["expert_calls"]
    assert ledger.fetch_marker() == 1
    tenant = admin.get_json("/admin/tenants/acme")
    assert (tenant["weight"], tenant["monthly_expert_calls"]) == (2, 10**9)
    deployment.wait_for_gateway(deployment.hosts["worker"])
    assert client.open_stream(SHORT_BODY).read_to_end().is_done
    hosts[0].run(*PGBACKREST, "check")
