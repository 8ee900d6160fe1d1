"""Follows docs/deployment.md on hosts made of namespaces."""

import contextlib
import re

import pytest

from harness.background_load import make_verified_load
from harness.client import Client
from harness.deployment import run_deployment, try_get_json
from harness.load import SHORT_BODY
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

HOST_ROLES = {"control-1": ["ledger", "controller"],
              "control-2": ["ledger", "controller"],
              "control-3": ["ledger"],
              "worker-1": ["gateway", "orchestrator", "expert-host"],
              "worker-2": ["gateway", "gateway", "orchestrator", "expert-host"]}
LEDGER_HOSTS = ["control-1", "control-2", "control-3"]
PATRONI_UNIT = "moeserve-ledger.service"
LEDGER_UNITS = {"moeserve-etcd.service", PATRONI_UNIT}
WORKER_ROLES = ["expert-host", "gateway", "orchestrator"]


def get_ledger_roles(host):
    """Returns the Patroni role of each member that runs on the latest timeline."""
    cluster = try_get_json(Client(f"http://{host.address}:2378", None), "/cluster") or {}
    members = [member for member in cluster.get("members", [])
               if member["state"] in ("running", "streaming") and "timeline" in member]
    return {member["name"]: member["role"] for member in members
            if member["timeline"] == max(other["timeline"] for other in members)}


def wait_for_ledger_members(host):
    """Returns the member name for each Patroni role, once all members run."""
    def get_names():
        names = {role: name for name, role in get_ledger_roles(host).items()}
        return set(names) == {"leader", "sync_standby", "replica"} and names
    return wait_until(get_names, "a primary and two standbys")


def wait_for_replication(host):
    """Returns the name of the primary once all members run."""
    return wait_for_ledger_members(host)["leader"]


def get_active_roles(admin, machine):
    status = try_get_json(admin, "/admin/status") or {"nodes": []}
    return sorted(node["role"] for node in status["nodes"]
                  if node["machine"] == machine and node["state"] == "active")


def wait_for_worker(deployment, host):
    admin = deployment.make_admin_client()
    expected_roles = sorted(HOST_ROLES.get(host.name, WORKER_ROLES))
    wait_until(lambda: get_active_roles(admin, host.name) == expected_roles, f"{host.name} to join")
    for index in range(deployment.gateway_counts[host.name]):
        deployment.wait_for_gateway(host, index)


def wait_for_traffic(deployment, host):
    for index in range(deployment.gateway_counts[host.name]):
        def count_requests():
            return deployment.fetch_gateway_metric(host, index, "accepted_requests_total")
        initial_count = count_requests()
        wait_until(lambda: count_requests() > initial_count,
                   f"a request on gateway {index} of {host.name}")


def stream_after_failover(survivor, old_primary, client):
    """Returns a stream that a new primary has accepted and settled."""
    wait_until(lambda: "leader" in (role for name, role in get_ledger_roles(survivor).items()
                                    if name != old_primary.name), "a new primary")

    def try_request():
        with contextlib.suppress(AssertionError):  # Raised for a 503.
            return client.open_stream(SHORT_BODY)
    stream = wait_until(try_request, "an accepted request").read_to_end()
    assert stream.is_done, stream.error
    return stream


def assert_billed_once(client, streams):
    usage = wait_until(lambda: try_get_json(client, "/v1/usage"), "the usage")
    assert usage["requests"] == len(streams)
    assert usage["expert_calls"] == sum(stream.usage["expert_calls"] for stream in streams)


@pytest.fixture(scope="module")
def deployment():
    with run_deployment(HOST_ROLES) as deployment:
        wait_for_replication(deployment.hosts["control-1"])
        yield deployment


@pytest.fixture
def client(deployment, request):
    """A new tenant's client of the endpoint."""
    for name in ("worker-1", "worker-2"):
        wait_for_worker(deployment, deployment.hosts[name])
    return deployment.create_tenant(request.node.name[:64])


def test_systemd_accepts_the_units(deployment):
    for host in deployment.hosts.values():
        result = host.run("systemd-analyze", "verify", "moeserve.target", *host.list_units())
        assert result.stderr == ""  # Unknown settings are only warnings.
        assert host.run("systemctl", "is-enabled", "moeserve.target").stdout == "enabled\n"


def test_secrets_are_readable_only_by_their_service(deployment):
    def can_read(user, name):
        command = ["runuser", "-u", user, "--", "cat", f"/etc/moeserve/{name}"]
        return deployment.hosts["control-1"].run(*command, check=False).returncode == 0

    assert can_read("moeserve", "ledger-url") and not can_read("nobody", "ledger-url")
    assert can_read("postgres", "etcd.key") and not can_read("moeserve", "etcd.key")


