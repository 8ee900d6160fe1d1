"""Tests deploy/generator without starting its output; see also test_deployment.py."""

import itertools
import json
import shutil
import subprocess
import tarfile
import tomllib

import pytest

from harness.deployment import run_generator
from harness.program import REPOSITORY_ROOT, run_moeserve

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
        EXAMPLE.replace("gap-limit = 0.12", 'gap-limit = 0.12\nkv-memory = "8GiB"')
        + 'flags.orchestrator.kv-memory = "16GiB"', tmp_path)

    for host, expected_memory in (("worker-3", "8GiB"), ("worker-4", "16GiB")):
        flags = tomllib.loads(files[host, "etc/moeserve/orchestrator.toml"])
        assert (flags["kv-memory"], flags["gap-limit"]) == (expected_memory, 0.12)
        assert flags["controllers"] == ["10.0.0.11:7400", "10.0.0.12:7400"]


def test_every_node_requires_tls(tmp_path):
    files = generate_files(EXAMPLE + "flags.orchestrator.require-tls = false", tmp_path)

    assert [key for key, text in files.items() if key[1].endswith(".toml")
            and not tomllib.loads(text)["require-tls"]] == [
        ("worker-4", "etc/moeserve/orchestrator.toml")]


def test_only_dedicated_workers_are_autoscaled(tmp_path):
    inventory = EXAMPLE.replace('roles = ["gateway"]',
                                'roles = ["gateway", "orchestrator", "expert-host"]')
    section = "[autoscaling]\nstart-command = 'vm start \"$1\"'\n"
    assert "autoscaling.stop-command must be" in run_generator(inventory + section, tmp_path).stderr

    files = generate_files(inventory + section + "stop-command = 'vm stop $1'", tmp_path)

    flags = tomllib.loads(files["control-1", "etc/moeserve/controller.toml"])
    assert flags["workers"] == ["worker-1", "worker-2", "worker-3", "worker-4"]
    assert flags["worker-start-command"] == 'vm start "$1"'
    targets = json.loads((tmp_path / "output/prometheus-targets.json").read_text())
    assert {target["labels"]["machine"] for target in targets
            if target["labels"].get("autoscaled") == "true"} == set(flags["workers"])


def test_no_secret_is_incomplete_after_a_full_disk(tmp_path):
    disk = tmp_path / "output"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk]).returncode != 0:
        pytest.skip("needs permission to mount a tmpfs")
    try:
        # Each file takes one page, so the disk fills at each secret in turn.
        for page_count in itertools.count(1):
            subprocess.run(["mount", "-o", f"remount,nr_blocks={page_count}", disk], check=True)
            assert run_generator(EXAMPLE, tmp_path).returncode == 1
            if (disk / "hosts").exists():
                break
        subprocess.run(["mount", "-o", "remount,size=64m", disk], check=True)

        generate_files(EXAMPLE, tmp_path)

        sizes = {path.name: path.stat().st_size for path in (disk / "secrets").iterdir()}
        assert len(sizes) > 10 and min(sizes.values()) >= 48, sizes
    finally:
        subprocess.run(["umount", disk], check=True)


def test_the_run_after_a_full_disk_completes_the_target_files(tmp_path):
    disk = tmp_path / "output"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk]).returncode != 0:
        pytest.skip("needs permission to mount a tmpfs")
    try:
        generate_files(EXAMPLE, tmp_path)
        expected = (disk / "health-targets.json").read_text()
        (disk / "health-targets.json").unlink()
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used}", disk],
                       check=True)
        assert "No space left" in run_generator(EXAMPLE, tmp_path).stderr
        subprocess.run(["mount", "-o", "remount,size=64m", disk], check=True)

        generate_files(EXAMPLE, tmp_path)

        assert (disk / "health-targets.json").read_text() == expected
    finally:
        subprocess.run(["umount", disk], check=True)


def test_target_files_keep_their_inode_and_mode(tmp_path):
    generate_files(EXAMPLE, tmp_path)
    path = tmp_path / "output" / "prometheus-targets.json"
    path.chmod(0o640)
    inode = path.stat().st_ino

    generate_files(EXAMPLE, tmp_path)

    assert (path.stat().st_mode & 0o777, path.stat().st_ino) == (0o640, inode)


@pytest.mark.parametrize("name", ["patroni-password", "etcd-ca.key"])
def test_empty_secret_is_refused(tmp_path, name):
    generate_files(EXAMPLE, tmp_path)
    (tmp_path / "output/secrets" / name).write_text("")

    result = run_generator(EXAMPLE, tmp_path)

    assert result.returncode == 1 and f"{name} has fewer than 16 characters" in result.stderr


def test_flag_table_matches_the_program():
    path = "deploy/generator/flag_table.toml"

    assert (REPOSITORY_ROOT / path).read_text() == run_moeserve("flag-table").stdout, (
        f"run build/moeserve flag-table > {path}")


@pytest.mark.parametrize("role, name, values", [
    ("orchestrator", "kv-memory", ["lots", "1.5GB", "512 mib", "2k", 4096, -1, "1.2.3", "1iB"]),
    ("orchestrator", "gap-limit", [0.12, "0.12", 0, "nan", True, "fast"]),
    ("expert-host", "threads", [1, 2.0, 1.5, 0, [1, 2]]),
    ("controller", "spares", ["Never", "under-load", "always"]),
])
def test_generator_and_program_refuse_the_same_values(tmp_path, role, name, values):
    for value in values:
        setting = f"{name} = {json.dumps(value)}\n"
        (tmp_path / "flags.toml").write_text(setting)
        program_error = run_moeserve(role, "--config", tmp_path / "flags.toml", check=False).stderr

        result = run_generator(f"{EXAMPLE}flags.{role}.{setting}", tmp_path)

        assert (f"{role}.{name} must be" in result.stderr) == (name in program_error), setting


