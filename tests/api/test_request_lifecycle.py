"""Request status, resume, cancel, idempotency and usage."""

import time

import pytest

from harness.client import Client
from harness.expectations import assert_error, assert_stream_matches, assert_usage
from harness.program import wait_until

SAMPLING = {"max_tokens": 20, "seed": 3, "ignore_eos": True}
BODY = SAMPLING | {"prompt": "Once upon a time"}
CHAT_BODY = SAMPLING | {"messages": [{"role": "user", "content": "Hi"}]}
# Still running when the test acts on it.
LONG_BODY = BODY | {"max_tokens": 4000}
USAGE_FIELDS = ["requests", "prompt_tokens", "cached_tokens", "completion_tokens", "expert_calls"]


@pytest.fixture
def client(cluster):
    """A tenant without usage, on gateway 0."""
    return cluster.create_tenant()


@pytest.fixture
def peer(cluster, client):
    """The same tenant on gateway 1."""
    return Client(cluster.read_description()["gateways"][1], client.api_key)


def get_totals(client, query=""):
    usage = client.get_json("/v1/usage" + query)
    return {name: usage[name] for name in USAGE_FIELDS}


def sum_usage(*usages):
    return {"requests": len(usages),
            "cached_tokens": sum(usage["prompt_tokens_details"]["cached_tokens"]
                                 for usage in usages),
            **{name: sum(usage[name] for usage in usages)
               for name in ["prompt_tokens", "completion_tokens", "expert_calls"]}}


def get_record(client, request_id):
    return client.get_json(f"/v1/requests/{request_id}")


def test_completed_request_is_recorded_before_done(client, peer):
    stream = client.open_stream(BODY).read_to_end()

    record = get_record(peer, stream.request_id)
    assert (record["status"], record["seed"], record["error"]) == ("completed", 3, None)
    assert record["usage"] == stream.usage
    assert get_totals(peer) == sum_usage(stream.usage)


def test_usage_sums_requests_within_the_period(client):
    usages = [client.open_stream(BODY).read_to_end().usage,
              client.complete(CHAT_BODY).parse_json()["usage"]]
    wait_until(lambda: get_totals(client) == sum_usage(*usages), "the settlement", timeout=30)

    now = int(time.time())
    assert get_totals(client, f"?start_time={now - 900}&end_time={now + 2}") == sum_usage(*usages)
    assert get_totals(client, f"?start_time={now + 2}") == sum_usage()
    assert get_totals(client, f"?end_time={now - 900}") == sum_usage()
    assert_error(client.request("GET", "/v1/usage?start_time=yesterday"), 400, "start_time")
    assert_error(client.request("GET", "/v1/usage?start_time=2&end_time=1"), 400, "start_time")
    for path in ("/v1/usage", "/v1/requests"):
        assert_error(client.request("GET", f"{path}?starttime=1"), 400, "starttime")


def test_cached_prefix_lowers_the_bill_and_changes_no_token(cluster, client):
    body = BODY | {"prompt": list(range(300, 800))}
    with cluster.expect_cache_hits(448):  # Its whole pages.
        streams = [client.open_stream(body).read_to_end() for _ in range(2)]
    streams.append(cluster.create_tenant().open_stream(body).read_to_end())

    (reference,) = cluster.run_reference([body])
    for stream in streams:
        assert_stream_matches(stream, reference)
    cached = [stream.usage["prompt_tokens_details"]["cached_tokens"] for stream in streams]
    assert cached[0] == cached[2] == 0 and 0 < cached[1] < 500


@pytest.mark.sanitizer
@pytest.mark.parametrize("body", [
    BODY, BODY | {"logprobs": 2, "stop": [" a z"]}, CHAT_BODY | {"logprobs": True}],
    ids=["plain", "logprobs", "chat"])
def test_rereading_gives_identical_events_and_is_free(client, peer, body):
    original = client.open_stream(body).read_to_end()
    request_id = original.request_id

    assert peer.resume_stream(request_id).read_to_end().events == original.events
    role_events = []
    if "messages" in body:  # A resume repeats the role chunk, without the prompt.
        role_events.append(original.events.pop(0))
        del role_events[0]["prompt_token_ids"]
    for position in [0, 7, 19]:
        resumed = peer.resume_stream(request_id, position).read_to_end()
        assert resumed.is_done and resumed.events == role_events + original.events[position + 1:]
    resumed = peer.resume_stream(request_id, headers={"Last-Event-ID": "11"}).read_to_end()
    assert resumed.events == role_events + original.events[12:]
    assert get_totals(client) == sum_usage(original.usage)


