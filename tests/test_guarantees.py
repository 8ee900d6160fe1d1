"""Short fault schedules under load. They check the safety promises, but no time bound."""

import os

import pytest

from faults.testing import run_harness
from harness.load import NO_ADMISSION_LIMITS

SCHEDULES = {
    "gateways_and_ledger": ["gateway:*", "postgres:*"],
    "computation": ["orchestrator:kill", "orchestrator:freeze", "orchestrator:drop_inbound",
                    "orchestrator:damage_frames", "expert-host:kill", "expert-host:drop_outbound",
                    "expert-host:corrupt_weights", "expert-host:other_model",
                    "controller:partition", "controller:freeze", "all:kill_all"],
}


@pytest.mark.parametrize("name", SCHEDULES)
def test_promises_hold_under_faults(name, tmp_path):
    history = run_harness(tmp_path, "--rate=20", "--nodes=2", "--fault-interval=1", "--faults",
                          *SCHEDULES[name])

    assert history.counts["ledger completed"] > 0
    assert history.counts["resume 200 complete"] > 0
    for fault in history.run["faults"]:
        assert fault.get("packet_count") != 0, f"the fault matched no packet: {fault}"


def test_promises_hold_under_overload(tmp_path):
    """Slow expert calls and little KV memory overload a machine of any speed."""
    history = run_harness(
        tmp_path, "--rate=100", "--duration=6", "--nodes=2", "--orchestrator-flag=--kv-memory=7MiB",
        "--expert-host-flag=--fault-delay-fraction=1", "--expert-host-flag=--fault-delay=0.002",
        "--faults", "orchestrator:kill")

    assert history.counts["post 503 overloaded"] > 0
    assert history.counts["post 429 rate_limit_exceeded"] > 0
    assert history.counts["ledger completed"] > 0


def test_promises_hold_with_pinned_threads_long_prompts_and_little_kv_memory(tmp_path):
    cores = sorted(os.sched_getaffinity(0))[-4:]
    history = run_harness(
        tmp_path, "--prompts=long", "--rate=8", "--duration=10", "--nodes=2",
        f"--server-cores={cores[0]}-{cores[-1]}", "--orchestrator-flag=--kv-memory=16MiB",
        "--orchestrator-flag=--prefix-cache-fraction=0.75", "--fault-interval=2",
        *(f"--orchestrator-flag={flag}" for flag in NO_ADMISSION_LIMITS),
        "--faults", "orchestrator:kill", "gateway:kill", "expert-host:freeze")

    assert history.counts["cached tokens"] > 0
    assert history.counts["ledger completed"] > 0
