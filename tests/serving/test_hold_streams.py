"""tools/hold_streams.py at a small size. No assertion depends on the machine's speed."""

import json
import subprocess
import sys

from harness.load import NO_ADMISSION_LIMITS
from harness.program import BINARY, REPOSITORY_ROOT, TIMEOUT_SECONDS


def test_shards_divide_the_clients_of_a_closed_loop():
    result = subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "tools/hold_streams.py", f"--program={BINARY}",
         "--streams=5", "--shards=2", "--gateways=2", "--orchestrators=2", "--expert-hosts=1",
         "--threads=1", "--tenants=3", "--output-mean=4",
         "--warm-up=1", "--duration=2", "--verify-fraction=1", "--json",
         *(f"--up-flag=--orchestrator-flag={flag}" for flag in NO_ADMISSION_LIMITS)],
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["concurrent_streams"]["max"] == 5
    assert report["checks"]["violation_count"] == 0
    assert report["checks"]["tokens_verified"] == report["checks"]["tokens_received"] > 0
