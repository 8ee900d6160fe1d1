"""Help, and the errors for mistakes in flags and configuration files."""

import re

import pytest

from harness.program import run_moeserve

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


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize("text, expected_error", [
    ("model_dir = '/'", 'got "model_dir"'),
    ("[node]\nmachine = 'a'", "got [node]"),
    ("listen = 8000", "--listen: address must be HOST:PORT"),
])
def test_config_error_names_the_key(tmp_path, role, text, expected_error):
    assert expected_error in run_with_config(role, text, tmp_path)


def test_config_may_have_a_byte_order_mark_crlf_and_comments(tmp_path):
    text = '\ufeffmodel-dir = "/"  # Comment.\r\n\r\nthreads = 2\r\n'
    assert "--cluster-secret-file is required" in run_with_config("expert-host", text, tmp_path)
