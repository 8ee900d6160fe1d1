"""Promises about slow readers, late resumes and quotas that the fault harness does not reach."""

import concurrent.futures
import contextlib
import json
import socket
import time

import psutil
import pytest

from harness.cluster import format_flags
from harness.expectations import assert_error, assert_stream_matches
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          wait_for_record, wait_for_status)
from harness.program import TIMEOUT_SECONDS, wait_until

CLIENT_PAUSE_SECONDS = 10
PAGE_POSITION_COUNT = 64


def get_orchestrator_node(cluster):
    nodes = cluster.make_admin_client().get_json("/admin/status")["nodes"]
    return next(node for node in nodes if "orchestrator" in node)


def get_orchestrator_report(cluster):
    return get_orchestrator_node(cluster)["orchestrator"]


def count_generated_tokens(cluster):
    """Waits for a heartbeat from after this call, which includes the tokens of earlier tests."""
    start_time = time.monotonic()

    def get_fresh_report():
        elapsed_seconds = time.monotonic() - start_time
        node = get_orchestrator_node(cluster)
        return node["heartbeat_age_seconds"] < elapsed_seconds and node["orchestrator"]
    return wait_until(get_fresh_report, "a heartbeat")["generated_tokens_total"]


def test_stream_that_is_not_read_frees_its_kv_memory_and_continues_later(cluster, client):
    initial_count = count_generated_tokens(cluster)
    stream = client.open_stream(LONG_BODY)

    def count_tokens_until_release():
        report = get_orchestrator_report(cluster)
        return (report["session_count"] == report["kv_bytes"] == 0
                and report["generated_tokens_total"] - initial_count)

    assert wait_until(count_tokens_until_release, "the release") < LONG_BODY["max_tokens"]
    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([LONG_BODY]))


@pytest.fixture(params=[(True, 100), (False, 600)], ids=["stream", "body"])
def unread_body(request):
    """A request whose output exceeds the buffers of send_unread_request(), but is not paused."""
    is_stream, token_count = request.param
    return LONG_BODY | {"prompt": list(range(300, 500)), "max_tokens": token_count,
                        "logprobs": 20, "stream": is_stream}


def send_with_small_buffer(client, body):
    connection = client.create_connection()
    connection.sock = socket.socket()
    connection.sock.settimeout(TIMEOUT_SECONDS)
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.sock.connect((connection.host, connection.port))
    connection.request("POST", "/v1/completions", json.dumps(body),
                       {"Authorization": f"Bearer {client.api_key}"})
    return connection


def send_unread_request(cluster, client, body):
    """Returns the connection once all output has been generated."""
    expected_count = count_generated_tokens(cluster) + body["max_tokens"]
    connection = send_with_small_buffer(client, body)
    wait_until(lambda: get_orchestrator_report(cluster)["generated_tokens_total"] == expected_count,
               "the last token")
    return connection


