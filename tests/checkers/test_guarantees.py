"""Safety promises, mostly under short fault schedules and load. No time bound is checked."""

import pytest

from faults.testing import run_harness
from harness.cluster import format_flags
from harness.ledger import get_ledger
from harness.load import LONG_BODY, SHORT_BODY, wait_for_record
from harness.program import wait_until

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


def restart_cluster(cluster, **added_options):
    """Returns a client of the restarted cluster."""
    cluster.stop()
    cluster.command += format_flags(added_options)
    return cluster.start().make_client()


def test_request_does_not_continue_on_another_model(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    stream.close()
    record = wait_for_record(client, stream.request_id, "failed")
    path = f"/v1/requests/{stream.request_id}"

    client = restart_cluster(cluster, seed=2, model_dir=cluster.directory / "other-model")
    response = client.request("GET", f"{path}/stream?starting_after=4")

    assert response.parse_json(409)["error"]["code"] == "model_changed"
    assert client.get_json(path) == record


def test_usage_outlasts_the_retention_of_its_requests(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    usage = client.open_stream(SHORT_BODY).read_to_end().usage

    get_ledger(cluster).run_command("retention", "--resume-window=1", "--retention=2s",
                                    "--dispute-period=0")
    wait_until(lambda: not client.get_json("/v1/requests")["data"], "the deletion of the request")

    assert client.get_json("/v1/usage")["expert_calls"] == usage["expert_calls"] > 0
