"""deploy/playbook installs on hosts that are not pristine, and moves roles between them."""

import pytest

from harness.background_load import make_verified_load
from harness.namespaces import can_create_hosts
from harness.playbook import INVENTORY_HEADER, create_hosts
from test_deployment import assert_billed_once
from test_packages import find_package

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

INVENTORY = INVENTORY_HEADER + """
install.model-source = "model"
install.certificate-source = "certificate.pem"
install.key-source = "certificate.pem.key"
hosts."control-[1:3]" = {address = "10.9.0.[1:3]", roles = ["ledger", "controller"]}
hosts.first = {address = "10.9.0.11", roles = FIRST_ROLES}
hosts.second = {address = "10.9.0.12", roles = SECOND_ROLES}
"""
GATEWAY_ROLES, WORKER_ROLES = '["gateway"]', '["orchestrator", "expert-host"]'

# The state that a power loss leaves while dpkg unpacks.
INTERRUPT_UNPACK_SCRIPT = """
printf '\\nPackage: moeserve\\nStatus: install reinstreq half-installed\\n' >> /var/lib/dpkg/status
printf 'Architecture: amd64\\nVersion: 0.8.0\\n' >> /var/lib/dpkg/status
"""
MOUNT_MODEL_VOLUME_SCRIPT = """
mount --mkdir -t tmpfs -o mode=755 tmpfs /var/lib/moeserve/model
mkdir --mode=700 /var/lib/moeserve/model/lost+found
"""
# Another process holds the lock of the lists during the first call of apt-get.
LOCK_LISTS_SCRIPT = """
mkdir -p /var/lib/apt/lists
mv /usr/bin/apt-get /usr/bin/apt-get.real
cat > /usr/bin/apt-get <<'END'
#!/usr/bin/python3
import fcntl, os, subprocess, sys
lock_file = open("/var/lib/apt/lists/lock", "w")
fcntl.lockf(lock_file, fcntl.LOCK_EX)
os.replace("/usr/bin/apt-get.real", "/usr/bin/apt-get")
sys.exit(subprocess.call(sys.argv))
END
chmod +x /usr/bin/apt-get
"""


def test_installs_despite_earlier_state_and_exchanges_roles_without_a_failed_request():
    package_file = find_package("*.deb")
    with create_hosts({f"control-{number}": f"10.9.0.{number}" for number in (1, 2, 3)}
                      | {"first": "10.9.0.11", "second": "10.9.0.12"}) as deployment:
        def apply_roles(first_roles, second_roles):
            deployment.inventory_file.write_text(
                INVENTORY.replace("FIRST_ROLES", first_roles).replace("SECOND_ROLES", second_roles))
            return deployment.run_playbook(package_file)

        for name, script in [("control-1", INTERRUPT_UNPACK_SCRIPT), ("first", LOCK_LISTS_SCRIPT),
                             ("second", MOUNT_MODEL_VOLUME_SCRIPT)]:
            deployment.hosts[name].run("sh", "-ec", script)
        apply_roles(GATEWAY_ROLES, WORKER_ROLES)
        deployment.gateway_counts = {"first": 1}
        client = deployment.create_tenant("acme")

        with make_verified_load(client, deployment.model_directory) as load:
            deployment.gateway_counts["second"] = 1
            stopped_units = apply_roles(WORKER_ROLES, GATEWAY_ROLES)
            load.wait_for_progress()

        assert stopped_units == [("first", "gateway-0"), ("second", "orchestrator"),
                                 ("second", "expert-host")]
        assert_billed_once(client, load.streams)


def test_gives_a_host_another_role_that_has_the_same_port():
    package_file = find_package("*.deb")
    inventory = INVENTORY.replace("FIRST_ROLES", '["gateway"]').replace(
        '"controller"]}', '"controller", "expert-host"]}') + """
ports = {orchestrator-metrics = 9200, expert-host-metrics = 9200}
hosts.third = {address = "10.9.0.13", roles = ["orchestrator"]}
"""
    with create_hosts({f"control-{number}": f"10.9.0.{number}" for number in (1, 2, 3)} | {
            "first": "10.9.0.11", "second": "10.9.0.12", "third": "10.9.0.13"}) as deployment:
        for role in ("orchestrator", "expert-host"):
            deployment.inventory_file.write_text(inventory.replace("SECOND_ROLES", f'["{role}"]'))
            stopped_units = deployment.run_playbook(package_file)

        assert stopped_units == [("second", "orchestrator")]
