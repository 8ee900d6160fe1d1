"""Connections that are malformed, too many or cut off end alone, and visibly."""

import http.client
import http.server
import json
import re
import resource
import signal
import socket
import ssl
import subprocess
import threading
import urllib.parse

import psutil
import pytest

from harness.files import generate_certificate
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          kill_processes)
from harness.program import TIMEOUT_SECONDS, wait_until


def connect(url_text):
    url = urllib.parse.urlsplit(url_text)
    return socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS)


def test_trailer_of_66_kb_gets_431(client):
    with connect(client.base_url) as connection:
        connection.sendall(b"POST /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
                           b"Expect: 100-continue\r\n\r\n0\r\nX-Trailer: " + b"x" * 15000)
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b"x" * 51000 + b"\r\n\r\n")
        response = http.client.HTTPResponse(connection)
        response.begin()

    assert response.status == 431
    assert client.complete(SHORT_BODY).status == 200


def test_http_1_0_stream_is_reset_when_its_gateway_dies(start_cluster):
    cluster = start_cluster(expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.004"])
    client = cluster.make_client()
    body = json.dumps(LONG_BODY | {"stream": True})
    with connect(client.base_url) as connection, connection.makefile("rb") as response:
        connection.sendall(f"POST /v1/completions HTTP/1.0\r\nContent-Length: {len(body)}\r\n"
                           f"Authorization: Bearer {client.api_key}\r\n\r\n{body}".encode())
        assert response.readline() == b"HTTP/1.1 200 OK\r\n"

        kill_processes(cluster.get_pids("gateway"))

        with pytest.raises(ConnectionResetError):
            response.read()


def test_http_1_0_stream_over_tls_has_a_last_chunk_only_if_complete(
        start_cluster, temporary_directory, monkeypatch):
    certificate, key = generate_certificate(temporary_directory)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    cluster = start_cluster(
        orchestrator_flag=NO_ADMISSION_LIMITS,
        gateway_flag=[f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"])
    client = cluster.make_client()

    def open_response(fields=None):
        body = json.dumps(SHORT_BODY | {"stream": True} | (fields or {}))
        with ssl.create_default_context().wrap_socket(
                connect(client.base_url), server_hostname="127.0.0.1") as connection:
            connection.sendall(f"POST /v1/completions HTTP/1.0\r\nContent-Length: {len(body)}\r\n"
                               f"Authorization: Bearer {client.api_key}\r\n\r\n{body}".encode())
            response = http.client.HTTPResponse(connection)
        response.begin()
        assert (response.status, response.chunked) == (200, True)
        return response

    long_event_fields = {"prompt": [1000] * 500, "max_tokens": 1, "n": 2, "echo": True,
                         "logprobs": 2}
    for fields in (None, long_event_fields):
        with open_response(fields) as response:
            # A client that decodes no chunks still finds whole events.
            assert re.fullmatch(
                rb"([0-9a-f]+\r\n((data: \{.*\}|data: \[DONE\]|: keep-alive)\n\n)+\r\n)+0\r\n\r\n",
                response.fp.read())

    with open_response(long_event_fields) as response:
        assert response.read().endswith(b"data: [DONE]\n\n")

    with freeze_processes(cluster.get_pids("expert-host")), open_response() as response:
        kill_processes(cluster.get_pids("gateway"))

        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            response.read()


class LedgerMonitorHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"primary": "a", "members": [{"name": "a", "state": "primary"}]}')


@pytest.fixture
def ledger_monitor_port():
    with http.server.HTTPServer(("127.0.0.1", 0), LedgerMonitorHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server.server_port
        server.shutdown()


def test_controller_survives_polls_without_file_descriptors(ledger_monitor_port, start_cluster):
    cluster = start_cluster(no_restart=True,
                            controller_flag=[f"--ledger-monitors=127.0.0.1:{ledger_monitor_port}"])
    [controller] = map(psutil.Process, cluster.get_pids("controller"))
    admin = cluster.make_admin_client()

    def has_primary(name):
        assert controller.is_running()
        response = admin.request("GET", "/admin/status")
        return response.status == 200 and response.parse_json()["ledger"]["primary"] == name

    wait_until(lambda: has_primary("a"), "a successful poll")
    limits = controller.rlimit(resource.RLIMIT_NOFILE)
    controller.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    wait_until(lambda: has_primary(""), "a failed poll")
    controller.rlimit(resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: has_primary("a"), "another successful poll")


@pytest.mark.parametrize("path", ["/v1/usage?", "/v1/requests?", "/v1/requests?&limit=1&"])
def test_empty_query_parameter_is_ignored(client, path):
    assert client.request("GET", path).status == 200


def test_reload_of_an_encrypted_key_asks_for_no_passphrase(
        start_cluster, temporary_directory, monkeypatch):
    certificate, key = generate_certificate(temporary_directory)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    cluster = start_cluster(
        gateway_flag=[f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"])
    key.write_bytes(subprocess.check_output(
        ["openssl", "pkey", "-in", key, "-aes256", "-passout", "pass:secret"]))

    kill_processes(cluster.get_pids("gateway"), signal.SIGHUP)

    wait_until(lambda: "keeping the previous" in cluster.read_logs(), "the reload")
    assert "Enter PEM pass phrase" not in cluster.read_logs()
    assert "have no passphrase" in cluster.read_logs()
    assert cluster.make_client().complete(SHORT_BODY).status == 200


def test_health_names_killed_expert_hosts(start_cluster):
    cluster = start_cluster(no_restart=True)
    client = cluster.make_client()

    kill_processes(cluster.get_pids("expert-host"))

    wait_until(lambda: b"no expert host is available" in client.request("GET", "/health").content,
               "the cause in /health", timeout=15)
    assert b"no expert host is available" in client.complete(SHORT_BODY).content
