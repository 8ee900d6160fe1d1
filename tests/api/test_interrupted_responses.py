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
from harness.expectations import count_expert_calls
from harness.files import generate_certificate
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import NO_ADMISSION_LIMITS, wait_for_record, wait_for_status
from harness.program import TIMEOUT_SECONDS, wait_until
from harness.replication import open_session
from harness.sdk import EXAMPLE_PATH, start_sdk

SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.002"]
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


@pytest.mark.parametrize("operation", ["generateVercelText", "streamVercelText"])
def test_vercel_sdk_does_not_report_a_cancel_as_stop(slow_cluster, operation):
    client = slow_cluster.make_client()
    with start_sdk(client, operation, VERCEL_OPTIONS | {"prompt": "Hi"}) as records:
        cancel_only_request(client)

        assert list(records)[-1]["result"]["finish_reason"] == "other"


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


def test_cancel_of_an_undelivered_prompt_returns_its_record(undelivered_cancel):
    response, _ = undelivered_cancel
    record = response.parse_json()
    assert (record["status"], record["usage_is_final"]) == ("running", False)


@mark_known_issue("a body that is being sent cannot omit the text of one prompt")
def test_cancel_of_an_undelivered_prompt_ends_its_request(undelivered_cancel):
    response, _ = undelivered_cancel
    record = response.parse_json()
    with check_known_issue():
        assert record["status"] == "cancelled"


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
