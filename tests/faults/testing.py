"""Runs the harness from pytest."""

import json
import os
import subprocess
import sys
import types
import warnings

import pytest

from harness.program import REPOSITORY_ROOT

# See "Known violations" in docs/guarantees.md.
KNOWN_VIOLATED_RULES = {"underbilled (superseded)"}


def run_harness(directory, *arguments):
    """Returns the `directory`, `run` and `counts` of the history.

    Warns of a violation of KNOWN_VIOLATED_RULES, and fails on any other.
    """
    if os.geteuid() != 0:
        pytest.skip("network namespaces and nftables need root")
    output_directory = directory / "history"
    result = subprocess.run(["unshare", "--net", sys.executable, "-m", "faults.run",
                             "--output-directory", output_directory, "--idle-timeout=3",
                             *arguments],
                            env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "tests")})
    report_path = output_directory / "report.json"
    message = f"the history and the logs are in {output_directory}"
    assert report_path.exists(), message
    report = json.loads(report_path.read_text())
    assert set(report["violations"]) <= KNOWN_VIOLATED_RULES, message
    assert result.returncode == int(bool(report["violations"])), message
    if report["violations"]:
        warnings.warn(f"known violations: {report['violations']}")
    return types.SimpleNamespace(
        directory=output_directory, run=json.loads((output_directory / "run.json").read_text()),
        counts=report["counts"])
