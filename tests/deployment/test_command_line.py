"""Help, and the errors for mistakes in flags and configuration files."""

import json
import re
import subprocess

import pytest

from harness.program import BINARY, TIMEOUT_SECONDS, run_moeserve
from harness.release import hash_files

ROLES = ["gateway", "orchestrator", "expert-host", "controller"]


def run_with_config(role, text, directory):
    """Returns stderr. The role never starts, because it gets no secret."""
    config_file = directory / "role.toml"
    config_file.write_bytes(text.encode())
    result = run_moeserve(role, "--config", config_file, check=False)
    assert result.returncode != 0
    return result.stderr


def test_every_command_has_help():
    commands = re.findall(r"^  (\w[\w-]+) +\w", run_moeserve("--help").stdout, re.MULTILINE)
    assert set(commands) > set(ROLES)
    for command in commands:
        assert f"Usage: moeserve {command} " in run_moeserve(command, "--help").stdout
    assert run_moeserve("help", "up").stdout == run_moeserve("up", "--help").stdout


@pytest.mark.parametrize("role", ROLES)
def test_help_omits_fault_injection_flags(role):
    help_text = run_moeserve(role, "--help").stdout
    assert "--listen" in help_text and "--fault-" not in help_text


@pytest.mark.parametrize("arguments, expected_error", [
    ("up --datadir data", "--datadir"),
    ("tenant creat acme", "creat"),
    ("up --port 99999", '--port: must be an integer in [0, 65535]; got "99999"'),
    ("up --tenants 1.5", '--tenants: must be an integer in [1, 100000]; got "1.5"'),
    ("up --seed -1", "--seed: must be a decimal integer"),
    (f"model inspect --seed {2**64}", "--seed: must be a decimal integer"),
    ("bench --shard 010/09", "got 10/9"),
    ("gateway --event-loop-core 01024", "--event-loop-core: must be an integer in [0, 1023]"),
    ("expert-host --idle-timeout nan", "--idle-timeout: must be a duration"),
    ("expert-host --memory-budget -1", "--memory-budget: must be a size"),
    ("expert-host --memory-budget 2apples", "--memory-budget: must be a size"),
    ("gateway --model-dir / --cluster-secret-file /proc/version", "--controllers is required"),
    ("status", "--cluster or --url is required"),
])
def test_flag_error_names_the_flag(arguments, expected_error):
    result = run_moeserve(*arguments.split(), check=False)
    assert result.returncode != 0 and expected_error in result.stderr


def test_seed_with_leading_zeros_is_decimal_and_keeps_all_bits(tmp_path):
    def generate_trace(seed):
        run_moeserve("bench", f"--seed={seed}", "--rate=10", "--duration=1", "--write-trace",
                     tmp_path / "trace.jsonl")
        return (tmp_path / "trace.jsonl").read_text()

    def generate_model(seed):
        run_moeserve("model", "generate", "--preset=tiny", f"--seed={seed}", "--model-dir",
                     tmp_path / seed)
        return hash_files(tmp_path / seed)

    assert generate_model("010") == generate_model("10")
    assert generate_trace("010") == generate_trace(10) != generate_trace(8)
    assert generate_trace(f"0{2**64 - 1}") != generate_trace(2**64 - 2)


@pytest.mark.parametrize("size, byte_count", [("010", 10), ("1.5kB", 1500), ("0.5 mib", 524288)])
def test_sizes_take_fractions_and_units(cluster, size, byte_count):
    result = run_moeserve(
        "expert-host", "--model-dir", cluster.read_description()["model_dir"], "--memory-budget",
        size, "--cluster-secret-file", cluster.data_directory / "secrets/cluster-secret",
        "--controllers=127.0.0.1:1", check=False)
    assert result.stderr.endswith(f"got {byte_count}\n")


def test_list_elements_may_have_spaces(cluster):
    error = run_moeserve("gateway", "--controllers", "a:1, b", check=False).stderr
    assert "got 'b'" in error

    usage = run_moeserve("usage", "--cluster", cluster.description_file, "--json",
                         "--tenant", "tenant-0, tenant-1").stdout
    assert [row["tenant"] for row in json.loads(usage)] == ["tenant-0", "tenant-1"]


@pytest.mark.parametrize("arguments", [
    "usage --cluster cluster.json", "tenant add-key tenant-0 --cluster cluster.json",
    "status --json --cluster cluster.json", "model check --model-dir model",
    "reference --model-dir model"])
def test_full_disk_fails_the_command(cluster, arguments):
    with open("/dev/full", "w") as output:
        result = subprocess.run([BINARY, *arguments.split()], cwd=cluster.data_directory,
                                input='{"prompt": ""}', stdout=output, stderr=subprocess.PIPE,
                                text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and "cannot write standard output" in result.stderr


def test_json_error_names_the_file_and_the_offset(tmp_path):
    (tmp_path / "cluster.json").write_text('{"pid": 1,}')
    result = run_moeserve("status", "--cluster", tmp_path / "cluster.json", check=False)
    assert "cluster.json: invalid JSON: syntax error at byte 10" in result.stderr


def test_secret_and_cluster_files_may_have_a_byte_order_mark(cluster, tmp_path):
    description = cluster.read_description()
    (tmp_path / "key").write_text(description["admin_key"] + "\r\n", encoding="utf-8-sig")
    (tmp_path / "cluster.json").write_text(json.dumps(description), encoding="utf-8-sig")
    (tmp_path / "utf16.json").write_text(json.dumps(description), encoding="utf-16")

    run_moeserve("status", "--url", description["gateways"][0] + "/v1/", "--admin-key-file",
                 tmp_path / "key")
    for command in ["status", "usage"]:
        run_moeserve(command, "--cluster", tmp_path / "cluster.json")
        assert "got UTF-16" in run_moeserve(command, "--cluster", tmp_path / "utf16.json",
                                            check=False).stderr


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize("text, expected_error", [
    ("model_dir = '/'", 'got "model_dir"'),
    ("[node]\nmachine = 'a'", "got [node]"),
    ("listen = 8000", "--listen: address must be HOST:PORT"),
    ("\nmachine = 'rack 1", "line 2: invalid TOML"),
    ("machine = 'a'\nmachine = 'b'", "line 2: invalid TOML"),
    ("machine = 2027-01-07", "machine must be a string"),
    ("controllers = [\n  'a:1',  # Comment.\n  'http://b:1',\n]", "got 'http://b:1'"),
])
def test_config_error_names_the_key(tmp_path, role, text, expected_error):
    assert expected_error in run_with_config(role, text, tmp_path)


@pytest.mark.parametrize("value, expected_error", [
    ('"01024"', "must be an integer in [0, 1023]"), ("010", "leading zeroes are prohibited")])
def test_config_integer_is_never_octal(tmp_path, value, expected_error):
    assert expected_error in run_with_config("gateway", f"event-loop-core = {value}", tmp_path)


def test_config_may_have_a_byte_order_mark_crlf_and_comments(tmp_path):
    text = '\ufeffmodel-dir = "/"  # Comment.\r\n\r\nthreads = 2\r\n'
    assert "--cluster-secret-file is required" in run_with_config("expert-host", text, tmp_path)
