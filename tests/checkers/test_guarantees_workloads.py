"""Safety promises under particular workloads, with a few faults. No time bound is checked."""

import os
import re

from faults.testing import run_harness
from harness.load import NO_ADMISSION_LIMITS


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


def test_promises_hold_for_conversations(tmp_path):
    history = run_harness(
        tmp_path, "--prompts=conversations", "--rate=20", "--nodes=2", "--fault-interval=2",
        "--faults", "orchestrator:kill", "gateway:kill_without_ledger")

    assert history.counts["cached tokens"] > 0
    assert history.counts["ledger completed"] > 0


def test_promises_hold_when_only_the_spools_have_the_deliveries(tmp_path):
    """Slow expert calls keep streams running through the outage on a machine of any speed."""
    history = run_harness(
        tmp_path, "--rate=20", "--nodes=2", "--expert-host-flag=--fault-delay-fraction=1",
        "--expert-host-flag=--fault-delay=0.002",
        *(f"--orchestrator-flag={flag}" for flag in NO_ADMISSION_LIMITS),
        "--fault-count=2", "--faults", "all:kill_all_without_ledger")

    assert any(re.search(r"replayed [1-9]\d* records", path.read_text())
               for path in history.directory.glob("logs/gateway-*.log"))
    assert history.counts["ledger completed"] > 0
    for fault in history.run["faults"]:
        assert fault.get("packet_count") != 0, f"the fault matched no packet: {fault}"


def test_promises_hold_for_schemas_and_tool_calls(tmp_path):
    history = run_harness(
        tmp_path, "--constraints", "--extended-api", "--rate=15", "--duration=10", "--nodes=2",
        "--fault-interval=2", "--faults", "orchestrator:kill", "gateway:kill", "postgres:freeze")

    assert history.counts["repeated or resumed tool calls"] > 0
    assert history.counts["ledger completed"] > 0


def test_promises_hold_while_workers_are_autoscaled(tmp_path):
    """Slow expert calls and little KV memory need more than two workers of any speed."""
    history = run_harness(
        tmp_path, "--workers=3", "--extended-api", "--rate=60", "--duration=6", "--nodes=2",
        "--orchestrator-flag=--kv-memory=7MiB", "--expert-host-flag=--fault-delay-fraction=1",
        "--expert-host-flag=--fault-delay=0.002", "--fault-interval=1",
        "--faults", "controller:kill", "orchestrator:slow")

    assert any("worker worker-2 is serving" in path.read_text()
               for path in history.directory.glob("logs/controller-*.log"))
    assert history.counts["ledger completed"] > 0
    assert history.counts["stopped workers"] > 0


def test_promises_hold_for_repeated_arrays_and_suspensions(tmp_path):
    history = run_harness(
        tmp_path, "--rate=30", "--array-rate=3", "--suspensions", "--duration=20", "--nodes=2",
        "--fault-interval=4", "--faults", "gateway:kill", "orchestrator:kill", "postgres:freeze")

    assert history.counts["prompts of arrays"] > 0
    assert history.counts["post 403 tenant_suspended"] > 0


def test_promises_hold_for_repeated_streams_without_a_seed(tmp_path):
    history = run_harness(
        tmp_path, "--rate=5", "--behaviors=read", "--array-rate=8", "--unseeded-streams",
        "--duration=8", "--nodes=2", "--fault-interval=2",
        "--faults", "gateway:kill", "orchestrator:kill", "postgres:freeze")

    assert any("stream" in request["body"] for request in history.run["arrays"]["requests"])