def test_rolling_restart_fails_no_request(deployment, client):
    with make_verified_load(client, deployment.model_directory) as load:
        for name in ("control-1", "control-2", "worker-1", "worker-2"):
            host = deployment.hosts[name]
            for unit in sorted(set(host.list_units()) - LEDGER_UNITS):
                load.wait_for_progress()
                assert host.stop_unit(unit) == 0
                host.start_unit(unit)
                if name.startswith("worker"):
                    wait_for_worker(deployment, host)
                    wait_for_traffic(deployment, host)
        load.wait_for_progress()

    assert_billed_once(client, load.streams)


def test_adding_and_draining_a_host_fails_no_request(deployment, client):
    with make_verified_load(client, deployment.model_directory) as load:
        deployment.add_hosts({"worker-3": WORKER_ROLES})
        host = deployment.hosts["worker-3"]
        wait_for_worker(deployment, host)
        wait_for_traffic(deployment, host)

        for unit in reversed(host.list_units()):
            assert host.stop_unit(unit) == 0
        del deployment.gateway_counts[host.name]
        admin = deployment.make_admin_client()
        wait_until(lambda: not get_active_roles(admin, host.name), "worker-3 to leave")
        load.wait_for_progress()

    assert_billed_once(client, load.streams)


def test_primary_that_was_cut_off_returns_as_a_standby(deployment, client):
    old_primary = deployment.hosts[wait_for_replication(deployment.hosts["control-1"])]
    survivor = deployment.hosts[next(name for name in LEDGER_HOSTS if name != old_primary.name)]

    with old_primary.cut_link():
        stream = stream_after_failover(survivor, old_primary, client)

    wait_until(lambda: get_ledger_roles(old_primary).get(old_primary.name) == "replica",
               "the old primary to follow")
    assert wait_for_replication(old_primary) != old_primary.name
    assert_billed_once(client, [stream])


def test_standby_that_starts_without_a_leader_follows_the_next_one(deployment, client):
    streams = [client.open_stream(SHORT_BODY).read_to_end()]
    names = wait_for_ledger_members(deployment.hosts["control-1"])
    hosts = {role: deployment.hosts[name] for role, name in names.items()}
    primary = hosts["leader"]
    standby = hosts.pop("replica")
    password = (deployment.directory / "output/secrets/replicator-password").read_text()
    # Without its WAL, the copy accepts no connection until it has streamed from a primary.
    standby.run("runuser", "-u", "postgres", "--", "pg_basebackup", "--wal-method=none",
                "--checkpoint=fast", "--pgdata=/var/lib/moeserve-ledger/copy",
                f"--dbname=postgresql://replicator:{password}@{standby.address}")
    for host in (standby, hosts["sync_standby"], primary):
        host.stop_unit(PATRONI_UNIT)
    standby.run("sh", "-ec", "cd /var/lib/moeserve-ledger; rm -r data; mv copy data")
    log_file = standby.get_log_file(PATRONI_UNIT)
    log_file.write_text("")
    standby.start_unit(PATRONI_UNIT)
    wait_until(lambda: "waiting for WAL" in log_file.read_text(), "the standby to need WAL")

    for host in hosts.values():
        host.start_unit(PATRONI_UNIT)

    wait_for_replication(primary)
    assert_billed_once(client, streams)


def test_replacing_the_primary_host_loses_no_request(deployment, client):
    streams = [client.open_stream(SHORT_BODY).read_to_end()]
    lost_host = deployment.hosts[wait_for_replication(deployment.hosts["control-1"])]
    survivor = deployment.hosts[next(name for name in LEDGER_HOSTS if name != lost_host.name)]
    # A lookup opens a ledger connection that is then idle during the failover.
    gateway = deployment.make_gateway_client(deployment.hosts["worker-1"], 0, client.api_key)
    record_path = f"/v1/requests/{streams[0].request_id}"
    gateway.get_json(record_path)
    lost_host.destroy()
    streams.append(stream_after_failover(survivor, lost_host, client))
    assert gateway.get_json(record_path)["status"] == "completed"

    def run_etcdctl(*arguments):
        return survivor.run("sh", "/etc/moeserve/etcdctl.sh", *arguments).stdout

    member_id = re.search(rf"(\w+): name={lost_host.name} ", run_etcdctl("member", "list"))[1]
    run_etcdctl("member", "remove", member_id)
    run_etcdctl("member", "add", lost_host.name, f"https://{lost_host.address}:2380")
    new_host = deployment.create_host(lost_host.name, lost_host.address)
    new_host.run("sed", "-i", 's/"new"/"existing"/', "/etc/moeserve/etcd.yml")
    for unit in new_host.list_units():
        new_host.start_unit(unit)

    assert wait_for_replication(new_host) != new_host.name
    assert_billed_once(client, streams)
