"""Bad input gets a 4xx that names its cause, is not recorded, and harms no other stream."""

import json

import pytest

from harness.client import Client
from harness.expectations import assert_error, assert_stream_matches

BODY = {"prompt": "Hello", "max_tokens": 4, "seed": 1}
INVALID_FIELDS = [
    ("prompt", None), ("prompt", 5), ("prompt", []), ("prompt", [-1]), ("prompt", [8192]),
    ("prompt", ["a"] * 33), ("max_tokens", 0), ("max_tokens", "4"), ("max_tokens", 2**40),
    ("temperature", -1), ("top_p", 1.5), ("top_k", 0.5), ("seed", "x"), ("stop", [7]),
    ("logprobs", 21), ("stream", "yes"), ("stream_options", True), ("ignore_eos", 1), ("n", 0),
    ("best_of", 2), ("echo", "y"), ("frequency_penalty", 2.5), ("logit_bias", {"7": 101}),
    ("logit_bias", {"8192": 1}), ("logit_bias", {"7x": 1}), ("logit_bias", [7]),
    ("presence_penalty", -3), ("repetition_penalty", 0), ("min_p", 2), ("min_tokens", 5),
    ("stop_token_ids", [8192]), ("stop_token_ids", [7] * 65), ("tools", [{"type": "function"}]),
    ("temprature", 0.5)]
MALFORMED_BODIES = [b"", b"{", b"[]", b"prompt=Hello", b'{"prompt": "\xff"}',
                    b'{"prompt": "\\ud800"}', b'{"prompt": ' + b"[" * 100_000]


@pytest.mark.parametrize("name, value", INVALID_FIELDS, ids=lambda value: str(value)[:20])
def test_invalid_field_is_named(client, name, value):
    error = assert_error(client.complete(BODY | {name: value}), 400, name)
    assert error["type"] == "invalid_request_error"


def test_body_of_the_other_endpoint_is_refused(client):
    assert_error(client.request("POST", "/v1/chat/completions", BODY), 400, "messages")


@pytest.mark.parametrize("fields, param", [
    ({"max_tokens": 5000}, "max_tokens"), ({"prompt": [7] * 4096}, "prompt"),
    ({"prompt": "word " * 50_000}, "prompt")], ids=["output", "token_ids", "text"])
def test_context_overflow_has_the_wording_that_clients_detect(client, fields, param):
    error = assert_error(client.complete(BODY | fields), 400, param)
    assert error["code"] == "context_length_exceeded"
    assert "this model's maximum context length is 4096" in error["message"].lower()


def test_unknown_model_and_path_are_not_found(client):
    assert_error(client.complete(BODY | {"model": "gpt-4"}), 404, "model")
    assert_error(client.request("POST", "/v1/embeddings", BODY), 404)
    assert_error(client.request("GET", "/v1/completions"), 405)


@pytest.mark.parametrize("api_key", [None, "", "sk-wrong"])
def test_missing_or_wrong_key_is_unauthorized(client, api_key):
    unauthorized_client = Client(client.base_url, api_key)
    assert_error(unauthorized_client.complete(BODY), 401)
    assert_error(unauthorized_client.request("GET", "/v1/usage"), 401)


def test_admin_endpoints_need_the_admin_key(cluster, client):
    assert_error(client.request("GET", "/admin/status"), 401)
    assert_error(client.request("PUT", "/admin/tenants/intruder", {}), 401)
    assert cluster.make_admin_client().get_json("/admin/status")["nodes"]


def test_harmless_spelling_differences_are_accepted(client):
    expected = client.complete(BODY).parse_json()["choices"]
    text = json.dumps(BODY | {"model": "MOE-Tiny", "max_tokens": 4.0}, indent=2)
    response = client.request(
        "POST", "/v1/completions", text.replace("\n", "\r\n").encode("utf-8-sig"),
        {"Authorization": f"bearer {client.api_key}",
         "Content-Type": "application/x-www-form-urlencoded"})  # The default of `curl -d`.
    assert response.parse_json()["choices"] == expected


@pytest.mark.sanitizer
def test_refused_requests_are_not_recorded_and_harm_no_stream(cluster):
    client = cluster.create_tenant()
    body = BODY | {"max_tokens": 200, "ignore_eos": True}
    stream = client.open_stream(body).read_tokens(1)

    for malformed_body in MALFORMED_BODIES:
        error = assert_error(client.request("POST", "/v1/completions", malformed_body), 400)
        assert error["code"] == "invalid_json"
    for name, value in INVALID_FIELDS:
        assert client.complete(BODY | {name: value}).status == 400

    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([body]))
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["expert_calls"]) == (1, stream.usage["expert_calls"])
