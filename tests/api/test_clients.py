"""The official OpenAI Node SDK and the example client, also across process failures."""

import contextlib
import http.server
import os
import runpy
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.parse

import pytest

from harness.client import Client
from harness.files import generate_certificate
from harness.load import LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes
from harness.program import TIMEOUT_SECONDS, wait_until
from harness.sdk import EXAMPLE_PATH, call_sdk, start_sdk

SAMPLING = {"model": "moe-tiny", "max_tokens": 20, "seed": 11, "ignore_eos": True}
BODY = SAMPLING | {"prompt": "Once upon a time"}
CHAT_BODY = SAMPLING | {"messages": [{"role": "user", "content": [{"type": "text", "text": "Hi"}]}]}


def test_sdk_results_match_reference(cluster, client):
    reference, chat_reference = cluster.run_reference([BODY, CHAT_BODY])

    assert call_sdk(client, "listModels")["result"][0]["id"] == "moe-tiny"
    result = call_sdk(client, "createCompletion", BODY)["result"]
    assert result["choices"][0]["text"] == reference["text"]
    for operation in ["createChatCompletion", "streamChatCompletion"]:
        (choice,) = call_sdk(client, operation, CHAT_BODY)["result"]["choices"]
        assert choice["message"]["content"] == chat_reference["text"]
        assert choice["finish_reason"] == "length"


def test_sdk_reads_several_choices_and_an_echo(cluster, client):
    chat_body = CHAT_BODY | {"n": 3}
    echo_body = BODY | {"echo": True, "logprobs": 1, "max_tokens": 0}
    references, echo_reference = cluster.run_reference([chat_body, echo_body])

    for operation in ["createChatCompletion", "streamChatCompletion"]:
        choices = call_sdk(client, operation, chat_body)["result"]["choices"]
        assert [choice["message"]["content"] for choice in choices] == [
            reference["text"] for reference in references]
    choice, = call_sdk(client, "createCompletion", echo_body)["result"]["choices"]
    assert (choice["text"], choice["logprobs"]) == (BODY["prompt"], echo_reference["logprobs"])


def test_sdks_read_the_responses_api(cluster, client):
    body = {"model": "moe-tiny", "input": "Hi", "max_output_tokens": 9, "temperature": 0}
    (reference,) = cluster.run_reference([body])

    for operation in ["createResponse", "streamResponse"]:
        result = call_sdk(client, operation, body)["result"]
        assert result["output"][0]["content"][0]["text"] == reference["text"]
        assert result["usage"]["expert_calls"] == reference["expert_calls"]
    options = {"model": "moe-tiny", "prompt": "Hi", "maxOutputTokens": 9, "temperature": 0}
    for operation in ["generateVercelText", "streamVercelText"]:
        assert call_sdk(client, operation, options)["result"] == {
            "text": reference["text"], "finish_reason": "length", "output_tokens": 9}


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("provider_options", [{}, {"openai": {"store": False}}])
def test_vercel_chat_sends_back_its_result_messages(cluster, client, stream, provider_options):
    questions = ["Hi", "More", "Why?"]

    answers = call_sdk(client, "runVercelChat", {
        "model": "moe-tiny", "maxOutputTokens": 9, "temperature": 0, "questions": questions,
        "stream": stream, "providerOptions": provider_options})["result"]

    messages = []
    for question, answer in zip(questions, answers, strict=True):
        messages.append({"role": "user", "content": question})
        (reference,) = cluster.run_reference(
            [{"messages": messages, "max_tokens": 9, "temperature": 0}])
        prompt_token_count = client.post_json("/tokenize", {"messages": messages})["count"]
        assert answer == {"text": reference["text"], "warnings": [],
                          "input_tokens": prompt_token_count}
        messages.append({"role": "assistant", "content": answer["text"]})


