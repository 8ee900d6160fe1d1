"""Bills, errors and restarts as clients see them through the generated endpoint."""

import contextlib
import http.client
import json
import shutil
import signal
import socket
import ssl

import pytest

from faults import network
from harness.background_load import BackgroundLoad
from harness.client import Response
from harness.deployment import (ENDPOINT_NAME, ENDPOINT_PORT, SMALL_NODE_FLAGS, EndpointClient,
                                get_gateway_unit, install_certificate, run_deployment)
from harness.expectations import assert_usage
from harness.files import generate_certificate
from harness.load import LONG_BODY, SHORT_BODY, wait_for_record
from harness.namespaces import MODEL_DIRECTORY, PROGRAM, can_create_hosts
from harness.program import REPOSITORY_ROOT, TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

HOST_ROLES = {"core-1": ["ledger", "controller"],
              "core-2": ["ledger", "orchestrator"],
              "core-3": ["ledger", "expert-host"],
              "single": ["gateway"],
              "double": ["gateway", "gateway"]}
# Overload admission must not refuse a request on a loaded machine.
FLAGS = SMALL_NODE_FLAGS + """
flags.orchestrator.first-token-limit = 1000
flags.orchestrator.gap-limit = 1000
flags.gateway.send-timeout = 3
"""
ENDPOINT_URL = f"https://{ENDPOINT_NAME}"
GATEWAY_UNIT = get_gateway_unit(0)


@pytest.fixture(scope="module")
def deployment():
    with run_deployment(HOST_ROLES, FLAGS) as deployment:
        deployment.create_client_host()
        yield deployment


@pytest.fixture
def client(deployment, request):
    """A new tenant's client of the endpoint."""
    return deployment.create_tenant(request.node.name[:64])


def make_host_client(deployment, name, client):
    """Returns a client of the public port of one host."""
    return EndpointClient(lambda: [deployment.hosts[name].address], ENDPOINT_PORT,
                          client.tls_context, client.api_key)


def make_connected_client(deployment, client):
    """Returns a client that sends all requests on one connection to `single`, and its port."""
    connected_client = make_host_client(deployment, "single", client)
    connection = connected_client.create_connection()
    connected_client.create_connection = lambda: connection
    return connected_client, connection.sock.getsockname()[1]


def start_program(deployment, client, *command):
    return deployment.hosts["client"].start_process(
        f"SSL_CERT_FILE={deployment.certificate_file}", f"OPENAI_API_KEY={client.api_key}",
        f"NODE_EXTRA_CA_CERTS={deployment.certificate_file}", f"OPENAI_BASE_URL={ENDPOINT_URL}/v1",
        *command)


def start_sdk(deployment, client, operation, body):
    return start_program(deployment, client, shutil.which("node"),
                         REPOSITORY_ROOT / "tests/node/sdk_client.js", operation, json.dumps(body))


def read_output(process):
    output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, output
    return output


def run_status(deployment, client):
    return json.loads(read_output(start_program(
        deployment, client, PROGRAM, "status", "--json", "--url", ENDPOINT_URL, "--admin-key-file",
        deployment.directory / "output/secrets/admin-key")))


def list_requests(client):
    return client.get_json("/v1/requests")["data"]


def wait_for_request_id(client):
    return wait_until(lambda: list_requests(client), "an accepted request")[0]["id"]


def start_drain(deployment, host):
    host.signal_unit(GATEWAY_UNIT, signal.SIGTERM)
    gateway = deployment.make_gateway_client(host)
    wait_until(lambda: gateway.request("GET", "/health").status == 503, "the drain")


@contextlib.contextmanager
def drop_incoming_packets(port, after_byte_count):
    network.add_table("client", "input",
                      [f"tcp dport {port} quota over {after_byte_count} bytes drop"])
    try:
        yield
    finally:
        network.run_nft("delete", "table", "ip", "client")


def test_client_that_vanishes_is_billed_for_the_tokens_that_it_received(deployment, client):
    connected_client, port = make_connected_client(deployment, client)

    with drop_incoming_packets(port, after_byte_count=3000):
        stream = connected_client.open_stream(LONG_BODY | {"max_tokens": 300})
        record = wait_for_record(client, stream.request_id, "failed")
        stream.connection.sock.settimeout(0.1)
        with pytest.raises(TimeoutError):
            stream.read_to_end()
        stream.close()

    assert 0 < len(stream.positions) < 10
    assert_usage(record["usage"], len(stream.positions))