def test_non_streaming_request_can_be_reread_as_a_stream(client, peer):
    result = client.complete(CHAT_BODY).parse_json()
    stream = peer.resume_stream(result["id"]).read_to_end()
    assert stream.is_done and stream.text == result["choices"][0]["message"]["content"]


@pytest.mark.parametrize("position", ["20", "5000", "-2", "1.5", "x"])
def test_invalid_resume_position_is_refused(client, position):
    request_id = client.open_stream(BODY).read_to_end().request_id
    response = client.request("GET", f"/v1/requests/{request_id}/stream?starting_after={position}")
    assert_error(response, 400, "starting_after")


@pytest.mark.sanitizer
def test_resume_after_disconnect_bills_each_token_once(cluster, client, peer):
    body = BODY | {"max_tokens": 300}
    stream = client.open_stream(body).read_tokens(5)
    stream.close()

    resumed = peer.resume_stream(stream.request_id, 4).read_to_end()

    resumed.events[:0] = stream.events
    assert_stream_matches(resumed, *cluster.run_reference([body]))
    assert get_totals(client) == sum_usage(resumed.usage)


def test_disconnect_fails_the_request_as_retryable(client):
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    assert get_record(client, stream.request_id)["status"] == "running"
    stream.close()

    wait_until(lambda: get_record(client, stream.request_id)["status"] != "running", "the outcome")
    record = get_record(client, stream.request_id)
    assert record["status"] == "failed" and record["error"]["retryable"] is True
    assert 5 <= record["usage"]["completion_tokens"] < 4000


@pytest.mark.sanitizer
@pytest.mark.parametrize("canceller", ["client", "peer"])
def test_cancel_ends_the_stream_with_its_usage(request, client, canceller):
    canceller = request.getfixturevalue(canceller)
    stream = client.open_stream(LONG_BODY).read_tokens(5)
    path = f"/v1/requests/{stream.request_id}"

    canceller.post_json(path + "/cancel")
    stream.read_to_end()

    assert stream.is_done and stream.finish_reason == "cancelled"
    assert stream.positions == list(range(len(stream.positions)))
    assert_usage(stream.usage, len(stream.positions))
    assert get_totals(client) == sum_usage(stream.usage)
    assert client.get_json(path)["status"] == "cancelled"
    assert canceller.post_json(path + "/cancel")["status"] == "cancelled"
    assert assert_error(client.request("GET", path + "/stream"), 409)["code"] == "request_cancelled"


def test_cancel_leaves_a_completed_request_unchanged(client):
    request_id = client.open_stream(BODY).read_to_end().request_id
    record = get_record(client, request_id)
    assert client.post_json(f"/v1/requests/{request_id}/cancel") == record
    assert get_record(client, request_id) == record


def test_other_tenants_and_unknown_ids_are_not_found(cluster, client):
    request_id = client.open_stream(BODY).read_to_end().request_id
    for sender, target in [(cluster.create_tenant(), request_id), (client, "unknown"),
                           (client, "%00%ff'")]:
        for method, suffix in [("GET", ""), ("GET", "/stream"), ("POST", "/cancel")]:
            assert_error(sender.request(method, f"/v1/requests/{target}{suffix}"), 404)


@pytest.mark.sanitizer
def test_idempotency_key_makes_a_repeat_the_same_request(cluster, client, peer):
    body, headers = BODY | {"seed": None}, {"Idempotency-Key": "order-17"}
    first = client.open_stream(body, headers).read_to_end()
    repeat = peer.open_stream(body, headers).read_to_end()

    assert repeat.events == first.events
    assert repeat.headers["x-seed"] == first.headers["x-seed"]
    assert get_totals(client) == sum_usage(first.usage)
    assert_error(client.complete(body | {"prompt": "Other"}, headers), 409)
    other_stream = cluster.create_tenant().open_stream(body, headers).read_to_end()
    assert other_stream.request_id != first.request_id


def test_idempotency_key_covers_a_non_streaming_array_of_prompts(client, peer):
    body, headers = BODY | {"prompt": ["a", "b"], "seed": None}, {"Idempotency-Key": "batch"}
    result = client.complete(body, headers).parse_json()

    assert peer.complete(body, headers).parse_json() == result
    wait_until(lambda: get_totals(client)["expert_calls"] == result["usage"]["expert_calls"],
               "the settlement", timeout=30)
