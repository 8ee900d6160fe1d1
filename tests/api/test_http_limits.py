"""HTTP framing, TLS, and the gateway's limits on connections and memory."""

import contextlib
import http.client
import json
import resource
import select
import socket
import ssl
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client, Response, Stream
from harness.files import generate_certificate
from harness.load import LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes
from harness.program import TIMEOUT_SECONDS, wait_until


def connect(client):
    url = urllib.parse.urlsplit(client.base_url)
    return socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS)


def format_head(client, *headers, version="1.1"):
    lines = [f"POST /v1/completions HTTP/{version}", f"Authorization: Bearer {client.api_key}",
             *headers, "", ""]
    return "\r\n".join(lines).encode()


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return Response(response)


@pytest.mark.sanitizer
def test_chunked_body_follows_100_continue_on_a_reused_connection(client):
    body = json.dumps(SHORT_BODY).encode()
    with connect(client) as connection:
        for _ in range(2):
            connection.sendall(format_head(client, "Expect: 100-continue",
                                           "Transfer-Encoding: chunked"))
            assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
            connection.sendall(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
            assert read_response(connection).parse_json()["usage"]["completion_tokens"] == 2


def test_http_1_0_stream_has_no_chunk_framing(client):
    body = json.dumps(SHORT_BODY | {"stream": True}).encode()
    with connect(client) as connection:
        connection.sendall(format_head(client, f"Content-Length: {len(body)}", version="1.0")
                           + body)
        events = connection.makefile("rb").read().split(b"\r\n\r\n")[1]

    assert events.startswith(b"data: {") and events.endswith(b"\n\ndata: [DONE]\n\n")


def test_oversized_requests_get_errors_that_name_the_limit(client):
    large_body = client.request("POST", "/v1/completions", b" " * (8 << 20))
    large_header = client.request("GET", "/v1/models", headers={"X-Padding": "x" * 20000})

    assert "2097152 bytes" in large_body.parse_json(413)["error"]["message"]
    assert "16384 bytes" in large_header.parse_json(431)["error"]["message"]


def test_incomplete_uploads_stay_under_the_memory_limit(start_cluster):
    cluster = start_cluster(gateway_flag=["--max-buffer-memory=4MiB", "--request-timeout=5"])
    client = cluster.make_client()
    with contextlib.ExitStack() as stack:
        uploads = [stack.enter_context(connect(client)) for _ in range(20)]
        for upload in uploads:
            upload.sendall(format_head(client, "Content-Length: 2000000") + b" " * (1 << 20))

        assert client.complete(SHORT_BODY).status == 200
        statuses = [read_response(upload).status for upload in uploads]

    assert set(statuses) == {408, 503}
    assert statuses.count(408) <= 4


def test_gateway_serves_at_its_open_file_limit(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    [pid] = cluster.get_pids("gateway")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (80, 80))
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(connect(client))
        streams = [client.open_stream(LONG_BODY) for _ in range(15)]

        refusal = client.complete(SHORT_BODY)

        assert "limit of 15 streams" in refusal.parse_json(503)["error"]["message"]
        assert client.request("GET", "/health").status == 200
        assert streams.pop().read_to_end().is_done
        for stream in streams:
            stream.close()
    wait_until(lambda: client.complete(SHORT_BODY).status == 200, "a free stream slot")
    assert cluster.get_pids("gateway") == [pid]


def test_gateway_accepts_again_after_a_shortage_of_descriptors(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    [pid] = cluster.get_pids("gateway")
    streams = [client.open_stream(LONG_BODY) for _ in range(4)]

    def is_accepting():
        with contextlib.suppress(OSError):
            return client.request("GET", "/v1/models").status == 200

    with freeze_processes(cluster.get_pids("expert-host")):
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        with connect(client):
            wait_until(lambda: "Too many open files" in cluster.read_logs(), "a failed accept")
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

        wait_until(is_accepting, "a new connection")

        assert {client.get_json(f"/v1/requests/{stream.request_id}")["status"]
                for stream in streams} == {"running"}


def test_idle_clients_are_closed_when_other_descriptors_exceed_their_reserve(start_cluster):
    cluster = start_cluster()
    [gateway] = [process for process in cluster.read_description()["processes"]
                 if process["role"] == "gateway"]
    resource.prlimit(gateway["pid"], resource.RLIMIT_NOFILE, (256, 256))
    with contextlib.ExitStack() as stack:
        def open_idle_connection(client):
            connection = stack.enter_context(connect(client))
            connection.sendall(b"GET /none HTTP/1.1\r\nHost: a\r\n\r\n")
            assert read_response(connection).status == 404
            return connection

        # These stand for the links of a large cluster.
        links = [open_idle_connection(Client(gateway["metrics_url"].removesuffix("/metrics"), ""))
                 for _ in range(60)]
        for _ in range(300):
            open_idle_connection(cluster.make_client())

        # Their idle timeout has not freed the descriptors.
        assert not select.select(links, [], [], 0)[0]


@pytest.mark.sanitizer
def test_tls_stream_is_delivered_and_billed(start_cluster, temporary_directory):
    certificate, key = generate_certificate(temporary_directory)
    description = start_cluster(gateway_flag=[f"--tls-certificate-file={certificate}",
                                              f"--tls-key-file={key}"]).read_description()
    url = urllib.parse.urlsplit(description["gateways"][0])
    headers = {"Authorization": "Bearer " + description["tenants"][0]["api_key"]}

    def send_request(method, path, body=None):
        connection = http.client.HTTPSConnection(
            url.hostname, url.port, timeout=TIMEOUT_SECONDS,
            context=ssl.create_default_context(cafile=certificate))
        connection.request(method, path, body, headers)
        return connection

    body = json.dumps(LONG_BODY | {"stream": True, "max_tokens": 1000})
    stream = Stream(send_request("POST", "/v1/completions", body)).read_to_end()

    assert url.scheme == "https"
    assert stream.is_done and stream.positions == list(range(1000))
    record = Response(send_request("GET", f"/v1/requests/{stream.request_id}").getresponse())
    assert record.parse_json()["usage"]["completion_tokens"] == 1000


@pytest.mark.parametrize("path, served_status", [("/tokenize", 200), ("/v1/completions", 400)])
def test_unbilled_parsing_is_limited_per_tenant(cluster, path, served_status):
    flooding_client = cluster.create_tenant(expert_calls_per_second=100)
    body = {"prompt": "one two three four " * 2500}

    with ThreadPoolExecutor(64) as pool:
        responses = list(pool.map(lambda _: flooding_client.request("POST", path, body), range(64)))

    assert {response.status for response in responses} == {served_status, 429}
    assert cluster.create_tenant().request("POST", path, body).status == served_status


def test_a_slow_ledger_limits_reports_but_not_lookups_or_cancels(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    path = f"/v1/requests/{client.open_stream(SHORT_BODY).read_to_end().request_id}"

    with cluster.freeze_postgres():
        batches = [[client.send_request(*call) for _ in range(270)]
                   for call in [("GET", "/v1/usage"), ("GET", path), ("POST", f"{path}/cancel")]]
        client.get_json("/v1/models")  # The gateway has then read the earlier requests.

    refusal_counts = []
    for connections in batches:
        statuses = [Response(connection.getresponse()).status for connection in connections]
        refusal_counts.append(statuses.count(429))
        for connection in connections:
            connection.close()
    assert refusal_counts == [270 - 256, 0, 0]


def test_one_tenant_cannot_take_every_stream(start_cluster):
    cluster = start_cluster(gateway_flag=["--max-connections=19"],  # 18 streams.
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    with contextlib.ExitStack() as stack:
        for _ in range(17):
            stack.callback(client.open_stream(LONG_BODY).close)

        assert "its share" in client.complete(SHORT_BODY).parse_json(503)["error"]["message"]
        assert cluster.make_client(tenant=1).complete(SHORT_BODY).status == 200
