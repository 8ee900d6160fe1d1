"""Follows docs/deployment.md on hosts made of namespaces."""

import contextlib
import json
import re

import pytest

from harness.background_load import make_verified_load
from harness.deployment import CERTIFICATE_FILE, run_deployment, try_get_json
from harness.load import SHORT_BODY
from harness.namespaces import can_create_hosts
from harness.program import wait_until
from harness.replicated_ledger import fetch_ledger_status, wait_for_redundancy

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


def format_monitor_url(host):
    return f"http://{host.address}:2377"


def wait_for_replication(deployment):
    """Returns the ledger hosts, the primary first, once all have caught up."""
    hosts = [deployment.hosts[name] for name in LEDGER_HOSTS]
    primary_name = wait_for_redundancy(list(map(format_monitor_url, hosts)))
    return sorted(hosts, key=lambda host: host.name != primary_name)


def fetch_status_code(host, url):
    return int(host.run("curl", "--insecure", "--output", "/dev/null", "--write-out",
                        "%{http_code}", url, check=False).stdout)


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
    wait_until(lambda: fetch_ledger_status(format_monitor_url(survivor))["primary"]
               not in ("", old_primary.name), "a new primary")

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
        wait_for_replication(deployment)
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


def test_every_process_has_a_health_url(deployment):
    targets = json.loads((deployment.directory / "output/health-targets.json").read_text())

    assert sorted((target["labels"]["machine"], target["labels"]["role"]) for target in targets) \
        == sorted((name, role) for name, roles in HOST_ROLES.items() for role in roles)
    for [url] in (target["targets"] for target in targets):
        wait_until(lambda: fetch_status_code(deployment.hosts["control-1"], url) == 200, url)


def test_secrets_are_readable_only_by_their_service(deployment):
    def can_read(user, name):
        command = ["runuser", "-u", user, "--", "cat", f"/etc/moeserve/{name}"]
        return deployment.hosts["control-1"].run(*command, check=False).returncode == 0

    assert can_read("moeserve", "ledger-url") and not can_read("nobody", "ledger-url")
    assert can_read("postgres", "etcd.key") and not can_read("moeserve", "etcd.key")


def test_postgres_accepts_only_the_inventory_over_verified_tls(deployment):
    def log_in(host, url):
        return host.run("psql", "--command=SELECT 1", url, check=False).stderr

    worker = deployment.hosts["worker-1"]
    url = worker.run("cat", "/etc/moeserve/ledger-url").stdout

    assert log_in(worker, url) == ""
    assert re.search("no pg_hba.conf entry.*no encryption",
                     log_in(worker, f"{url}&sslmode=disable"))
    assert "certificate verify failed" in log_in(worker, f"{url}&sslrootcert={CERTIFICATE_FILE}")
    assert re.search("no pg_hba.conf entry.*SSL encryption",
                     log_in(deployment.create_client_host(), f"{url}&sslmode=require"))


def fetch_patroni_status_codes(hosts, scheme):
    return {fetch_status_code(host, f"{scheme}://{host.address}:2378/patroni") for host in hosts}


def test_patroni_takes_commands_only_over_tls_with_a_client_certificate(deployment):
    primary, standby, _ = hosts = wait_for_replication(deployment)

    assert fetch_patroni_status_codes(hosts, "http") == {0}
    assert "client certificate required" in standby.run(
        "curl", "--cacert", "/etc/moeserve/ledger-ca.crt", "--request", "POST", "--user",
        f"patroni:{deployment.read_secret('patroni-password')}",
        f"https://{primary.address}:2378/reload").stdout
    assert "Reload request received" in standby.run(
        "env", "LC_ALL=C.UTF-8", "patronictl", "-c", "/var/lib/moeserve-ledger/patroni.yml",
        "reload", "--force", "moeserve", primary.name).stdout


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
    old_primary, survivor, _ = wait_for_replication(deployment)

    with old_primary.cut_link():
        stream = stream_after_failover(survivor, old_primary, client)
        health_url = f"{format_monitor_url(old_primary)}/health"
        assert fetch_status_code(old_primary, health_url) == 503

    assert wait_for_replication(deployment)[0] is not old_primary
    assert_billed_once(client, [stream])


def test_standby_that_starts_without_a_leader_follows_the_next_one(deployment, client):
    streams = [client.open_stream(SHORT_BODY).read_to_end()]
    primary, standby, other_standby = wait_for_replication(deployment)
    password = (deployment.directory / "output/secrets/replicator-password").read_text()
    # Without its WAL, the copy accepts no connection until it has streamed from a primary.
    standby.run("runuser", "-u", "postgres", "--", "pg_basebackup", "--wal-method=none",
                "--checkpoint=fast", "--pgdata=/var/lib/moeserve-ledger/copy",
                f"--dbname=postgresql://replicator:{password}@{standby.address}")
    for host in (standby, other_standby, primary):
        host.stop_unit(PATRONI_UNIT)
    standby.run("sh", "-ec", "cd /var/lib/moeserve-ledger; rm -r data; mv copy data")
    log_file = standby.get_log_file(PATRONI_UNIT)
    log_file.write_text("")
    standby.start_unit(PATRONI_UNIT)
    wait_until(lambda: "waiting for WAL" in log_file.read_text(), "the standby to need WAL")

    for host in (primary, other_standby):
        host.start_unit(PATRONI_UNIT)

    wait_for_replication(deployment)
    assert_billed_once(client, streams)


def test_replacing_the_primary_host_loses_no_request(deployment, client):
    streams = [client.open_stream(SHORT_BODY).read_to_end()]
    lost_host, survivor, _ = wait_for_replication(deployment)
    # A lookup opens a ledger connection that is then idle during the failover.
    gateway = deployment.make_gateway_client(deployment.hosts["worker-1"], 0, client.api_key)
    record_path = f"/v1/requests/{streams[0].request_id}"
    gateway.get_json(record_path)
    lost_host.destroy()
    streams.append(stream_after_failover(survivor, lost_host, client))
    assert gateway.get_json(record_path)["status"] == "completed"

    new_host = deployment.create_host(lost_host.name, lost_host.address)
    for unit in new_host.list_units():
        new_host.start_unit(unit)

    assert wait_for_replication(deployment)[0] is not new_host
    wait_until(lambda: survivor.run("sh", "/etc/moeserve/etcdctl.sh", "cluster-health", check=False)
               .stdout.count("got healthy result") == 3, "three healthy etcd members")
    assert_billed_once(client, streams)
