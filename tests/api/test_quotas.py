"""Per-tenant quotas, across gateways."""

import concurrent.futures
import contextlib
import re
import select
import socket
import time

import pytest

from harness.expectations import count_expert_calls
from harness.client import Client, Response
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (LONG_BODY, SHORT_BODY, freeze_processes, kill_processes,
                          open_unread_body, wait_for_record, wait_for_status)
from harness.program import wait_until

RESUME_RESERVATION_SECONDS = 3
SLOW_DELIVERY_SECONDS = 0.82  # An unacknowledged response takes a slot again after 0.6 s.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateways=2, no_restart=True)


def create_clients(cluster, name=None, **limits):
    """Returns a new tenant's client for each gateway."""
    api_key = cluster.create_tenant(name, **limits).api_key
    return [Client(url, api_key) for url in cluster.read_description()["gateways"]]


@pytest.mark.sanitizer
def test_stream_quota_spans_gateways_without_a_controller(cluster):
    first, second = create_clients(cluster, max_streams=2, expert_calls_per_second=None)
    streams = [first.open_stream(LONG_BODY), first.open_stream(LONG_BODY)]
    wait_for_status(second, SHORT_BODY, 429)
    kill_processes(cluster.get_pids("controller"))

    streams.pop().close()
    wait_for_status(second, SHORT_BODY, 200)
    streams.append(second.open_stream(LONG_BODY))
    response = wait_for_status(first, SHORT_BODY, 429)

    assert response.parse_json(429)["error"]["retryable"] is True
    assert 1 <= int(response.headers["Retry-After"]) <= 60
    assert response.headers["x-ratelimit-limit-requests"] == "2"
    assert response.headers["x-ratelimit-remaining-requests"] == "0"
    assert cluster.make_client().complete(SHORT_BODY).status == 200


def test_expert_call_quota_refuses_without_controller_and_ledger(cluster):
    client = cluster.create_tenant(expert_calls_per_second=1)
    assert client.complete(SHORT_BODY).status == 200
    kill_processes(cluster.get_pids("controller"))

    with cluster.freeze_postgres():
        response = client.complete(SHORT_BODY)

    assert response.status == 429
    assert response.headers["x-ratelimit-limit-expert-calls"] == "1"
    assert response.headers["x-ratelimit-remaining-expert-calls"] == "0"
    assert response.headers["x-ratelimit-remaining-tokens"] == "0"


def test_retry_hints_are_jittered(cluster):
    client = cluster.create_tenant(max_streams=0)

    delays_ms = [int(client.complete(SHORT_BODY).headers["retry-after-ms"]) for _ in range(20)]

    assert max(delays_ms) - min(delays_ms) > 50


def test_dead_gateway_releases_its_streams(cluster):
    first, second = create_clients(cluster, max_streams=1)
    stream = first.open_stream(LONG_BODY)
    wait_for_status(second, SHORT_BODY, 429)

    kill_processes(cluster.get_pids("gateway")[:1])

    wait_for_status(second, SHORT_BODY, 200)
    stream.close()


def test_resume_precedes_new_requests_at_max_streams(cluster):
    first, second = create_clients(cluster, max_streams=1)
    interrupted = first.open_stream(LONG_BODY).read_tokens(1)
    interrupted.close()
    wait_for_record(first, interrupted.request_id, "failed")
    running = first.open_stream(LONG_BODY)
    wait_for_status(second, SHORT_BODY, 429)
    path = f"/v1/requests/{interrupted.request_id}/stream"
    refusal_time = time.monotonic()
    assert first.request("GET", path).status == 429

    running.close()

    # The resume is not repeated, so its reservation expires.
    wait_for_status(second, SHORT_BODY, 200)
    assert time.monotonic() - refusal_time >= RESUME_RESERVATION_SECONDS


@pytest.mark.parametrize("gateway", [0, 1])
def test_unread_connection_does_not_block_its_own_resume(cluster, gateway):
    clients = create_clients(cluster, max_streams=1)
    stream = clients[0].open_stream(LONG_BODY).read_tokens(1)
    wait_for_status(clients[gateway], SHORT_BODY, 429)

    def try_resume():
        response = clients[gateway].request("GET", f"/v1/requests/{stream.request_id}/stream")
        return response.status == 200 and response

    # The timeout is below --send-timeout, which would free the slot.
    assert wait_until(try_resume, "the resume", timeout=30).content.endswith(b"[DONE]\n\n")
    stream.close()


def test_resume_and_its_earlier_connection_stay_within_max_streams(cluster):
    client = cluster.create_tenant(max_streams=1)

    def count_streams():
        metrics = cluster.fetch_metrics(cluster.get_processes("gateway")[0])
        return float(re.search(r"^moeserve_gateway_streams (\S+)", metrics, re.MULTILINE)[1])

    with freeze_processes(cluster.get_pids("expert-host")):  # The replay cannot end.
        stream = client.open_stream(LONG_BODY)
        resume = client.send_request(
            "GET", f"/v1/requests/{stream.request_id}/stream?starting_after=100")

        assert stream.read_to_end().error["code"] == "request_superseded"
        wait_until(lambda: count_streams() == 1, "the end of the earlier connection", timeout=3)
        assert not select.select([resume.sock], [], [], 0)[0]
    assert resume.getresponse().status == 200
    resume.close()


