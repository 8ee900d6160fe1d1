"""How streams, cancels and monthly caps end across an outage of the ledger."""

import contextlib
import time

import pytest

from harness.client import Client
from harness.expectations import count_expert_calls
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes, kill_processes,
                          wait_for_health)

BODY = {"prompt": [1, 900, 901], "max_tokens": 20, "ignore_eos": True}
PROMOTION_SECONDS = 23  # From the loss of a primary until a standby accepts writes.
DETECTED_OUTAGE_SECONDS = 4


def test_complete_stream_outlasts_a_promotion(start_cluster):
    cluster = start_cluster()
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = cluster.make_client().open_stream(BODY)
            outage.enter_context(cluster.freeze_postgres())
        stream.read_tokens(BODY["max_tokens"])

        time.sleep(PROMOTION_SECONDS)

    assert stream.read_to_end().is_done


@pytest.fixture
def orphaned_request(start_cluster):
    """A client of a live gateway, and the id of a request whose gateway died in an outage."""
    cluster = start_cluster(gateways=2, no_restart=True)
    client = cluster.make_client(gateway=1)
    stream = cluster.make_client().open_stream(LONG_BODY).read_tokens(1)
    with cluster.freeze_postgres():
        kill_processes(cluster.get_pids("gateway")[:1])
        time.sleep(DETECTED_OUTAGE_SECONDS)
    wait_for_health(client)
    yield client, stream.request_id
    stream.close()


def test_cancel_answers_within_5_seconds_after_an_outage(orphaned_request):
    client, request_id = orphaned_request
    start_time = time.monotonic()

    record = client.request("POST", f"/v1/requests/{request_id}/cancel").parse_json()

    assert time.monotonic() - start_time < 5.5
    assert record["status"] == "cancelled"


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_monthly_cap_ends_streams_during_an_outage(start_cluster, gateway_count):
    """The streams pause at the ends of their grants, and continue to the cap afterwards."""
    cap_token_count = 100
    cluster = start_cluster(gateways=gateway_count, gateway_flag=["--settlement-timeout=1"],
                            orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay=2ms", "--fault-delay-fraction=1"])
    cap = count_expert_calls(len(BODY["prompt"]), 0, cap_token_count)
    api_key = cluster.create_tenant(monthly_expert_calls=cap).api_key
    clients = [Client(url, api_key) for url in cluster.read_description()["gateways"]]
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            streams = [client.open_stream(BODY | {"max_tokens": 2 * cap_token_count})
                       for client in clients]
            outage.enter_context(cluster.freeze_postgres())
        time.sleep(DETECTED_OUTAGE_SECONDS)

    token_counts = [len(stream.read_to_end().positions) for stream in streams]

    assert {stream.error["code"] for stream in streams} == {"insufficient_quota"}
    call_count = sum(count_expert_calls(len(BODY["prompt"]), 0, count) for count in token_counts)
    assert cap <= call_count < cap + count_expert_calls(len(BODY["prompt"]), 0, 1)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_monthly_cap_counts_a_running_prompt_during_an_outage(start_cluster, is_resumed):
    body = BODY | {"prompt": [900] * 300, "max_tokens": 300}
    cluster = start_cluster(gateway_flag=["--settlement-timeout=1"],
                            orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay=2ms", "--fault-delay-fraction=1"])
    client = cluster.create_tenant(monthly_expert_calls=count_expert_calls(300, 0, 200))
    with contextlib.closing(client.open_stream(body).read_tokens(5)) as first:
        stream = client.resume_stream(first.request_id, 4) if is_resumed else first

        with cluster.freeze_postgres():
            time.sleep(DETECTED_OUTAGE_SECONDS)
        stream.read_to_end()

    assert stream.error["code"] == "insufficient_quota"
    assert stream.positions[-1] == 199
