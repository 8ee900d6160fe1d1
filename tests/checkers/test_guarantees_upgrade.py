"""Safety promises during the rolling upgrade from the previous release."""

import pytest

from faults.testing import run_harness
from harness.program import PREVIOUS_BINARY


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs `make build/previous/moeserve`")
def test_promises_hold_during_a_rolling_upgrade(tmp_path):
    history = run_harness(
        tmp_path, f"--upgrade-from={PREVIOUS_BINARY}", "--prompts=conversations", "--rate=20",
        "--nodes=2", "--fault-interval=10", "--capped-tenant-rate=1", "--suspensions",
        "--faults", "controller:kill", "expert-host:kill", "orchestrator:kill", "gateway:kill")

    upgraded_nodes = [fault for fault in history.run["faults"] if "upgraded_node" in fault]
    assert len(upgraded_nodes) == 8
    assert history.counts["faults under load"] == 8 + 4
    assert history.counts["ledger completed"] > 0
    assert history.counts["tenants at their cap"] > 0
    # Rule `cap_exceeded` applies to the tenants that only upgraded gateways have served.
    assert history.run["capped_tenants"][-1]["start_time"] > upgraded_nodes[-1]["end_time"]
    assert history.counts["resume 200 complete"] > 0
