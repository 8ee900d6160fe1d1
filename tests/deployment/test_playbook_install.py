"""deploy/playbook installs a cluster, and adds and removes hosts under load."""

import pytest

from harness.background_load import make_verified_load
from harness.deployment import try_get_json
from harness.namespaces import can_create_hosts
from harness.playbook import INVENTORY_HEADER, create_hosts
from harness.program import wait_until
from test_deployment import assert_billed_once, wait_for_replication
from test_packages import find_package

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

INVENTORY = INVENTORY_HEADER + """
install.model-source = "model"
install.certificate-source = "certificate.pem"
install.key-source = "certificate.pem.key"
hosts."control-[1:3]" = {address = "10.9.0.[1:3]", roles = ["ledger", "controller"]}
[hosts."worker-[NUMBERS]"]
address = "10.9.0.1[NUMBERS]"
roles = ["gateway", "orchestrator", "expert-host"]
"""


def fetch_member_states(admin):
    status = try_get_json(admin, "/admin/status") or {"ledger": {"members": []}}
    return {member["name"]: member["state"] for member in status["ledger"]["members"]}


def test_installs_a_cluster_and_replaces_a_host_without_a_failed_request():
    package_file = find_package("*.deb")
    with create_hosts({f"control-{number}": f"10.9.0.{number}" for number in (1, 2, 3)}
                      | {f"worker-{number}": f"10.9.0.1{number}" for number in (1, 2)}
                      ) as deployment:
        deployment.inventory_file.write_text(INVENTORY.replace("NUMBERS", "1"))
        deployment.run_playbook(package_file)
        deployment.gateway_counts = {"worker-1": 1}
        client = deployment.create_tenant("acme")
        lost_host_file = deployment.directory / "output/removed-hosts/10.9.0.99"
        lost_host_file.touch()

        with make_verified_load(client, deployment.model_directory) as load:
            deployment.inventory_file.write_text(INVENTORY.replace("NUMBERS", "2").replace(
                'model-source = "model"', 'model-preset = "tiny"\ninstall.model-seed = 1'))
            deployment.gateway_counts["worker-2"] = 1
            stopped_units = deployment.run_playbook(package_file)
            load.wait_for_progress()

        assert stopped_units == [("worker-1", unit)
                                 for unit in ("gateway-0", "orchestrator", "expert-host")]
        assert_billed_once(client, load.streams)
        admin = deployment.make_admin_client()
        status = admin.get_json("/admin/status")
        assert [node["machine"] for node in status["nodes"]
                if node["state"] == "active"] == 3 * ["worker-2"]
        assert deployment.hosts["worker-1"].run("/usr/bin/systemctl", "is-enabled",
                                                "moeserve.target", check=False).returncode == 1
        assert "10.9.0.11" not in deployment.hosts["control-1"].run(
            "cat", "/etc/moeserve/ledger-member.json").stdout
        assert list(lost_host_file.parent.iterdir()) == [lost_host_file]

        assert deployment.run_playbook(package_file, "another cluster-secret",
                                       output_dir="empty") == []

        with deployment.inventory_file.open("a") as file:
            file.write('flags.expert-host.idle-timeout = 50\n')
        standby = wait_for_replication(deployment)[1]
        with standby.cut_link():
            wait_until(lambda: fetch_member_states(admin).get(standby.name) == "unreachable",
                       f"{standby.name} to be unreachable")
            assert deployment.run_playbook(package_file, "The cluster is not healthy",
                                           cluster_timeout_seconds=1) == []
