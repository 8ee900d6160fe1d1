"""`usage_is_final` tells whether a request's bill can still rise."""

import contextlib
import subprocess

from harness.expectations import assert_usage
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          kill_processes, wait_for_health, wait_for_record)
from harness.program import wait_until


def cancel_request(client, request_id):
    def try_cancel():
        response = client.request("POST", f"/v1/requests/{request_id}/cancel")
        return response.status != 503 and response
    return wait_until(try_cancel, "the cancel").parse_json()


def wait_for_final_usage(client, request_id):
    def fetch_final_record():
        record = client.get_json(f"/v1/requests/{request_id}")
        return record["usage_is_final"] and record
    return wait_until(fetch_final_record, "final usage", timeout=60)["usage"]


def test_usage_is_final_once_nothing_can_add_to_it(start_cluster):
    client = start_cluster().make_client()
    completed_id = client.open_stream(SHORT_BODY).read_to_end().request_id
    stream = client.open_stream(LONG_BODY).read_tokens(1)
    assert client.get_json(f"/v1/requests/{stream.request_id}")["usage_is_final"] is False
    stream.close()
    assert wait_for_record(client, stream.request_id, "failed")["usage_is_final"] is False
    assert {record["id"]: record["usage_is_final"]
            for record in client.get_json("/v1/requests")["data"]} == {
                completed_id: True, stream.request_id: False}

    assert cancel_request(client, stream.request_id)["usage_is_final"] is True


def test_cancel_of_a_frozen_owner_is_provisional_until_it_settles(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    stream = cluster.make_client().open_stream(LONG_BODY | {"logprobs": 20})
    port = stream.connection.sock.getsockname()[1]
    wait_until(lambda: "persist" in subprocess.check_output(
        ["ss", "--tcp", "--options", "dport", f":{port}"], text=True), "a closed receive window")
    other_client = cluster.make_client(gateway=1)

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        stream.connection.sock.settimeout(2)
        with contextlib.suppress(TimeoutError):
            stream.read_to_end()
        record = cancel_request(other_client, stream.request_id)
        assert record["status"] == "cancelled" and record["usage_is_final"] is False
        assert record["usage"]["completion_tokens"] < len(stream.positions)

    usage = wait_for_final_usage(other_client, stream.request_id)
    assert usage["completion_tokens"] >= len(stream.positions)
    stream.close()
    assert cancel_request(other_client, stream.request_id)["usage"] == usage


def test_cancel_of_a_killed_owner_is_final_after_the_replay_of_its_spool(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    client, other_client = cluster.make_client(), cluster.make_client(gateway=1)
    with freeze_processes([*cluster.get_pids("expert-host"), cluster.process.pid]):
        stream = client.open_stream(LONG_BODY)
        kill_processes(cluster.get_pids("gateway")[:1])
        assert cancel_request(other_client, stream.request_id)["usage_is_final"] is False

    wait_for_health(client)
    assert_usage(wait_for_final_usage(other_client, stream.request_id), 0)
    stream.close()


def test_usage_becomes_final_if_the_owner_restarts_during_an_outage(start_cluster):
    """The owner has delivered nothing, so the restart compacts a spool without records."""
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    [spool_file] = cluster.data_directory.glob("spool/*/*")
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(LONG_BODY)
        with cluster.freeze_postgres():
            kill_processes(cluster.get_pids("gateway"))
            wait_until(lambda: not spool_file.exists(), "the compaction of the spool")
    wait_for_health(client)

    cancel_request(client, stream.request_id)

    assert_usage(wait_for_final_usage(client, stream.request_id), 0)
    wait_until(lambda: len(list(spool_file.parent.iterdir())) == 1, "the end of the replay")
    stream.close()
