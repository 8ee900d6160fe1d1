"""What a client sees when a process behind its stream fails."""

import concurrent.futures
import signal

import psutil
import pytest

from harness.expectations import assert_stream_matches, assert_usage
from harness.load import (LONG_BODY, SHORT_BODY, freeze_processes, kill_processes, wait_for_record,
                          wait_for_status)
from harness.program import wait_until

BODY = LONG_BODY | {"max_tokens": 1500}


def assert_billed_once(client, stream, token_count):
    record = wait_for_record(client, stream.request_id, "completed")
    assert_usage(record["usage"], token_count)
    assert client.get_json("/v1/usage")["expert_calls"] == record["usage"]["expert_calls"]


def wait_for_orchestrator_connections(cluster):
    """A gateway is already healthy with one of them."""
    gateway = psutil.Process(cluster.get_pids("gateway")[0])
    expected_addresses = {process["address"] for process in cluster.get_processes("orchestrator")}
    wait_until(lambda: expected_addresses <= {
        "{}:{}".format(*connection.raddr) for connection in gateway.connections("tcp")
        if connection.status == psutil.CONN_ESTABLISHED}, "a connection to each orchestrator")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_streams_continue_after_orchestrator_failure(start_cluster, signal_number):
    cluster = start_cluster(orchestrators=2, no_restart=True)
    wait_for_orchestrator_connections(cluster)
    bodies = [BODY | {"prompt": [1, 900 + index], "max_tokens": 500} for index in range(8)]
    failed_pids = cluster.get_pids("orchestrator")[:1]
    # The load bound puts some of these on each orchestrator.
    with freeze_processes(cluster.get_pids("expert-host")):
        streams = [cluster.make_client().open_stream(body) for body in bodies]
    for stream in streams:
        stream.read_tokens(1)

    kill_processes(failed_pids, signal_number)

    for stream, reference in zip(streams, cluster.run_reference(bodies)):
        assert_stream_matches(stream.read_to_end(), reference)
    if signal_number == signal.SIGSTOP:
        kill_processes(failed_pids)
    wait_until(lambda: cluster.sum_counter("gateway", "failovers_total"), "a counted failover",
               timeout=30)


def test_stream_fails_at_recovery_timeout_and_resumes_later(start_cluster):
    cluster = start_cluster(gateway_flag=["--recovery-timeout=1"])
    client = cluster.make_client()
    stream = client.open_stream(BODY).read_tokens(5)

    with freeze_processes(cluster.get_pids("orchestrator")):
        assert stream.read_to_end().error["retryable"] is True
        assert client.request("GET", "/health").status == 503
        assert client.complete(SHORT_BODY).status == 503
    assert_usage(wait_for_record(client, stream.request_id, "failed")["usage"],
                 len(stream.positions))
    wait_until(lambda: client.request("GET", "/health").status == 200, "an orchestrator")
    rest = client.resume_stream(stream.request_id, stream.positions[-1]).read_to_end()

    assert stream.token_ids + rest.token_ids == cluster.run_reference([BODY])[0]["token_ids"]
    assert_billed_once(client, stream, BODY["max_tokens"])


@pytest.mark.sanitizer
def test_resume_after_gateway_crash_has_same_events(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True)
    body = BODY | {"logprobs": 2, "max_tokens": 600}
    stream = cluster.make_client().open_stream(body).read_tokens(20)
    survivor = cluster.make_client(gateway=1)

    kill_processes(cluster.get_pids("gateway")[:1])
    rest = survivor.resume_stream(stream.request_id, headers={"Last-Event-ID": "19"}).read_to_end()

    whole = survivor.resume_stream(stream.request_id).read_to_end()
    assert_stream_matches(whole, cluster.run_reference([body])[0])
    assert stream.events + rest.events == whole.events
    assert_billed_once(survivor, stream, body["max_tokens"])


def test_frozen_gateway_changes_nothing_when_it_wakes(start_cluster):
    cluster = start_cluster(gateways=2)
    survivor = cluster.make_client(gateway=1)
    stream = cluster.make_client().open_stream(BODY).read_tokens(10)

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        assert survivor.resume_stream(stream.request_id, 9).read_to_end().is_done

    assert stream.read_to_end().error["code"] == "request_superseded"
    assert_billed_once(survivor, stream, BODY["max_tokens"])


def test_concurrent_repeats_on_two_gateways_are_one_request(start_cluster):
    cluster = start_cluster(gateways=2)
    body = BODY | {"max_tokens": 200}
    clients = [cluster.make_client(gateway=index % 2) for index in range(6)]

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        streams = list(executor.map(
            lambda client: client.open_stream(body, {"Idempotency-Key": "key"}).read_to_end(),
            clients))

    assert_stream_matches(streams[0], cluster.run_reference([body])[0])
    assert all(stream.events == streams[0].events for stream in streams)
    assert_billed_once(clients[0], streams[0], body["max_tokens"])


def test_drain_finishes_streams_and_interrupts_stalled_ones(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True, gateway_flag=["--drain-timeout=15"])
    client, survivor = cluster.make_client(), cluster.make_client(gateway=1)
    finishing = client.open_stream(BODY | {"max_tokens": 100})
    stalled = client.open_stream(LONG_BODY)

    kill_processes(cluster.get_pids("gateway")[:1], signal.SIGTERM)

    assert "Retry-After" in wait_for_status(client, SHORT_BODY, 503).headers
    assert client.request("GET", "/health").status == 503
    assert finishing.read_to_end().is_done
    record = wait_for_record(survivor, stalled.request_id, "failed")
    assert record["error"]["code"] == "gateway_draining"
    stalled.close()


def test_drain_during_ledger_outage_ends_stream_with_error(start_cluster):
    cluster = start_cluster(no_restart=True,
                            gateway_flag=["--drain-timeout=1", "--settlement-timeout=60"])
    stream = cluster.make_client().open_stream(BODY).read_tokens(1)

    with cluster.freeze_postgres():
        stream.read_tokens(BODY["max_tokens"] - 1)
        kill_processes(cluster.get_pids("gateway"), signal.SIGTERM)

        assert stream.read_to_end().error["code"] == "gateway_draining"


def test_tokens_flow_and_bill_commits_across_ledger_outage(start_cluster):
    cluster = start_cluster(gateway_flag=["--settlement-timeout=2"])
    client = cluster.make_client()
    stream = client.open_stream(BODY).read_tokens(1)

    with cluster.freeze_postgres():
        assert stream.read_to_end().error["retryable"] is True
        assert len(stream.positions) == BODY["max_tokens"]
        refusal = client.complete(SHORT_BODY)
        assert refusal.status == 503 and "Retry-After" in refusal.headers

    assert_billed_once(client, stream, BODY["max_tokens"])


def test_client_that_stops_reading_is_billed_for_what_it_received(start_cluster):
    cluster = start_cluster(gateway_flag=["--send-timeout=1"])
    client = cluster.make_client()
    stream = client.open_stream(LONG_BODY)

    record = wait_for_record(client, stream.request_id, "failed")

    with pytest.raises(ConnectionResetError):
        stream.read_to_end()
    assert 0 < len(stream.positions) < LONG_BODY["max_tokens"]
    assert_usage(record["usage"], len(stream.positions))
