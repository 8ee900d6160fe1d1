"""An answer that is cancelled, stopped or read in part is reported and billed as such."""

import http.server
import json
import re
import runpy
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.parse

import pytest

from harness.client import Client
from harness.expectations import assert_error, count_expert_calls
from harness.files import generate_certificate
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import NO_ADMISSION_LIMITS, kill_processes, wait_for_record, wait_for_status
from harness.program import TIMEOUT_SECONDS, wait_until
from harness.replication import open_session
from harness.sdk import EXAMPLE_PATH, call_sdk, start_sdk
from harness.typed_events import read_events

PATH = "/v1/responses"
# The bias selects a token of whole characters, so that no text is withheld.
LONG_STREAM_BODY = {"input": "Hi", "max_output_tokens": 4000, "logit_bias": {"900": 100},
                    "stream": True}
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.002"]
NEXT_TURN = {"temperature": 0, "max_output_tokens": 4, "return_token_ids": True}
QUESTION = {"role": "user", "content": "More"}
VERCEL_OPTIONS = {"model": "moe-tiny", "maxOutputTokens": 4000, "temperature": 0}
# The logprobs that follow the text exceed the socket buffers.
LARGE_BODY = {"prompt": "Once upon a time", "max_tokens": 600, "ignore_eos": True, "logprobs": 20,
              "seed": 1}


@pytest.fixture
def slow_cluster(start_cluster):
    """A stream of 4,000 tokens takes minutes."""
    return start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS)