def test_sdk_accumulates_each_logprob_once_also_in_a_resume(cluster, client):
    body = CHAT_BODY | {"logprobs": True, "top_logprobs": 2}
    expected = cluster.run_reference([body])[0]["logprobs"]["content"]

    result = call_sdk(client, "streamChatCompletion", body)["result"]

    assert result["choices"][0]["logprobs"]["content"] == expected
    for position in [0, 7, 19]:
        (choice,) = call_sdk(client, "resumeChatCompletion",
                             {"id": result["id"], "starting_after": position})["result"]["choices"]
        assert choice["message"]["role"] == "assistant"
        assert (choice["logprobs"] or {"content": []})["content"] == expected[position + 1:]


def start_slow_cluster(start_cluster):
    """A token takes 3.6 s. Frozen hosts would get a request refused if Node starts slowly."""
    return start_cluster(expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.15"],
                         orchestrator_flag=NO_ADMISSION_LIMITS)


def test_sdk_ignores_keep_alive_comments(start_cluster):
    cluster = start_slow_cluster(start_cluster)
    body = CHAT_BODY | {"max_tokens": 2}

    with start_sdk(cluster.make_client(), "streamChatCompletion", body) as records:
        assert next(records) == {"status": 200}
        assert next(records) == {"keep_alive": True}
        *_, result = records

    assert (result["result"]["choices"][0]["message"]["content"]
            == cluster.run_reference([body])[0]["text"] != "")


def test_sdk_read_timeout_detects_a_silent_gateway(start_cluster):
    cluster = start_slow_cluster(start_cluster)

    with start_sdk(cluster.make_client(), "streamCompletion", BODY,
                   read_timeout_seconds=3) as records:
        assert next(records) == {"status": 200}
        with freeze_processes(cluster.get_pids("gateway")):
            start_time = time.monotonic()
            assert list(records)[-1] == {"error": "UND_ERR_BODY_TIMEOUT"}
            assert time.monotonic() - start_time < 60  # The default timeout is 300 s.


def test_sdk_raises_typed_error(client):
    assert call_sdk(client, "createCompletion", BODY | {"best_of": 2}) == {
        "error": "BadRequestError", "param": "best_of"}


def test_sdk_retries_after_429(cluster):
    client = cluster.create_tenant(max_streams=1)
    blocking_stream = client.open_stream(BODY | {"max_tokens": 4000})

    with start_sdk(client, "createCompletion", BODY) as records:
        assert next(records) == {"status": 429}
        blocking_stream.close()
        *_, response, result = records

    assert response == {"status": 200}
    assert result["result"]["choices"][0]["text"] == cluster.run_reference([BODY])[0]["text"]


@pytest.mark.sanitizer
def test_sdk_stream_continues_when_its_orchestrator_is_killed(start_cluster):
    cluster = start_cluster()
    body = BODY | {"max_tokens": 1000}
    (orchestrator_pid,) = cluster.get_pids("orchestrator")

    with start_sdk(cluster.make_client(), "streamCompletion", body) as records:
        assert next(records) == {"status": 200}
        records = (record for record in records if record != {"keep_alive": True})
        chunks = [next(records)["chunk"]]
        os.kill(orchestrator_pid, signal.SIGKILL)  # `up` starts a replacement.
        chunks += [record["chunk"] for record in records if record != {"result": None}]

    wait_until(lambda: cluster.get_pids("orchestrator") != [orchestrator_pid], "the new pid")
    assert [chunk.get("position") for chunk in chunks] == [*range(1000), None]
    text = "".join(chunk["choices"][0]["text"] for chunk in chunks)
    assert text == cluster.run_reference([body])[0]["text"]


