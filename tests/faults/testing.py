"""Runs the harness from pytest."""

import json
import os
import subprocess
import sys
import types

import pytest

from harness.program import REPOSITORY_ROOT


def run_harness(directory, *arguments):
    """Fails on any violation. Returns the `directory`, `run` and `counts` of the history."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces and nftables need root")
    output_directory = directory / "history"
    result = subprocess.run(["unshare", "--net", sys.executable, "-m", "faults.run",
                             "--output-directory", output_directory, "--idle-timeout=3",
                             *arguments],
                            env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "tests")})
    assert result.returncode == 0, f"the history and the logs are in {output_directory}"
    return types.SimpleNamespace(
        directory=output_directory, run=json.loads((output_directory / "run.json").read_text()),
        counts=json.loads((output_directory / "report.json").read_text())["counts"])