def test_output_that_is_read_late_is_cached(start_cluster, unread_body):
    cluster = start_cluster(gateway_flag="--send-timeout=1000",
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    [reference] = cluster.run_reference([unread_body])
    history = unread_body["prompt"] + reference["token_ids"]
    connection = send_unread_request(cluster, client, unread_body)

    time.sleep(CLIENT_PAUSE_SECONDS)
    response = connection.getresponse()
    response.read()

    record = wait_for_record(client, response.getheader("x-request-id"), "completed")
    assert record["usage"]["completion_tokens"] == unread_body["max_tokens"]
    with cluster.expect_cache_hits(192):  # The pages of the output were released.
        usage = client.complete({"prompt": history + [900], "max_tokens": 1}).parse_json()["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == len(history) - 1


def test_output_that_is_read_late_is_cached_after_a_drain(start_cluster):
    cluster = start_cluster(orchestrators=2, no_restart=True, gateway_flag="--send-timeout=1000",
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    body = LONG_BODY | {"prompt": list(range(300, 500)), "max_tokens": 100, "logprobs": 20,
                        "stream": True}
    [reference] = cluster.run_reference([body])
    history = body["prompt"] + reference["token_ids"]
    connection = send_with_small_buffer(client, body)
    [address] = wait_until(lambda: [
        address for address, report in cluster.fetch_reports("orchestrator").items()
        if report["generated_tokens_total"] == body["max_tokens"] and not report["kv_bytes"]],
        "the release")
    response = connection.getresponse()
    response.read()
    wait_for_record(client, response.getheader("x-request-id"), "completed")

    [source] = [psutil.Process(process["pid"]) for process in cluster.get_processes("orchestrator")
                if process["address"] == address]
    source.terminate()
    wait_until(lambda: not source.is_running(), "the end of the drain")

    with cluster.expect_cache_hits(192):  # The pages of the output were released.
        usage = client.complete({"prompt": history + [900], "max_tokens": 1}).parse_json()["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == len(history) - 1


def test_complete_unread_output_frees_its_kv_memory(start_cluster, unread_body):
    cluster = start_cluster(gateway_flag="--send-timeout=1000")

    with contextlib.closing(send_unread_request(cluster, cluster.make_client(), unread_body)):
        wait_until(lambda: get_orchestrator_report(cluster)["kv_bytes"] == 0, "the release",
                   timeout=CLIENT_PAUSE_SECONDS)


def test_unread_output_holds_no_pages_after_the_idle_timeout(start_cluster, unread_body):
    cluster = start_cluster(gateway_flag="--send-timeout=1000",
                            orchestrator_flag=[*NO_ADMISSION_LIMITS, "--idle-timeout=1"])

    def is_released():
        report = get_orchestrator_report(cluster)
        return report["kv_bytes"] + report["prefix_cache_bytes"] == 0

    with contextlib.closing(send_unread_request(cluster, cluster.make_client(), unread_body)):
        wait_until(is_released, "the release", timeout=CLIENT_PAUSE_SECONDS)


def test_pages_of_unread_output_are_released(start_cluster, unread_body):
    cluster = start_cluster(gateway_flag="--send-timeout=1000",
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    client.complete({"prompt": [900] * PAGE_POSITION_COUNT, "max_tokens": 1}).parse_json()
    page_bytes = wait_until(lambda: get_orchestrator_report(cluster)["prefix_cache_bytes"],
                            "a cached page")

    with contextlib.closing(send_unread_request(cluster, client, unread_body)):
        wait_until(lambda: get_orchestrator_report(cluster)["kv_bytes"] == 0, "the release",
                   timeout=CLIENT_PAUSE_SECONDS)
        cache_bytes = get_orchestrator_report(cluster)["prefix_cache_bytes"]

    # The tokens that the client's kernel took are billed, so their full pages may be cached.
    request_id = client.get_json("/v1/requests")["data"][0]["id"]
    record = wait_until(lambda: (record := client.get_json(f"/v1/requests/{request_id}"))[
        "status"] != "running" and record, "the bill")
    usage = record["usage"]
    billed_position_count = usage["total_tokens"] - 1 if usage["expert_calls"] else 0
    billed_page_count = 1 + billed_position_count // PAGE_POSITION_COUNT
    assert cache_bytes <= billed_page_count * page_bytes


def test_pages_of_unread_output_are_not_reused_before_their_bill(start_cluster):
    cluster = start_cluster(gateway_flag="--send-timeout=1000",
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    body = LONG_BODY | {"prompt": list(range(300, 500)), "max_tokens": 100, "logprobs": 20,
                        "stream": True}
    [reference] = cluster.run_reference([body])

    with contextlib.closing(send_unread_request(cluster, client, body)):
        wait_until(lambda: get_orchestrator_report(cluster)["kv_bytes"] == 0, "the release")
        usage = client.complete({"prompt": body["prompt"] + reference["token_ids"],
                                 "max_tokens": 1}).parse_json()["usage"]

    # The few events that fit the client's receive buffer are delivered, and so are billed.
    record = client.get_json("/v1/requests")["data"][-1]
    billed_count = wait_for_record(client, record["id"], "failed")["usage"]["completion_tokens"]
    assert usage["prompt_tokens_details"]["cached_tokens"] < 200 + billed_count < 200 + 56
    report = wait_until(lambda: (report := get_orchestrator_report(cluster))[
        "generated_tokens_total"] > body["max_tokens"] and report, "the second request's report")
    assert report["cached_tokens_total"] <= len(body["prompt"])


def test_next_turn_is_exact_after_pages_of_unread_output_were_evicted(start_cluster, unread_body):
    cluster = start_cluster(gateway_flag="--send-timeout=1000", orchestrator_flag=[
        *NO_ADMISSION_LIMITS, "--kv-memory=8MiB", "--prefix-cache-fraction=0.25"])
    client = cluster.make_client()
    body = unread_body | {"prompt": list(range(300, 2300))}
    [reference] = cluster.run_reference([body])
    connection = send_unread_request(cluster, client, body)
    report = wait_until(lambda: not (report := get_orchestrator_report(cluster))["kv_bytes"]
                        and report, "the release")
    assert report["prefix_cache_bytes"] <= report["kv_budget_bytes"] / 4

    response = connection.getresponse()
    response.read()
    wait_for_record(client, response.getheader("x-request-id"), "completed")

    next_body = LONG_BODY | {"prompt": body["prompt"] + reference["token_ids"], "max_tokens": 5}
    stream = client.open_stream(next_body).read_to_end()
    assert stream.token_ids == cluster.run_reference([next_body])[0]["token_ids"]
    assert stream.usage["prompt_tokens_details"]["cached_tokens"] == len(next_body["prompt"]) - 1


def test_prefix_of_a_request_that_delivered_no_token_is_not_cached(cluster):
    client = cluster.create_tenant()
    body = LONG_BODY | {"prompt": list(range(300, 500))}
    initial_count = count_generated_tokens(cluster)
    connection = client.send_request("POST", "/v1/completions", body)
    wait_until(lambda: get_orchestrator_report(cluster)["generated_tokens_total"] > initial_count,
               "the prefill")
    connection.close()
    [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the request")
    assert wait_for_record(client, record["id"], "failed")["usage"]["expert_calls"] == 0

    usage = client.complete(body | {"max_tokens": 1}).parse_json()["usage"]

    assert usage["prompt_tokens_details"]["cached_tokens"] == 0


def test_lower_quota_refuses_new_requests_and_ends_no_stream(cluster):
    client = cluster.create_tenant("shrinking")
    body = LONG_BODY | {"max_tokens": 100}
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(body)
        cluster.make_admin_client().request("PUT", "/admin/tenants/shrinking", {
            "max_streams": 0, "expert_calls_per_second": 0}).parse_json()
        wait_until(lambda: client.complete({}).status == 429, "the new quota")

    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([body]))


def test_resume_after_the_window_is_refused_and_the_bill_remains(start_cluster):
    client = start_cluster(gateway_flag=["--resume-window=1"]).make_client()
    result = wait_for_status(client, SHORT_BODY, 200).parse_json()
    path = f"/v1/requests/{result['id']}"

    wait_until(lambda: client.request("GET", f"{path}/stream").status != 200, "the window's end")

    assert_error(client.request("GET", f"{path}/stream"), 410)
    assert client.get_json(path)["usage"] == result["usage"]


def test_replay_limit_refuses_only_the_tenant_that_exceeds_it(start_cluster):
    cluster = start_cluster()
    # The ledger holds no logprobs, so every resume of this request is a replay.
    body = SHORT_BODY | {"prompt": [900] * 2000, "logprobs": 0}
    request_ids = [cluster.make_client(tenant).complete(body).parse_json()["id"]
                   for tenant in (0, 1)]
    # No expert call returns, so an admitted replay ends at the stall timeout, and a refused one
    # at the earlier recovery timeout.
    cluster.stop()
    cluster.command += format_flags({
        "expert_host_flag": ["--fault-delay-fraction=1", "--fault-delay=30"],
        "orchestrator_flag": "--threads=1",
        "gateway_flag": ["--recovery-timeout=5", "--stall-timeout=8"]})
    cluster.start()

    def read_resume_error(tenant):
        return cluster.make_client(tenant).resume_stream(request_ids[tenant]).read_to_end().error

    flood_size = 200
    with concurrent.futures.ThreadPoolExecutor(flood_size) as executor:
        flood_errors = executor.map(read_resume_error, [0] * flood_size)
        other_error = read_resume_error(1)

    assert "stall timeout" in other_error["message"]
    refusals = [error for error in flood_errors if "stall timeout" not in error["message"]]
    assert flood_size / 2 < len(refusals) < flood_size
    assert all(error["retryable"] for error in refusals)