def test_example_client_resumes_when_its_gateway_is_killed(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True)
    client = cluster.make_client(gateway=1)
    command = [sys.executable, EXAMPLE_PATH, BODY["prompt"],
               "--api-key", client.api_key, "--seed=11", "--max-tokens=2000",
               *(f"--gateway={url}" for url in cluster.read_description()["gateways"])]

    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          bufsize=0) as process:
        first_byte = process.stdout.read(1)
        os.kill(cluster.get_pids("gateway")[0], signal.SIGKILL)
        output, errors = process.communicate(timeout=TIMEOUT_SECONDS)

    assert process.returncode == 0 and b"retrying" in errors, errors
    (reference,) = cluster.run_reference([BODY | {"max_tokens": 2000}])
    assert (first_byte + output).decode() == reference["text"] + "\n"
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["expert_calls"]) == (1, reference["expert_calls"])


@contextlib.contextmanager
def serve_refusals(status, content):
    """Yields the URL of a server that refuses every POST, as a proxy can."""
    class RefusalHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(content)

    with http.server.HTTPServer(("127.0.0.1", 0), RefusalHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("status, content, expected_error", [
    (429, b"<h1>Too Many Requests</h1>", None), (429, b'{"error": "rate limit"}', None),
    (429, b'{"message": "rate limit"}', None), (408, b"", None), (503, b"<h1>Down</h1>", None),
    (403, b"<h1>Forbidden</h1>", "HTTP status 403"),
    (429, b'{"error": {"message": "monthly cap", "retryable": false}}', "monthly cap")])
def test_example_client_retries_only_temporary_refusals(cluster, client, status, content,
                                                        expected_error):
    with serve_refusals(status, content) as url:
        result = subprocess.run(
            [sys.executable, EXAMPLE_PATH, BODY["prompt"], "--api-key", client.api_key, "--seed=11",
             "--max-tokens=20", f"--gateway={url}", f"--gateway={client.base_url}"],
            capture_output=True, timeout=TIMEOUT_SECONDS)

    if expected_error:
        assert (result.returncode, result.stderr.decode()) == (1, f"error: {expected_error}\n")
    else:
        assert result.stdout.decode() == cluster.run_reference([BODY])[0]["text"] + "\n"


def test_example_client_skips_a_gateway_that_does_not_resolve(cluster, client, monkeypatch, capsys):
    resolve_host = socket.getaddrinfo

    def resolve_loopback(host, *arguments, **options):
        if host != "127.0.0.1":
            raise socket.gaierror("unknown host")
        return resolve_host(host, *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_loopback)
    monkeypatch.setattr(sys, "argv", [
        "example", BODY["prompt"], "--api-key", client.api_key, "--seed=11", "--max-tokens=20",
        "--gateway=http://gateway.invalid", f"--gateway={client.base_url}"])

    runpy.run_path(EXAMPLE_PATH)["main"]()

    assert capsys.readouterr().out == cluster.run_reference([BODY])[0]["text"] + "\n"


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_example_client_leaves_a_silent_gateway_for_another_address(
        start_cluster, temporary_directory, monkeypatch, capsys, scheme):
    certificate, key = generate_certificate(temporary_directory, "localhost")
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    tls_flags = [f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
    cluster = start_cluster(gateways=2, gateway_flag=tls_flags if scheme == "https" else [])
    ports = [urllib.parse.urlsplit(url).port for url in cluster.read_description()["gateways"]]
    client = Client(f"{scheme}://localhost:{ports[1]}", cluster.make_client().api_key)
    example = runpy.run_path(EXAMPLE_PATH)
    addresses = [socket.getaddrinfo("127.0.0.1", port)[0] for port in ports]
    with monkeypatch.context() as patch:
        patch.setattr(socket, "getaddrinfo", lambda host, *_, **__: {"localhost": addresses}[host])
        gateways = example["resolve_gateways"](f"{scheme}://localhost")

    texts = example["stream_text"](gateways, client.api_key, LONG_BODY)
    text = next(texts)
    with freeze_processes(cluster.get_pids("gateway")[:1]):
        text += "".join(texts)

    assert "timed out; retrying" in capsys.readouterr().err
    (reference,) = cluster.run_reference([LONG_BODY])
    assert text == reference["text"]
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["expert_calls"]) == (1, reference["expert_calls"])