def test_ports_and_ledger_connections_can_be_changed(tmp_path):
    files = generate_files("ports.orchestrator-metrics = 9555\nledger.max-connections = 1100\n"
                           + EXAMPLE.replace("count = 2", "count = 64"), tmp_path)

    assert '"10.0.0.31:9555"' in files["worker-1", "etc/moeserve/orchestrator.toml"]
    assert '"max_connections": "1100"' in files["control-1", "etc/moeserve/ledger-member.json"]
    for name in ("prometheus", "health"):
        assert "10.0.0.31:9555" in (tmp_path / f"output/{name}-targets.json").read_text()


def test_defaults_allow_60_gateways_and_node_exporter(tmp_path):
    files = generate_files(EXAMPLE.replace("count = 2", "count = 30"), tmp_path)

    assert not any(":9100" in text for text in files.values())


def test_hosts_get_only_the_secrets_of_their_roles(tmp_path):
    files = generate_files(EXAMPLE, tmp_path)

    def find_hosts(secret):
        value = (tmp_path / "output/secrets" / secret).read_text()
        return {host for (host, _), text in files.items() if value in text}

    assert find_hosts("admin-key") == {"edge-1", "edge-2"}
    assert find_hosts("postgres-password") == {"control-1", "control-2", "control-3"}
    assert find_hosts("etcd-ca.key") == find_hosts("metrics-ca.key") == set()
    assert find_hosts("metrics-10.0.0.31.key") == {"worker-1"}


def test_a_metrics_certificate_is_no_credential_of_the_ledger(tmp_path):
    generate_files(EXAMPLE, tmp_path)

    def is_signed_by(authority_file):
        # Python's default context is as strict, from its version 3.13.
        return subprocess.run(["openssl", "verify", "-x509_strict", "-CAfile", authority_file,
                               "metrics-10.0.0.11.crt"], cwd=tmp_path / "output/secrets"
                              ).returncode == 0

    assert is_signed_by("metrics-ca.crt") and not is_signed_by("etcd-ca.crt")


def test_durations_take_units(tmp_path):
    files = generate_files(
        EXAMPLE + '[flags.gateway]\ndrain-timeout = "2min"\nretention = "90d"\n', tmp_path)

    assert "TimeoutStopSec=150" in files["edge-1", "etc/systemd/system/moeserve-gateway-0.service"]


def test_ledger_admits_the_hosts_of_another_cluster(tmp_path):
    files = generate_files(EXAMPLE + '[ledger]\nother-clients = ["10.0.1.21"]\n', tmp_path)

    assert '"10.0.1.21"' in files["control-1", "etc/moeserve/ledger-member.json"]


def test_removing_a_worker_changes_no_other_host(tmp_path):
    old_files = generate_files(EXAMPLE, tmp_path)
    inventory_text = EXAMPLE[:EXAMPLE.index("[hosts.worker-4]")]

    new_files = generate_files("\ufeff" + inventory_text.replace("\n", "\r\n"), tmp_path)

    assert new_files == {key: text for key, text in old_files.items() if key[0] != "worker-4"}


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
    ('"10.0.0.34"', '"10.0.0.33"', "worker-3 and worker-4 have the same address 10.0.0.33"),
    ('"10.0.0.34"', '"10.0.0"', "hosts.worker-4.address must be an IPv4 address"),
    ('["ledger"]', '["controller"]', "role ledger must be on 3 or more hosts; got 2"),
    ('["ledger"]', '["database"]', "hosts.control-3.roles must be one or more of ledger, "),
    ("gateway-count = 2", "gateway-count = 0", "edge-1.gateway-count must be in [1, 64]; got 0"),
    ("gateway-count = 2", "gateways = 2", "unknown key hosts.edge-1.gateways"),
    ("gap-limit = 0.12", 'listen = "a:1"', "flags.orchestrator.listen is derived"),
    ("gap-limit", "gap-limt", "unknown flag flags.orchestrator.gap-limt; did you mean gap-limit?"),
    ("gap-limit = 0.12", 'kv-memory = "lots"', "flags.orchestrator.kv-memory must be a size such"),
    ("count = 2", "count = 64", "ledger.max-connections must be at least 1058 for 128 gateways"),
    ("[endpoint]", "ports.orchestrator-metrics = 7200\n[endpoint]",
     "ports.orchestrator-metrics must differ from the listen port of expert-host on worker-1"),
    ("hosts.worker-4", 'hosts."../x"', "a host name must have 1 to 63"),
    ("gap-limit = 0.12", "gap-limit 0.12", "line 10"),
    ("[endpoint]", '[ledger]\nother-clients = ["a"]\n[endpoint]', "ledger.other-clients must be"),
    ("gap-limit = 0.12", "[flags.gateway]\nretention = 90", "retention must be a duration with a"),
    ("gap-limit = 0.12", '[flags.gateway]\nretention = "90m"', "a unit other than m"),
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