@mark_known_issue("a resume and its earlier connection both have a slot until the takeover")
def test_resume_takes_no_second_slot_before_its_takeover(start_cluster):
    cluster = start_cluster()
    client = cluster.create_tenant(max_streams=1)

    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(LONG_BODY)
        with cluster.freeze_postgres():
            resume = client.send_request("GET", f"/v1/requests/{stream.request_id}/stream")
            assert not select.select([resume.sock], [], [], 1)[0]
            metrics = cluster.fetch_metrics(cluster.get_processes("gateway")[0])
    resume.close()
    stream.close()

    with check_known_issue():
        assert "\nmoeserve_gateway_streams 1\n" in metrics


def test_lost_connection_with_a_key_frees_its_slot_when_its_request_completes(start_cluster):
    client = start_cluster(gateway_flag="--send-timeout=600").create_tenant(max_streams=1)
    stream = client.open_stream(LONG_BODY | {"max_tokens": 600, "logprobs": 20},
                                {"Idempotency-Key": "a"}).read_tokens(1)
    assert client.resume_stream(stream.request_id).read_to_end().is_done

    with contextlib.closing(stream):
        wait_until(lambda: client.complete(SHORT_BODY).status == 200, "a free slot", timeout=3)


def test_lost_connections_do_not_block_the_next_resume(cluster):
    clients = create_clients(cluster, max_streams=1)
    streams = [clients[0].open_stream(LONG_BODY, {"Idempotency-Key": "a"}).read_tokens(1)]

    def try_resume(client):
        connection = client.send_request("GET", f"/v1/requests/{streams[0].request_id}/stream")
        streams.append(connection)
        return connection.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 200"

    for client in clients * 3:
        wait_until(lambda: try_resume(client), "the resume", timeout=10)
    for stream in streams:
        stream.close()


def test_body_that_is_read_late_frees_its_slot_at_once(cluster):
    client, _ = create_clients(cluster, max_streams=1)
    for _ in range(40):
        with open_unread_body(client) as connection:
            time.sleep(SLOW_DELIVERY_SECONDS)
            assert b'"usage"' in connection.getresponse().read()

            assert client.complete(SHORT_BODY).status == 200


def test_body_that_is_read_late_frees_its_slot_on_another_gateway_at_once(cluster):
    first, second = create_clients(cluster, max_streams=1)
    for _ in range(5):
        with open_unread_body(first) as connection:
            for client in (first, second):
                wait_for_status(client, {}, 429)
            Response(connection.getresponse()).parse_json(200)

            assert second.complete({}).status == 400  # It is parsed only with a free slot.


def test_dead_gateway_releases_its_unused_expert_calls(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True, gateway_flag=["--quota-burst=10000"])
    first, second = create_clients(cluster, expert_calls_per_second=1)
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = first.open_stream(LONG_BODY | {"max_tokens": 200})
        wait_for_status(second, {}, 429)

        kill_processes(cluster.get_pids("gateway")[:1])

    wait_for_status(second, {}, 400)
    assert second.resume_stream(stream.request_id).read_to_end().is_done
    stream.close()


def test_quota_change_reaches_other_gateway_and_refusals_are_not_recorded(cluster):
    _, client = create_clients(cluster, "changing", max_streams=0)
    assert client.complete(SHORT_BODY).status == 429

    update = cluster.make_admin_client().request("PUT", "/admin/tenants/changing",
                                                 {"max_streams": 1})

    assert update.parse_json(200)["max_streams"] == 1
    wait_for_status(client, SHORT_BODY, 200)
    for _ in range(3):  # Neither an invalid nor a finished request keeps the only slot.
        assert client.complete({"prompt": []}).status == 400
        assert client.complete(SHORT_BODY).status == 200
    assert len(client.get_json("/v1/requests")["data"]) == 4


def test_expert_call_rate_spans_gateways(cluster):
    request_calls = count_expert_calls(len(SHORT_BODY["prompt"]), 0, SHORT_BODY["max_tokens"])
    rate = 5 * request_calls
    burst_seconds = 2
    start_time = time.monotonic()
    clients = create_clients(cluster, expert_calls_per_second=rate) * 2
    end_time = time.monotonic() + 4

    def offer_load(client):
        statuses = []
        while time.monotonic() < end_time:
            statuses.append(client.complete(SHORT_BODY).status)
        return statuses

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        statuses = sum(executor.map(offer_load, clients), [])

    assert set(statuses) == {200, 429}
    admitted_calls = statuses.count(200) * request_calls
    overshoot = len(clients) * request_calls
    assert admitted_calls <= rate * (time.monotonic() - start_time + burst_seconds) + overshoot
    assert admitted_calls >= 0.9 * rate * 4
