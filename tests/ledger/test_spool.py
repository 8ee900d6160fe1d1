"""Deliveries that a gateway knew of are billed after its exit, and final periods never change."""

import concurrent.futures
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.expectations import assert_stream_matches, assert_usage
from harness.load import (LONG_BODY, freeze_processes, kill_processes, wait_for_health,
                          wait_for_record)
from harness.program import run_moeserve, wait_until

BODY = LONG_BODY | {"max_tokens": 400}


def stop_gateway(cluster, signal_number):
    [pid] = cluster.get_pids("gateway")
    kill_processes([pid], signal_number)
    wait_until(lambda: not Path(f"/proc/{pid}").exists(), "the gateway's exit")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_responses_delivered_during_an_outage_are_billed_after_a_restart(start_cluster,
                                                                         signal_number):
    cluster = start_cluster(gateway_flag=["--drain-timeout=1", "--settlement-timeout=1"])
    client = cluster.make_client()
    bodies = [BODY | {"prompt": [1, 900 + index]} for index in range(2)]
    with freeze_processes(cluster.get_pids("expert-host")):
        streams = [client.open_stream(body) for body in bodies]

    with cluster.freeze_postgres():
        for stream in streams:
            assert stream.read_to_end().error["code"] == "ledger_unavailable"
            assert len(stream.positions) == 400
        stop_gateway(cluster, signal_number)

    wait_for_health(client)
    for stream, reference in zip(streams, cluster.run_reference(bodies)):
        assert_usage(wait_for_record(client, stream.request_id, "completed")["usage"], 400)
        # The spool holds no tokens, so this regenerates them.
        assert_stream_matches(client.resume_stream(stream.request_id).read_to_end(), reference)
    assert client.get_json("/v1/usage")["completion_tokens"] == 800


def test_restart_with_fewer_gateways_replays_every_spool(temporary_directory):
    cluster = Cluster(temporary_directory, gateways=2, no_restart=True,
                      gateway_flag="--settlement-timeout=1").start()
    try:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = cluster.make_client(gateway=1).open_stream(BODY)
        with cluster.freeze_postgres():
            assert stream.read_to_end().error["code"] == "ledger_unavailable"
            kill_processes(cluster.get_pids("gateway"))
        cluster.stop()

        cluster = Cluster(temporary_directory, gateways=1).start()

        record = wait_for_record(cluster.make_client(), stream.request_id, "completed")
        assert_usage(record["usage"], 400)
    finally:
        cluster.stop()


def test_killed_gateway_bills_the_acknowledged_tokens_of_running_streams(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    bodies = [LONG_BODY | {"prompt": [1, 900 + index], "max_tokens": 4000} for index in range(16)]
    # Requests get 503 after 2 s of this freeze, which 16 commits in sequence can take.
    with (freeze_processes(cluster.get_pids("expert-host")),
          concurrent.futures.ThreadPoolExecutor(len(bodies)) as executor):
        streams = list(executor.map(client.open_stream, bodies))

    with cluster.freeze_postgres():
        for stream in streams:
            stream.read_tokens(100)
        with freeze_processes(cluster.get_pids("expert-host")):
            # This takes the ledger's timeout, in which the gateway sees all acknowledgements.
            assert client.request("GET", "/v1/usage").status == 503
            stop_gateway(cluster, signal.SIGKILL)

    wait_for_health(client)
    for stream in streams:
        assert_usage(wait_for_record(client, stream.request_id, "failed")["usage"],
                     len(stream.read_to_end().positions))


def test_default_directory_is_in_the_home_directory_and_must_be_usable(start_cluster, tmp_path):
    cluster = start_cluster(no_restart=True)
    client = cluster.make_client()
    command = cluster.get_processes("gateway")[0]["command"]
    flag_index = command.index("--spool-dir")
    del command[flag_index:flag_index + 2]
    stop_gateway(cluster, signal.SIGKILL)

    result = subprocess.run(command, env=os.environ | {"HOME": str(cluster.description_file)},
                            capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and "--spool-dir must be a writable directory" in result.stderr

    with subprocess.Popen(command, env=os.environ | {"HOME": str(tmp_path)}) as process:
        try:
            wait_for_health(client)
            [spool_file] = (tmp_path / ".local/state/moeserve/spool").iterdir()
        finally:
            process.terminate()
    assert not spool_file.exists()


def test_resume_after_the_period_is_final_is_an_adjustment(start_cluster):
    cluster = start_cluster(gateway_flag=["--finality-delay=2"])
    client = cluster.make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    stream.close()
    end_time = wait_for_record(client, stream.request_id, "failed")["created"] + 1
    period_path = f"/v1/usage?end_time={end_time}"
    wait_until(lambda: client.get_json(period_path)["period_status"] == "final", "a final period")
    final_usage = client.get_json(period_path)

    total_calls = client.resume_stream(stream.request_id, 4).read_to_end().usage["expert_calls"]

    assert client.get_json(period_path) == final_usage
    [row] = json.loads(run_moeserve("usage", "--cluster", cluster.description_file, "--json",
                                    "--tenant=tenant-0", f"--start={end_time}").stdout)
    for usage in (row, client.get_json(f"/v1/usage?start_time={end_time}")):
        assert usage["period_status"] == "open"
        assert usage["adjustment_expert_calls"] == usage["expert_calls"] > 0
        assert usage["expert_calls"] + final_usage["expert_calls"] == total_calls
