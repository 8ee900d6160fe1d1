"""A response of any size arrives whole, within the gateway's buffer memory."""

import concurrent.futures
import json

import pytest

from harness.files import generate_certificate
from harness.load import NO_ADMISSION_LIMITS

# About 5 MB.
SCORED_BODY = {"prompt": list(range(300, 1000)), "n": 4, "max_tokens": 8, "seed": 1, "echo": True,
               "ignore_eos": True, "logprobs": 20, "prompt_logprobs": 20, "return_token_ids": True}


def send_scored_request(client, is_stream):
    """Returns the first part of each choice."""
    response = client.request("POST", "/v1/completions", SCORED_BODY | {"stream": is_stream})
    assert response.status == 200
    if not is_stream:
        return response.parse_json()["choices"]
    *events, last_event, _ = response.content.split(b"\n\n")
    assert last_event == b"data: [DONE]"
    chunks = [json.loads(event.removeprefix(b"data: ")) for event in events
              if not event.startswith(b":")]
    return [chunk["choices"][0] for chunk in chunks[:SCORED_BODY["n"]]]


@pytest.mark.parametrize("has_tls", [False, True])
def test_concurrent_responses_above_the_buffer_memory_arrive(
        start_cluster, temporary_directory, monkeypatch, has_tls):
    flags = ["--max-buffer-memory=256KiB", "--max-connections=50"]
    if has_tls:
        certificate, key = generate_certificate(temporary_directory)
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
        flags += [f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
    cluster = start_cluster(gateway_flag=flags, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.create_tenant()
    stream_flags = [False, True] * 2

    with concurrent.futures.ThreadPoolExecutor(len(stream_flags)) as pool:
        results = list(pool.map(send_scored_request, [client] * len(stream_flags), stream_flags))

    [reference] = cluster.run_reference([SCORED_BODY | {"n": 1}])
    assert results[0][0]["logprobs"] == reference["logprobs"]
    for choices in results:
        assert [choice["prompt_logprobs"] for choice in choices] == (
            [reference["prompt_logprobs"]] * SCORED_BODY["n"])


def test_large_body_of_an_array_equals_the_reference(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    body = {"max_tokens": 200, "ignore_eos": True, "seed": 1, "logprobs": 20}
    prompts = ["Hi", "Once", "Hi there", "The"]

    choices = cluster.make_client().complete(body | {"prompt": prompts}).parse_json()["choices"]

    references = cluster.run_reference([body | {"prompt": prompt} for prompt in prompts])
    assert [choice["logprobs"] for choice in choices] == [
        reference["logprobs"] for reference in references]
