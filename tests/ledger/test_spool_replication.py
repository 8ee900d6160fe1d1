"""Deliveries during a ledger outage are billed although their gateway is lost with its disk."""

import concurrent.futures
import contextlib
import re
import time
from pathlib import Path

import pytest

from harness.expectations import assert_usage
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes, kill_processes,
                          wait_for_health, wait_for_record)
from harness.program import wait_until

MAX_EVIDENCE_AGE_SECONDS = 2  # As in docs/guarantees.md.
BODY = LONG_BODY | {"max_tokens": 400}


def destroy_gateway(cluster, index):
    """Kills a gateway, and deletes its spool file before another process can replay it."""
    pid = cluster.get_pids("gateway")[index]
    [spool_file] = {path.resolve() for path in Path(f"/proc/{pid}/fd").iterdir()
                    if path.resolve().suffix == ".spool1"}
    spool_file.unlink()
    kill_processes([pid])
    wait_until(lambda: not Path(f"/proc/{pid}").exists(), "the gateway's exit")


def count_replicated_records(cluster, orchestrator):
    return int(re.search(r"^\w*orchestrator_spool_records (\d+)$",
                         cluster.fetch_metrics(orchestrator), re.MULTILINE)[1])


@contextlib.contextmanager
def open_streams_in_outage(cluster, bodies):
    """Yields streams of gateway 0 whose first tokens follow the start of the outage."""
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            streams = [cluster.make_client().open_stream(body) for body in bodies]
            outage.enter_context(cluster.freeze_postgres())
        yield streams


@pytest.mark.sanitizer
def test_deliveries_in_an_outage_are_billed_after_the_loss_of_the_spool(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--settlement-timeout=1")
    client = cluster.make_client()
    with (open_streams_in_outage(cluster, [BODY, LONG_BODY]) as (ended, running),
          concurrent.futures.ThreadPoolExecutor() as executor):
        running.read_tokens(1)
        ended.read_tokens(400)
        with freeze_processes(cluster.get_pids("expert-host")):
            executor.submit(running.read_to_end)
            assert ended.read_to_end().error["code"] == "ledger_unavailable"
            time.sleep(MAX_EVIDENCE_AGE_SECONDS)
            destroy_gateway(cluster, 0)
    wait_for_health(client)

    assert_usage(wait_for_record(client, ended.request_id, "completed")["usage"], 400)
    assert_usage(wait_for_record(client, running.request_id, "failed")["usage"],
                 len(running.positions))
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["completion_tokens"]) == (2, 400 + len(running.positions))
    [orchestrator] = cluster.get_processes("orchestrator")
    wait_until(lambda: count_replicated_records(cluster, orchestrator) == 0, "an empty replica")


@pytest.mark.parametrize("lost_count", [0, 1, pytest.param(2, marks=mark_known_issue(
    "a spool has two replicas, in the memory of orchestrators"))])
def test_deliveries_are_billed_once_after_the_loss_of_the_spool_and_its_replicas(
        start_cluster, lost_count):
    cluster = start_cluster(orchestrators=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--settlement-timeout=1")
    client, orchestrators = cluster.make_client(), cluster.get_processes("orchestrator")
    lost_pids = [process["pid"] for process in orchestrators[:lost_count]]
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = client.open_stream(LONG_BODY | {"max_tokens": 20})
            outage.enter_context(cluster.freeze_postgres())
            # No checkpoint waits in PostgreSQL's socket, because the connection is stalled.
            wait_until(lambda: client.request("GET", "/health").status == 503, "the outage")
        assert len(stream.read_to_end().positions) == 20
        wait_until(lambda: all(count_replicated_records(cluster, process) > 0
                               for process in orchestrators), "both replicas")
        time.sleep(MAX_EVIDENCE_AGE_SECONDS)
        with freeze_processes(lost_pids):
            destroy_gateway(cluster, 0)
            kill_processes(lost_pids)
    wait_for_health(client)

    def fetch_ended_record():
        record = client.get_json(f"/v1/requests/{stream.request_id}")
        return record["status"] != "running" and record

    wait_until(lambda: not any(count_replicated_records(cluster, process)
                               for process in orchestrators[lost_count:]), "each handoff")
    record = (wait_until(fetch_ended_record, "the end of the request") if lost_count == 2
              else wait_for_record(client, stream.request_id, "completed"))
    usage = client.get_json("/v1/usage")
    with check_known_issue():
        assert record["usage"]["completion_tokens"] == 20
        assert (usage["requests"], usage["completion_tokens"]) == (1, 20)


def test_evidence_survives_successive_losses_of_each_holder(start_cluster):
    cluster = start_cluster(gateways=3, orchestrators=2, no_restart=True,
                            orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--settlement-timeout=1")
    orchestrators = cluster.get_processes("orchestrator")

    def find_replica():
        return next((process for process in orchestrators
                     if count_replicated_records(cluster, process) == 1), None)

    # The last gateway cannot adopt the record before the first two are lost.
    with (freeze_processes(cluster.get_pids("gateway")[2:]),
          open_streams_in_outage(cluster, [BODY]) as [stream]):
        assert stream.read_to_end().error["code"] == "ledger_unavailable"
        lost_orchestrator = wait_until(find_replica, "a replica")
        orchestrators.remove(lost_orchestrator)
        kill_processes([lost_orchestrator["pid"]])
        wait_until(find_replica, "a new replica")
        destroy_gateway(cluster, 0)
        wait_until(lambda: any(stream.request_id.encode() in path.read_bytes()[:4096]
                               for path in cluster.data_directory.glob("spool/*/*")),
                   "the adoption of the record")
        time.sleep(0.1)  # The adopter's reply deletes the orphan.
        destroy_gateway(cluster, 1)

    client = cluster.make_client(gateway=2)
    assert_usage(wait_for_record(client, stream.request_id, "completed")["usage"], 400)


def test_handoff_from_a_live_gateway_bills_nothing_twice(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    [orchestrator] = cluster.get_processes("orchestrator")
    with contextlib.ExitStack() as pause:
        with open_streams_in_outage(cluster, [BODY]) as [stream]:
            stream.read_tokens(400)
            time.sleep(MAX_EVIDENCE_AGE_SECONDS)
            pause.enter_context(freeze_processes(cluster.get_pids("gateway")[:1]))
        peer = cluster.make_client(gateway=1)
        assert_usage(wait_for_record(peer, stream.request_id, "completed")["usage"], 400)

    assert stream.read_to_end().is_done
    usage = peer.get_json("/v1/usage")
    assert (usage["requests"], usage["completion_tokens"]) == (1, 400)
    wait_until(lambda: count_replicated_records(cluster, orchestrator) == 0, "an empty replica")
