"""A partly received response is billed the tokens in the part that its client received."""

import contextlib
import json
import re
import select
import socket
import subprocess
import time
import urllib.parse

import psutil
import pytest

from harness.client import get_generation_path
from harness.files import generate_certificate
from harness.known_issues import check_known_issue, mark_known_issue
from harness.program import TIMEOUT_SECONDS, wait_until

END_OF_SEQUENCE_TOKEN = 2
WORD_TOKEN = 900


def format_request(client, body, headers=""):
    content = json.dumps(body)
    return (f"POST {get_generation_path(body)} HTTP/1.1\r\nContent-Length: {len(content)}\r\n"
            f"Authorization: Bearer {client.api_key}\r\n{headers}\r\n{content}").encode()


def connect_with_small_window(client):
    url = urllib.parse.urlsplit(client.base_url)
    connection = socket.socket()
    connection.settimeout(TIMEOUT_SECONDS)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
    connection.connect((url.hostname, url.port))
    return connection


def count_billed_tokens(client):
    """Waits until the tenant's only request has ended."""
    def find_ended_record():
        [record] = client.get_json("/v1/requests")["data"]
        return record["status"] != "running" and record
    return wait_until(find_ended_record, "the settlement")["usage"]["completion_tokens"]


def end_and_drain(connection):
    """Half-closes, and returns all unread bytes that the TCP stack has received by the reset."""
    connection.shutdown(socket.SHUT_WR)
    poller = select.poll()
    poller.register(connection, select.POLLHUP)
    assert poller.poll(TIMEOUT_SECONDS * 1000)
    content = b""
    with contextlib.suppress(ConnectionResetError):
        while data := connection.recv(65536):
            content += data
    return content


@pytest.mark.parametrize("fields", [
    {"prompt": "Hi", "logprobs": 20},
    {"prompt": "Hi", "return_token_ids": True},
    {"messages": [{"role": "user", "content": "Hi"}], "logprobs": True}])
def test_tokens_without_text_are_billed_before_their_ids_and_logprobs(cluster, fields):
    client = cluster.create_tenant()
    body = fields | {"max_tokens": 2000, "ignore_eos": True,
                     "logit_bias": {END_OF_SEQUENCE_TOKEN: 100}}
    with connect_with_small_window(client) as connection:
        connection.sendall(format_request(client, body))
        connection.recv(1, socket.MSG_PEEK)

        content = end_and_drain(connection)

    assert b'"logprobs"' in content and b'"usage"' not in content
    assert count_billed_tokens(client) == body["max_tokens"]


def test_first_streamed_token_is_billed_once_its_text_has_arrived(cluster):
    client = cluster.create_tenant()
    word = client.post_json("/detokenize", {"tokens": [WORD_TOKEN]})["prompt"]
    body = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 1, "stream": True,
            "logprobs": True, "top_logprobs": 20, "logit_bias": {WORD_TOKEN: 100}}
    with connect_with_small_window(client) as connection:
        connection.sendall(format_request(client, body))
        wait_until(lambda: word.encode() in connection.recv(65536, socket.MSG_PEEK), "the text")

        content = end_and_drain(connection)

    assert b'"position"' not in content
    assert count_billed_tokens(client) == 1


def test_first_streamed_token_is_not_billed_before_its_text(cluster):
    client = cluster.create_tenant()
    body = {"prompt": [WORD_TOKEN] * 1000, "max_tokens": 1, "stream": True,
            "return_token_ids": True}
    with connect_with_small_window(client) as connection:
        connection.sendall(format_request(client, body))
        wait_until(lambda: b"prompt_token_ids" in connection.recv(65536, socket.MSG_PEEK),
                   "the start of the event")

        content = end_and_drain(connection)

    assert b'"text"' not in content
    assert count_billed_tokens(client) == 0


