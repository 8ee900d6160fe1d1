"""Runs the moeserve binary."""

import json
import os
import subprocess
import time
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("MOESERVE_BINARY", REPOSITORY_ROOT / "build/moeserve")).resolve()
PREVIOUS_BINARY = REPOSITORY_ROOT / "build/previous/moeserve"  # Beside its `source`.
# Generous, so that only a hang exceeds it on a loaded machine under a sanitizer.
TIMEOUT_SECONDS = 300


def run_moeserve(*arguments, stdin="", check=True):
    """Returns the CompletedProcess, with text output."""
    result = subprocess.run([BINARY, *map(str, arguments)], input=stdin, capture_output=True,
                            encoding="utf-8", timeout=TIMEOUT_SECONDS)
    assert not check or result.returncode == 0, result.stderr
    return result


def run_reference(model_directory, bodies):
    """Returns the result of `moeserve reference` for each request body."""
    result = run_moeserve("reference", "--model-dir", model_directory,
                          stdin="".join(json.dumps(body) + "\n" for body in bodies))
    results = [json.loads(line) for line in result.stdout.split("\n") if line]
    assert len(results) == len(bodies), result.stderr
    return results


def wait_until(predicate, description, timeout=TIMEOUT_SECONDS):
    """Polls predicate and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s waiting for {description}"
        time.sleep(0.02)
    return result
