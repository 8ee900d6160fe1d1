"""Safety promises through the generated endpoint, with TLS and a replicated ledger."""

from faults.testing import run_harness

FAULTS = ["postgres:kill", "postgres:partition", "postgres:old_disk_in_quorum",
          "postgres:empty_disk", "gateway:kill_without_ledger", "gateway:drain",
          "gateway:partition", "gateway:freeze", "orchestrator:kill", "expert-host:partition"]


def test_promises_hold_through_the_generated_endpoint(tmp_path):
    history = run_harness(tmp_path, "--deployment", "--rate=20", "--nodes=2", "--fault-interval=6",
                          "--faults", *FAULTS)

    assert history.counts["ledger completed"] > 0
    assert history.counts["resume 200 complete"] > 0
    for fault in history.run["faults"]:
        assert fault.get("packet_count") != 0, f"the fault matched no packet: {fault}"
