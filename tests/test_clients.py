"""The official OpenAI Node SDK and the example client, also across process failures."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import pytest

from harness.program import REPOSITORY_ROOT, TIMEOUT_SECONDS, wait_until

SAMPLING = {"model": "moe-tiny", "max_tokens": 20, "seed": 11, "ignore_eos": True}
BODY = SAMPLING | {"prompt": "Once upon a time"}
CHAT_BODY = SAMPLING | {"messages": [{"role": "user", "content": [{"type": "text", "text": "Hi"}]}]}


@contextlib.contextmanager
def start_sdk(client, operation, body=None):
    """Yields an iterator over the records that node/sdk_client.js prints."""
    environment = {"OPENAI_BASE_URL": client.base_url + "/v1", "OPENAI_API_KEY": client.api_key}
    with subprocess.Popen(
            ["node", REPOSITORY_ROOT / "tests/node/sdk_client.js", operation, json.dumps(body)],
            env=os.environ | environment, stdout=subprocess.PIPE) as process:
        try:
            yield map(json.loads, process.stdout)
        finally:
            process.kill()


def call_sdk(client, operation, body=None):
    with start_sdk(client, operation, body) as records:
        return list(records)[-1]


def test_sdk_results_match_reference(cluster, client):
    reference, chat_reference = cluster.run_reference([BODY, CHAT_BODY])

    assert call_sdk(client, "listModels")["result"][0]["id"] == "moe-tiny"
    result = call_sdk(client, "createCompletion", BODY)["result"]
    assert result["choices"][0]["text"] == reference["text"]
    for operation in ["createChatCompletion", "streamChatCompletion"]:
        (choice,) = call_sdk(client, operation, CHAT_BODY)["result"]["choices"]
        assert choice["message"]["content"] == chat_reference["text"]
        assert choice["finish_reason"] == "length"


def test_sdk_raises_typed_error(client):
    assert call_sdk(client, "createCompletion", BODY | {"n": 2}) == {
        "error": "BadRequestError", "param": "n"}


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
    command = [sys.executable, REPOSITORY_ROOT / "examples/resume_stream.py", BODY["prompt"],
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