def cancel_only_request(client):
    [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the request")
    client.post_json(f"/v1/requests/{record['id']}/cancel")


def stop_response(client):
    """Closes a stream after some tokens, and returns its settled record."""
    connection = client.send_request("POST", PATH, LONG_STREAM_BODY)
    stream = read_events(connection)
    events = [next(stream) for _ in range(10)]
    stream.close()
    connection.close()
    return wait_for_record(client, events[0]["response"]["id"], "failed")


def make_next_turn(request_id):
    return NEXT_TURN | {"input": [{"type": "item_reference", "id": f"msg_{request_id}"}, QUESTION]}


def assert_next_turn_has_answer(cluster, response, text):
    [reference] = cluster.run_reference(
        [NEXT_TURN | {"input": [{"role": "assistant", "content": text}, QUESTION]}])
    assert response["token_ids"] == reference["token_ids"]
    assert response["usage"]["input_tokens"] == cluster.make_client().post_json("/tokenize", {
        "messages": [{"role": "assistant", "content": text}, QUESTION]})["count"]


@pytest.mark.parametrize("operation", ["generateVercelText", "streamVercelText"])
def test_vercel_sdk_does_not_report_a_cancel_as_stop(slow_cluster, operation):
    client = slow_cluster.make_client()
    with start_sdk(client, operation, VERCEL_OPTIONS | {"prompt": "Hi"}) as records:
        cancel_only_request(client)

        assert list(records)[-1]["result"]["finish_reason"] == "other"


def test_vercel_chat_continues_after_its_stop_button(slow_cluster):
    record = call_sdk(slow_cluster.make_client(), "stopAndContinueVercelChat", VERCEL_OPTIONS)

    assert record["result"]["output_tokens"] == 1


def test_reference_to_a_stopped_stream_has_its_delivered_text(slow_cluster):
    client = slow_cluster.make_client()
    record = stop_response(client)
    body = make_next_turn(record["id"])

    response = client.post_json(PATH, body)

    [delivered] = slow_cluster.run_reference(
        [LONG_STREAM_BODY | {"max_output_tokens": record["usage"]["completion_tokens"]}])
    assert_next_turn_has_answer(slow_cluster, response, delivered["text"])
    assert_error(slow_cluster.make_client(tenant=1).request("POST", PATH, body), 400, "input[0].id")


def test_repeat_is_the_same_request_after_its_referenced_answer_has_grown(slow_cluster):
    client = slow_cluster.make_client()
    stream = read_events(client.send_request("POST", PATH, LONG_STREAM_BODY))
    request_id = next(stream)["response"]["id"]
    keyed_turn = ("POST", PATH, make_next_turn(request_id), {"Idempotency-Key": "a"})
    first = client.request(*keyed_turn).parse_json()
    next(event for event in stream if event.get("position") == first["usage"]["input_tokens"])
    client.post_json(f"/v1/requests/{request_id}/cancel")

    assert client.request(*keyed_turn).parse_json()["id"] == first["id"]


def test_repeat_with_a_referenced_answer_may_be_serialized_differently(client):
    request_ids = [client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"] for _ in range(2)]
    body, other_body = map(make_next_turn, request_ids)
    headers = {"Idempotency-Key": request_ids[0]}
    first = client.request("POST", PATH, body, headers).parse_json()

    repeat = client.request("POST", PATH, dict(reversed(body.items())), headers).parse_json()

    assert repeat["id"] == first["id"]
    assert client.request("POST", PATH, other_body, headers).status == 409


def test_repeat_is_the_same_request_after_its_referenced_answer_has_expired(cluster, client):
    request_id = client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"]
    body, headers = make_next_turn(request_id), {"Idempotency-Key": request_id}
    first = client.request("POST", PATH, body, headers).parse_json()
    with open_session(cluster.read_description()["ledger_url"]) as session:
        for table in ("streams", "payloads"):  # As at the end of the resume window.
            session.run_sql(f"DELETE FROM {table} WHERE id = '{request_id}'")

    repeat = client.request("POST", PATH, body, headers).parse_json()

    assert (repeat["id"], repeat["token_ids"]) == (first["id"], first["token_ids"])
    for stream in (False, True):
        response = client.request("POST", PATH, body | {"stream": stream},
                                  {"Idempotency-Key": f"new-{request_id}"})
        assert_error(response, 400, "input[0].id")


def test_only_an_interrupted_answer_is_empty_after_the_resume_window(start_cluster):
    cluster = start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--resume-window=1")
    client = cluster.make_client()
    stopped_id = stop_response(client)["id"]
    completed_id = client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"]
    for request_id in (completed_id, stopped_id):
        path = f"/v1/requests/{request_id}/stream?starting_after=4096"
        wait_until(lambda: client.request("GET", path).status == 410, "the end of the window")

    assert_next_turn_has_answer(cluster, client.post_json(PATH, make_next_turn(stopped_id)), "")
    assert_error(client.request("POST", PATH, make_next_turn(completed_id)), 400, "input[0].id")


@pytest.mark.parametrize("has_earlier_answer", [True, pytest.param(False, marks=mark_known_issue(
    "the same body comes from a client that drops every trailer"))])
def test_chat_continues_after_a_stop_during_the_display_of_a_completed_answer(
        start_cluster, has_earlier_answer):
    cluster = start_cluster(gateway_flag="--resume-window=1")
    client = cluster.make_client()
    events = list(read_events(client.send_request("POST", PATH, LONG_STREAM_BODY | {
        "max_output_tokens": 5})))
    items = [{"type": "item_reference", "id": event["item"]["id"]} for event in events
             if event["type"] == "response.output_item.done"]
    request_id = events[0]["response"]["id"]
    path = f"/v1/requests/{request_id}/stream?starting_after=4096"
    wait_until(lambda: client.request("GET", path).status == 410, "the end of the window")
    history = [*items, QUESTION] if has_earlier_answer else []

    response = client.request("POST", PATH, NEXT_TURN | {"input": [*history, items[0], QUESTION]})

    with check_known_issue():
        assert response.status != 400
    [reference] = cluster.run_reference(
        [NEXT_TURN | {"input": [*history, {"role": "assistant", "content": ""}, QUESTION]}])
    assert response.parse_json()["token_ids"] == reference["token_ids"]
    # A client may prune the trailers of old answers, whose text must not vanish.
    assert_error(client.request("POST", PATH, NEXT_TURN | {
        "input": [items[0], QUESTION, *items, QUESTION]}), 400, "input[0].id")


def test_failed_stream_has_a_trailer_with_its_text(start_cluster):
    cluster = start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS,
                            no_restart=True, gateway_flag="--recovery-timeout=1")
    stream = read_events(cluster.make_client().send_request("POST", PATH, LONG_STREAM_BODY))
    events = [next(stream) for _ in range(10)]

    kill_processes(cluster.get_pids("orchestrator"))
    events += stream

    assert [event["type"] for event in events[-2:]] == ["response.output_item.done", "error"]
    items = [{"id": events[2]["item"]["id"]}, {"id": events[-2]["item"]["id"]}]
    message = {"role": "assistant", "content": "".join(event.get("delta", "") for event in events)}
    by_reference, whole = cluster.run_reference(
        [NEXT_TURN | {"input": [*answer, QUESTION]} for answer in (items, [message])])
    assert by_reference == whole


def test_example_client_fails_after_a_cancel(slow_cluster):
    client = slow_cluster.make_client()
    with subprocess.Popen([sys.executable, EXAMPLE_PATH, "Hi", f"--api-key={client.api_key}",
                           f"--gateway={client.base_url}", "--max-tokens=4000"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.read(1)
        cancel_only_request(client)
        _, errors = process.communicate(timeout=TIMEOUT_SECONDS)

    assert process.returncode == 1 and b"was cancelled" in errors


def test_example_client_follows_retry_after_through_an_outage(monkeypatch):
    delays = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(503 if len(delays) < 30 else 200)
            self.send_header("Retry-After", "2")
            self.end_headers()
            self.wfile.write(b"data: [DONE]\n\n")

    example = runpy.run_path(EXAMPLE_PATH)
    monkeypatch.setattr(time, "sleep", delays.append)
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        gateways = example["resolve_gateways"](f"http://127.0.0.1:{server.server_port}")
        list(example["stream_text"](gateways, "key", {}))
        server.shutdown()

    assert delays == [2] * 30


def read_text_of_large_body(client, **fields):
    """Returns the connection, which has not received the end of the body, and the request id."""
    url = urllib.parse.urlsplit(client.base_url)
    connection = socket.socket()
    connection.settimeout(TIMEOUT_SECONDS)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    connection.connect((url.hostname, url.port))
    if url.scheme == "https":
        connection = ssl.create_default_context().wrap_socket(connection,
                                                              server_hostname=url.hostname)
    body = json.dumps(LARGE_BODY | fields)
    connection.sendall(f"POST /v1/completions HTTP/1.1\r\nContent-Length: {len(body)}\r\n"
                       f"Authorization: Bearer {client.api_key}\r\n\r\n{body}".encode())
    content = b""
    # Reading on forces an acknowledgement of the text.
    while len(content) < 100000:
        data = connection.recv(4096)
        assert data, content
        content += data
    assert b'"logprobs"' in content
    return connection, re.search(rb"x-request-id: (\S+)", content)[1].decode()


def read_end_of_body(connection):
    content = b""
    while not re.search(rb'"expert_calls":\d+}}', content[-100:]):
        data = connection.recv(65536)
        assert data
        content += data


def test_cancel_of_a_delivered_prompt_leaves_the_rest_of_the_body(client):
    connection, request_id = read_text_of_large_body(client, prompt=["Once", "Twice"])

    with connection:
        client.post_json(f"/v1/requests/{request_id}/cancel")
        wait_for_record(client, request_id, "completed")
        read_end_of_body(connection)


@pytest.fixture(scope="module")
def undelivered_cancel(cluster):
    """The response to the cancel of an array's unread prompt, and all records after the body."""
    client = cluster.create_tenant()
    connection, request_id = read_text_of_large_body(client, prompt=["Once", "Twice"])
    [last_id] = {record["id"] for record in client.get_json("/v1/requests")["data"]} - {request_id}
    with connection:
        response = client.request("POST", f"/v1/requests/{last_id}/cancel")
        read_end_of_body(connection)
    return response, [wait_for_record(client, record_id, "completed")
                      for record_id in (request_id, last_id)]


def test_cancel_of_an_undelivered_prompt_leaves_the_rest_of_the_body(undelivered_cancel):
    _, records = undelivered_cancel
    assert {record["usage"]["completion_tokens"] for record in records} == {600}


@mark_known_issue("a cancel waits for the bill, which depends on what the client still reads")
def test_cancel_of_an_undelivered_prompt_returns_its_record(undelivered_cancel):
    response, _ = undelivered_cancel
    with check_known_issue():
        assert response.status != 503
    assert response.status == 200


@pytest.mark.parametrize("cap_token_count, is_retryable", [(300, False), (900, True)])
def test_only_the_body_that_crosses_the_cap_of_several_gateways_is_delivered(
        start_cluster, cap_token_count, is_retryable):
    """The first body has delivered 600 of its 1,200 tokens, and no gateway is told the state."""
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--send-timeout=600")
    description = cluster.read_description()
    cap = count_expert_calls(1, 0, cap_token_count)
    api_key = cluster.create_tenant(monthly_expert_calls=cap).api_key
    first, second = [Client(url, api_key) for url in description["gateways"]]
    with open_session(description["ledger_url"]) as session:
        session.run_sql("SELECT pg_advisory_lock(hashtext('moeserve maintenance'))")
        connection, _ = read_text_of_large_body(first, prompt=["Once", "Twice"])
        wait_until(lambda: second.complete(LARGE_BODY).parse_json(429)["error"]["retryable"]
                   == is_retryable, "the checkpoint of the first body")

    with connection:
        time.sleep(4)  # Within which the state reaches every gateway.
        read_end_of_body(connection)

    wait_until(lambda: second.get_json("/v1/usage")["completion_tokens"] == 1200, "the bill")


@pytest.mark.parametrize("has_tls", [False, True])
def test_text_of_a_body_is_billed_without_its_end(
        start_cluster, temporary_directory, monkeypatch, has_tls):
    certificate, key = generate_certificate(temporary_directory)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    tls_flags = [f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
    client = start_cluster(gateway_flag=tls_flags if has_tls else []).make_client()
    connection, request_id = read_text_of_large_body(client)

    connection.close()

    wait_until(lambda: client.get_json(f"/v1/requests/{request_id}")["status"] != "running",
               "the settlement")
    assert client.get_json("/v1/usage")["completion_tokens"] == LARGE_BODY["max_tokens"]


def test_text_of_a_stalled_body_counts_toward_the_cap_before_its_end(start_cluster):
    cluster = start_cluster(gateway_flag="--send-timeout=1000")
    client = cluster.create_tenant(monthly_expert_calls=1000)
    connection, request_id = read_text_of_large_body(client)

    with connection:
        wait_for_status(client, {}, 429)  # An invalid body is free.
        read_end_of_body(connection)

    wait_for_record(client, request_id, "completed")

    assert client.get_json("/v1/usage")["completion_tokens"] == LARGE_BODY["max_tokens"]
