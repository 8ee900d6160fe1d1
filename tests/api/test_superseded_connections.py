"""A request has one owner, and a connection that has lost it never takes it back."""

import concurrent.futures
import contextlib
import json
import time

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes, open_unread_body,
                          wait_for_record)
from harness.program import wait_until

KEY_HEADER = {"Idempotency-Key": "key"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateways=2, no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS)


def wait_for_request_id(client):
    return wait_until(lambda: client.get_json("/v1/requests")["data"], "the accept")[0]["id"]


def test_keyed_body_leaves_a_stalled_resume(cluster):
    client = cluster.make_client()
    body = LONG_BODY | {"max_tokens": 1500}
    with freeze_processes(cluster.get_pids("expert-host")):
        post = client.send_request("POST", "/v1/completions", body, KEY_HEADER)
        resume = client.resume_stream(wait_for_request_id(client))
    # The resume is not read for as long as its output takes, and for 3 s more.
    assert cluster.create_tenant().complete(body).status == 200
    time.sleep(3)

    assert resume.read_to_end().is_done

    with contextlib.closing(post):
        assert json.load(post.getresponse())["choices"][0]["text"] == resume.text


@mark_known_issue("a connection that has lost its request never takes it back")
def test_keyed_stream_continues_after_its_repeat_closes(cluster):
    client = cluster.make_client()
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(LONG_BODY, KEY_HEADER)
        client.open_stream(LONG_BODY, KEY_HEADER).close()
        wait_for_record(client, stream.request_id, "failed")

    stream.read_to_end()

    with check_known_issue():
        assert stream.is_done


def test_superseded_body_that_is_read_to_its_end_completes_its_request(cluster):
    client, peer = cluster.make_client(), cluster.make_client(gateway=1)
    with open_unread_body(client) as connection:
        request_id = wait_for_request_id(client)
        with freeze_processes(cluster.get_pids("gateway")[:1] + cluster.get_pids("expert-host")):
            peer.resume_stream(request_id).close()
            wait_for_record(peer, request_id, "failed")
            usage = json.load(connection.getresponse())["usage"]

        assert wait_for_record(peer, request_id, "completed")["usage"] == usage


@pytest.mark.parametrize("fields", [{}, {"logprobs": 2}, {"prompt": ["a", "b", "c"]}], ids=str)
def test_concurrent_repeats_without_stream_all_get_the_response(cluster, fields):
    body = LONG_BODY | {"max_tokens": 200} | fields
    clients = [cluster.make_client(gateway=index % 2) for index in range(6)]

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        results = list(executor.map(
            lambda client: client.complete(body, KEY_HEADER).parse_json(), clients))

    assert results == [results[0]] * len(clients)
    expected_calls = results[0]["usage"]["expert_calls"]
    wait_until(lambda: clients[0].get_json("/v1/usage")["expert_calls"] == expected_calls,
               "the settlement", timeout=10)