def test_response_that_never_arrives_is_free(deployment, client):
    connected_client, port = make_connected_client(deployment, client)

    with drop_incoming_packets(port, after_byte_count=1):
        connection = connected_client.send_request("POST", "/v1/completions",
                                                   LONG_BODY | {"max_tokens": 1000})
        record = wait_for_record(client, wait_for_request_id(client), "failed")
        connection.close()

    assert_usage(record["usage"], 0)


def test_client_that_disconnects_is_billed_for_the_tokens_that_it_received(client):
    stream = client.open_stream(LONG_BODY).read_tokens(3)
    assert client.get_json(f"/v1/requests/{stream.request_id}")["status"] == "running"

    # Sends the FIN of a close, but keeps the received tokens readable.
    socket.socket.shutdown(stream.connection.sock, socket.SHUT_WR)
    with contextlib.suppress(OSError, http.client.IncompleteRead):
        stream.read_to_end()

    assert len(stream.positions) < LONG_BODY["max_tokens"]
    record = wait_for_record(client, stream.request_id, "failed")
    assert_usage(record["usage"], len(stream.positions))


def test_sdk_does_not_repeat_a_request_that_was_resumed_elsewhere(deployment, client):
    sdk = start_sdk(deployment, client, "createCompletion", LONG_BODY | {"max_tokens": 1000})
    other_client = make_host_client(deployment, "double", client)

    stream = other_client.resume_stream(wait_for_request_id(client)).read_to_end()

    assert stream.is_done
    assert list(map(json.loads, read_output(sdk).splitlines())) == [
        {"status": 423}, {"error": "APIError", "param": None}]
    (record,) = list_requests(client)
    assert_usage(record["usage"], 1000)


def test_request_that_a_drain_interrupts_is_one_free_request(deployment, client):
    host = deployment.hosts["single"]
    connection = make_host_client(deployment, host.name, client).send_request(
        "POST", "/v1/completions", LONG_BODY)
    wait_for_request_id(client)

    start_drain(deployment, host)
    assert host.stop_unit(GATEWAY_UNIT) == 0  # The second signal ends the drain.
    host.start_unit(GATEWAY_UNIT)

    response = Response(connection.getresponse())
    assert response.parse_json(503)["error"]["code"] == "gateway_draining"
    assert "Retry-After" in response.headers
    (record,) = list_requests(client)
    assert record["status"] == "failed"
    assert_usage(record["usage"], 0)


def test_draining_gateway_serves_a_connection_that_was_idle(deployment, client):
    host = deployment.hosts["single"]
    connected_client, _ = make_connected_client(deployment, client)

    def is_port_closed():
        with socket.socket() as probe:
            return probe.connect_ex((host.address, ENDPOINT_PORT)) != 0

    start_drain(deployment, host)
    wait_until(is_port_closed, "the gateway to leave the public port")
    response = connected_client.complete(SHORT_BODY)
    assert host.wait_for_exit(GATEWAY_UNIT) == 0
    host.start_unit(GATEWAY_UNIT)

    assert (response.status, response.headers["Connection"]) == (200, "close")


def test_killed_gateway_closes_its_connections(deployment, client):
    host = deployment.hosts["single"]
    connection = make_host_client(deployment, host.name, client).send_request(
        "POST", "/v1/completions", LONG_BODY)
    request_id = wait_for_request_id(client)

    host.kill_unit(GATEWAY_UNIT)
    host.start_unit(GATEWAY_UNIT)

    with pytest.raises((ConnectionError, ssl.SSLEOFError)):
        connection.getresponse()
    assert [record["id"] for record in list_requests(client)] == [request_id]


def test_restarting_each_gateway_fails_no_request_of_curl_or_the_sdk(deployment, client):
    def run_curl(*arguments):
        read_output(start_program(
            deployment, client, "curl", "--silent", "--show-error", "--fail-with-body",
            "--oauth2-bearer", client.api_key, "--json", json.dumps(SHORT_BODY), *arguments,
            f"{ENDPOINT_URL}/v1/completions"))
        return 1

    def run_sdk():
        output = read_output(start_sdk(deployment, client, "repeatCompletion", SHORT_BODY))
        return json.loads(output.splitlines()[-1])["result"]

    one_host = f"{ENDPOINT_NAME}:{ENDPOINT_PORT}:{deployment.hosts['double'].address}"
    # Each function returns its number of requests.
    with BackgroundLoad([run_curl, lambda: run_curl("--resolve", one_host), run_sdk]) as load:
        for host, index in deployment.list_gateways():
            load.wait_for_progress()
            assert host.stop_unit(get_gateway_unit(index)) == 0
            host.start_unit(get_gateway_unit(index))
            deployment.wait_for_gateway(host, index)

    request_count = sum(load.streams)
    expected_token_count = request_count * SHORT_BODY["max_tokens"]
    wait_until(lambda: client.get_json("/v1/usage")["completion_tokens"] >= expected_token_count,
               "the last settlement")
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["completion_tokens"]) == (request_count, expected_token_count)


