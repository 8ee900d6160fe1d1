"""Tests deploy/generator without starting its output; see also test_deployment.py."""

import tarfile
import tomllib

import pytest

from harness.deployment import run_generator
from harness.program import REPOSITORY_ROOT

EXAMPLE = (REPOSITORY_ROOT / "deploy/inventory.toml").read_text()
TLS_SETTINGS = """certificate-file = "/etc/moeserve/endpoint.crt"
key-file = "/etc/moeserve/endpoint.key"
"""


def generate_files(inventory_text, directory):
    """Returns the text of each file by (host, path)."""
    result = run_generator(inventory_text, directory)
    assert result.returncode == 0, result.stderr
    files = {}
    for path in (directory / "output/hosts").iterdir():
        assert path.stat().st_mode & 0o077 == 0
        with tarfile.open(path) as archive:
            files |= {(path.stem, member.name): archive.extractfile(member).read().decode()
                      for member in archive}
    return files


def test_host_flags_override_cluster_flags(tmp_path):
    files = generate_files(
        EXAMPLE.replace("gap-limit = 0.12", 'gap-limit = 0.12\nkv-memory = "8GiB"'), tmp_path)

    for host, expected_memory in (("attention-1", "8GiB"), ("attention-2", "16GiB")):
        flags = tomllib.loads(files[host, "etc/moeserve/orchestrator.toml"])
        assert (flags["kv-memory"], flags["gap-limit"]) == (expected_memory, 0.12)
        assert flags["controllers"] == ["10.0.0.11:7400", "10.0.0.12:7400"]


def test_hosts_get_only_the_secrets_of_their_roles(tmp_path):
    files = generate_files(EXAMPLE, tmp_path)

    def find_hosts(secret):
        value = (tmp_path / "output/secrets" / secret).read_text()
        return {host for (host, _), text in files.items() if value in text}

    assert find_hosts("admin-key") == {"edge-1", "edge-2"}
    assert find_hosts("postgres-password") == {"control-1", "control-2", "control-3"}
    assert find_hosts("etcd-ca.key") == set()


def test_removing_a_worker_changes_no_other_host(tmp_path):
    old_files = generate_files(EXAMPLE, tmp_path)
    inventory_text = EXAMPLE[:EXAMPLE.index("[hosts.experts-2]")]

    new_files = generate_files("\ufeff" + inventory_text.replace("\n", "\r\n"), tmp_path)

    assert new_files == {key: text for key, text in old_files.items() if key[0] != "experts-2"}


@pytest.mark.parametrize("settings, expected_flags", [
    (TLS_SETTINGS, ("0.0.0.0:443", "/etc/moeserve/endpoint.crt", "/etc/moeserve/endpoint.key")),
    ('certificate-file = "/both.pem"\nport = 8443\n', ("0.0.0.0:8443", "/both.pem", "/both.pem")),
    ("plain-http = true\n", ("0.0.0.0:80", None, None)),
])
def test_gateways_share_the_endpoint_and_the_spool(tmp_path, settings, expected_flags):
    files = generate_files(EXAMPLE.replace(TLS_SETTINGS, settings), tmp_path)

    for index in range(2):
        flags = tomllib.loads(files["edge-1", f"etc/moeserve/gateway-{index}.toml"])
        assert (flags["shared-listen"], flags.get("tls-certificate-file"),
                flags.get("tls-key-file")) == expected_flags
        assert flags["listen"] == f"10.0.0.21:{8000 + index}"
        assert flags["spool-dir"] == "/var/lib/moeserve-spool"
        unit = files["edge-1", f"etc/systemd/system/moeserve-gateway-{index}.service"]
        assert "StateDirectory=moeserve-spool\n" in unit


@pytest.mark.parametrize("old_text, new_text, expected_error", [
    ('"10.0.0.42"', '"10.0.0.41"', "experts-1 and experts-2 have the same address 10.0.0.41"),
    ('"10.0.0.42"', '"10.0.0"', "hosts.experts-2.address must be an IPv4 address"),
    ('["ledger"]', '["controller"]', "role ledger must be on 3 or more hosts; got 2"),
    ('["ledger"]', '["database"]', "hosts.control-3.roles must be one or more of ledger, "),
    ("gateway-count = 2", "gateway-count = 0", "edge-1.gateway-count must be in [1, 64]; got 0"),
    ("gateway-count = 2", "gateways = 2", "unknown key hosts.edge-1.gateways"),
    ("gap-limit = 0.12", 'listen = "a:1"', "flags.orchestrator.listen is derived"),
    ("hosts.experts-2", 'hosts."../x"', "a host name must have 1 to 63"),
    ("gap-limit = 0.12", "gap-limit 0.12", "line 10"),
    ('["gateway"]', '["gateway", "load-balancer"]', "Remove that role, point the endpoint's DNS"),
    (TLS_SETTINGS, "", "set endpoint.plain-http = true"),
    (TLS_SETTINGS, "plain-http = false\n", "endpoint.certificate-file is required"),
    ("[endpoint]", "[endpoint]\nplain-http = true", "endpoint.certificate-file must be absent"),
    ("[endpoint]", "[endpoint]\nport = 8001", "must differ from the listen port of gateway-1"),
])
def test_invalid_inventory_gets_an_error_that_names_the_key(tmp_path, old_text, new_text,
                                                            expected_error):
    result = run_generator(EXAMPLE.replace(old_text, new_text), tmp_path)

    assert result.returncode == 1 and expected_error in result.stderr
    assert not (tmp_path / "output/hosts").exists()
