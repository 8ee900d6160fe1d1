"""Ranges and DNS names in the inventory, and what the generator tells the playbook."""

import json
import sys

import pytest

from harness.deployment import CLIENT_ADDRESS, run_generator
from harness.namespaces import NamespaceHost, can_create_hosts, enter_private_network
from harness.program import REPOSITORY_ROOT
from test_deployment_generator import EXAMPLE, generate_files

WITHOUT_WORKERS = EXAMPLE[:EXAMPLE.index("[hosts.worker-1]")]


def format_workers(name, address):
    return (f'[hosts."{name}"]\naddress = "{address}"\n'
            'roles = ["orchestrator", "expert-host"]\n')


def read_plan(directory):
    return json.loads((directory / "output/rollout.json").read_text())


def generate_plan(inventory_text, directory):
    result = run_generator(inventory_text, directory)
    assert result.returncode == 0, result.stderr
    return read_plan(directory)


def test_a_range_gives_the_same_files_as_its_hosts(tmp_path):
    assert generate_files(EXAMPLE, tmp_path) == generate_files(
        WITHOUT_WORKERS + format_workers("worker-[1:2, 3,4:4]", "10.0.0.[31:34]"), tmp_path)


def test_the_large_example_has_the_measured_cluster(tmp_path):
    plan = generate_plan((REPOSITORY_ROOT / "deploy/inventory_large.toml").read_text(), tmp_path)

    roles = [node["role"] for node in plan["nodes"]]
    assert (roles.count("gateway"), roles.count("orchestrator")) == (44, 219)
    assert {"name": "worker-009", "address": "10.0.1.9"}.items() <= plan["hosts"][33].items()


@pytest.mark.parametrize("name, address, expected_error", [
    ("worker-[1:4]", "10.0.1.[1:3]", "as many addresses as worker-[1:4] has names, 4; got 3"),
    ("worker-[1:2]", "10.0.1.[255:256]", "got '10.0.1.256'"),
    ("worker-[4:1]", "10.0.1.[1:4]", "must have an ascending range"),
    ("worker-[1:99999999999]", "10.0.1.1", "range of at most 10000 values"),
    ("worker-[1-4]", "10.0.1.[1:4]", "must have one range, such as [1:20]"),
    ("worker-[1:4]", "10.0.[1:2].[1:2]", "hosts.worker-[1:4].address must have one range"),
    ("worker", "10.0.1.1-10.0.1.4", "or a range such as 10.0.1.[1:20]"),
    ("edge-[2:3]", "10.0.1.[1:2]", "host edge-2 must be listed once"),
    ("worker-[1:2]", "10.0.0.[20:21]", "edge-1 and worker-2 have the same address"),
])
def test_invalid_range_gets_an_error(tmp_path, name, address, expected_error):
    result = run_generator(WITHOUT_WORKERS + format_workers(name, address), tmp_path)

    assert result.returncode == 1 and expected_error in result.stderr


@pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")
def test_a_dns_name_must_have_one_reachable_address(tmp_path):
    with enter_private_network(CLIENT_ADDRESS):
        host = NamespaceHost("host", "10.9.0.1", tmp_path, tmp_path)

        def generate_on_host(address):
            (tmp_path / "inventory.toml").write_text(
                WITHOUT_WORKERS + format_workers("worker-[1:2]", address))
            return host.run(sys.executable, "-B", REPOSITORY_ROOT / "deploy/generator",
                            tmp_path / "inventory.toml", "--output-dir", tmp_path / "output",
                            check=False).stderr

        try:
            host.run("sh", "-ec", """cd /etc; rm -f hosts host.conf nsswitch.conf
                     echo "multi on" > host.conf; echo "hosts: files" > nsswitch.conf
                     printf "%s\\n" "$@" > hosts""", "sh", "10.0.1.7 w1.test twice1.test",
                     "10.0.1.9 w2.test twice1.test", "127.0.1.1 self1.test")

            assert generate_on_host("W[1:2].test") == ""
            assert [entry["address"] for entry in read_plan(tmp_path)["hosts"][-2:]] == [
                "10.0.1.7", "10.0.1.9"]
            assert "got 'w3.test'" in generate_on_host("w[2:3].test")
            assert "twice1.test has 10.0.1.7, 10.0.1.9" in generate_on_host("twice[1:2].test")
            assert "self1.test has 127.0.1.1" in generate_on_host("self[1:2].test")
        finally:
            host.destroy()


def test_a_removed_host_stays_in_the_plan_until_it_returns(tmp_path):
    smaller_inventory = WITHOUT_WORKERS + format_workers("worker-[1,4]", "10.0.0.[31,34]")
    generate_plan(EXAMPLE, tmp_path)

    for _ in range(2):
        assert generate_plan(smaller_inventory, tmp_path)["removed_addresses"] == [
            "10.0.0.32", "10.0.0.33"]
    assert generate_plan(EXAMPLE, tmp_path)["removed_addresses"] == []


@pytest.mark.parametrize("old_text, new_text, expected_units", [
    ("gap-limit = 0.12", "gap-limit = 0.1", {"orchestrator"}),
    ("[endpoint]", '[ledger]\nother-clients = ["10.0.1.[1:9]"]\n[endpoint]', set()),
    ("[endpoint]", "[ledger]\nmax-connections = 900\n[endpoint]", {"etcd", "ledger"}),
    ("gateway-count = 2", "gateway-count = 1", set()),
    ('["ledger"]', '["ledger", "controller"]',
     {"controller", "expert-host", "orchestrator", "gateway-0", "gateway-1"}),
])
def test_only_the_units_that_read_a_change_get_a_new_digest(tmp_path, old_text, new_text,
                                                            expected_units):
    old_digests, new_digests = (
        {(host["name"], unit["name"]): unit["digest"]
         for host in generate_plan(text, tmp_path)["hosts"] for unit in host["units"]}
        for text in (EXAMPLE, EXAMPLE.replace(old_text, new_text)))

    assert {key[1] for key in old_digests.keys() & new_digests.keys()
            if old_digests[key] != new_digests[key]} == {
                f"moeserve-{name}.service" for name in expected_units}