def test_bench_spreads_verified_load_over_all_addresses(deployment, client, tmp_path):
    def count_requests():
        return [deployment.fetch_gateway_metric(host, index, "accepted_requests_total")
                for host, index in deployment.list_gateways()]

    (tmp_path / "cluster.json").write_text(json.dumps({
        "gateways": [ENDPOINT_URL], "model": "moe-tiny", "model_dir": MODEL_DIRECTORY,
        "admin_key": deployment.read_secret("admin-key"),
        "tenants": [{"name": "bench", "api_key": client.api_key}]}))
    (tmp_path / "trace.jsonl").write_text("".join(
        json.dumps({"arrival_s": index / 50, "tenant": 0, "prompt": [300, 301], "max_tokens": 2})
        + "\n" for index in range(60)))
    initial_counts = count_requests()

    report = json.loads(read_output(start_program(
        deployment, client, PROGRAM, "bench", "--json", "--cluster", tmp_path / "cluster.json",
        "--trace", tmp_path / "trace.jsonl")))

    assert report["violations"] == [] and report["checks"]["tokens_verified"] == 120
    assert all(count > initial for count, initial in zip(count_requests(), initial_counts))


def test_reload_renews_the_certificate_unless_it_is_invalid(deployment, client, tmp_path):
    host = deployment.hosts["single"]
    log_file = host.get_log_file(GATEWAY_UNIT)
    old_client = make_host_client(deployment, host.name, client)
    new_client = make_host_client(deployment, host.name, client)
    new_certificate_file, new_key_file = generate_certificate(tmp_path, ENDPOINT_NAME)
    new_client.tls_context = ssl.create_default_context(cafile=new_certificate_file)
    stream = old_client.open_stream(LONG_BODY | {"max_tokens": 200})

    def reload_certificate(certificate_file, key_file, expected_message):
        install_certificate(host, certificate_file, key_file)
        log_file.write_text("")
        assert host.read_unit(GATEWAY_UNIT)["ExecReload"] == "/bin/kill -HUP $MAINPID"
        host.signal_unit(GATEWAY_UNIT, signal.SIGHUP)
        wait_until(lambda: expected_message in log_file.read_text(), expected_message)

    reload_certificate(new_certificate_file, deployment.key_file, "keeping the previous")
    old_client.get_json("/v1/models")
    try:
        reload_certificate(new_certificate_file, new_key_file, "reloaded")
        new_client.get_json("/v1/models")
        assert stream.read_to_end().is_done
    finally:
        reload_certificate(deployment.certificate_file, deployment.key_file, "reloaded")


def test_status_skips_a_silent_address(deployment, client):
    for name in ("single", "double"):
        host = deployment.hosts[name]
        host.run("nft", "table ip silence { chain rules { type filter hook input priority 0; "
                 f"tcp dport {ENDPOINT_PORT} drop; }}; }}")
        try:
            assert run_status(deployment, client)["model"] == "moe-tiny"
        finally:
            host.run("nft", "delete table ip silence")


def test_status_and_json_errors_remain_during_a_ledger_outage(deployment, client):
    """Also on a gateway that starts during the outage."""
    with contextlib.ExitStack() as stack:
        for name in ("core-1", "core-2", "core-3"):
            host = deployment.hosts[name]
            host.run("nft", "table ip outage { chain rules { type filter hook input priority 0; "
                     "tcp dport 5432 reject with tcp reset; }; }")
            stack.callback(host.run, "nft", "delete table ip outage")
        deployment.hosts["single"].kill_unit(GATEWAY_UNIT)
        deployment.hosts["single"].start_unit(GATEWAY_UNIT)

        for name in ("single", "double"):
            def try_get_failure():
                with contextlib.suppress(ConnectionRefusedError):
                    response = make_host_client(deployment, name, client).request("GET", "/health")
                    return response.status == 503 and response
            error = wait_until(try_get_failure, f"{name} to fail /health").parse_json(503)["error"]
            assert (error["code"], error["retryable"]) == ("ledger_unavailable", True)

        assert client.complete(SHORT_BODY).parse_json(503)["error"]["retryable"] is True
        assert run_status(deployment, client)["model"] == "moe-tiny"