def relay_part_of_response(tls_client, gateway, byte_count):
    """Returns the number of bytes relayed to tls_client, which is at least byte_count."""
    relayed_count = 0
    while relayed_count < byte_count:
        [source, *_], _, _ = select.select([tls_client, gateway], [], [], TIMEOUT_SECONDS)
        data = source.recv(512)
        assert data
        (tls_client if source is gateway else gateway).sendall(data)
        relayed_count += len(data) if source is gateway else 0
    rest = end_and_drain(gateway)
    tls_client.sendall(rest)
    return relayed_count + len(rest)


def test_tls_client_is_billed_the_text_that_it_can_decrypt(
        start_cluster, temporary_directory, monkeypatch):
    certificate, key = generate_certificate(temporary_directory)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    cluster = start_cluster(
        gateway_flag=[f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"])
    word = cluster.make_client().post_json("/detokenize", {"tokens": [WORD_TOKEN]})["prompt"]
    body = {"prompt": "Hi", "max_tokens": 1300, "logit_bias": {WORD_TOKEN: 100}}
    for flags in (["-maxfraglen", "512"], ["-maxfraglen", "512", "-tls1_2"], []):
        client = cluster.create_tenant()
        with socket.create_server(("127.0.0.1", 0)) as listener, subprocess.Popen(
                ["openssl", "s_client", "-quiet", "-connect",
                 f"127.0.0.1:{listener.getsockname()[1]}", *flags], bufsize=0,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            process.stdin.write(format_request(client, body))
            listener.settimeout(TIMEOUT_SECONDS)
            with listener.accept()[0] as tls_client, connect_with_small_window(client) as gateway:
                received_count = relay_part_of_response(tls_client, gateway, 5000)
            text = process.stdout.read().partition(b'"text":"')[2]

        assert count_billed_tokens(client) == text.count(word.encode()) < body["max_tokens"]
        # No large record is incomplete, which a client could decrypt without authentication.
        assert len(text) > received_count / 3


def test_unread_bodies_cost_no_cpu_time(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    body = {"prompt": "Hi", "max_tokens": 4000, "ignore_eos": True, "seed": 1,
            "stop": [f"\nSpeaker {index}:" for index in range(16)]}
    client.complete(body, {"Idempotency-Key": "a"}).parse_json()
    gateway = psutil.Process(*cluster.get_pids("gateway"))
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_with_small_window(client)) for _ in range(200)]
        for connection in connections:
            connection.sendall(format_request(client, body, "Idempotency-Key: a\r\n"))
        for connection in connections:
            assert connection.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 200"
        start_cpu_seconds = sum(gateway.cpu_times()[:2])

        time.sleep(wait_seconds := 2.1)  # Three checkpoint intervals.

        assert sum(gateway.cpu_times()[:2]) - start_cpu_seconds < 0.2 * wait_seconds


def count_generated_tokens(cluster):
    metrics = cluster.fetch_metrics(cluster.get_processes("gateway")[0])
    return int(re.search(r"^moeserve_gateway_completion_tokens_total (\d+)", metrics, re.M)[1])


@mark_known_issue("a terminal event cannot pass the unbilled tokens in the kernel's send queue")
def test_cancelled_stream_of_a_stalled_client_has_a_terminal_event(cluster):
    client = cluster.create_tenant()
    body = {"prompt": "Hi", "max_tokens": 4000, "ignore_eos": True, "stream": True}
    initial_count = count_generated_tokens(cluster)
    with connect_with_small_window(client) as connection:
        connection.sendall(format_request(client, body))
        wait_until(lambda: b'"position":0' in connection.recv(65536, socket.MSG_PEEK), "a token")
        wait_until(lambda: count_generated_tokens(cluster) >= initial_count + 100, "a full window")
        [record] = client.get_json("/v1/requests")["data"]

        client.post_json(f"/v1/requests/{record['id']}/cancel")

        content = b""
        with contextlib.suppress(ConnectionResetError):
            while b"[DONE]" not in content and (data := connection.recv(65536)):
                content += data

    assert count_billed_tokens(client) == len(re.findall(rb'"position":\d+}\n\n', content))
    with check_known_issue():
        assert b"[DONE]" in content
