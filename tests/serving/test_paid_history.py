"""A conversation pays once for each position, whatever the orchestrators still have."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.choices import join_choices
from harness.expectations import assert_usage, count_expert_calls
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.load import (NO_ADMISSION_LIMITS, freeze_processes, kill_processes, wait_for_record,
                          wait_for_status)
from harness.program import wait_until
from harness.replication import open_session

BODY = {"max_tokens": 40, "ignore_eos": True, "seed": 1, "return_token_ids": True}
PROMPT = list(range(300, 500))
MESSAGE = list(range(900, 916))
NO_CACHE_FLAGS = [*NO_ADMISSION_LIMITS, "--prefix-cache-fraction=0"]
# A token takes at least 24 ms, so a fault precedes the end of the output.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


def get_cached_count(response):
    usage = response.parse_json()["usage"]
    assert_usage(usage, 1)
    return usage["prompt_tokens_details"]["cached_tokens"]


def send_turn(client, prompt):
    return client.complete({"prompt": prompt, "max_tokens": 1})


def generate_reply(client, body):
    return client.complete(BODY | body).parse_json()["choices"][0]["token_ids"]


def wait_for_accept(client):
    [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the accept")
    return record["id"]


@pytest.mark.sanitizer
def test_bills_need_no_prefix_cache(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_CACHE_FLAGS)
    reply = generate_reply(cluster.make_client(), {"prompt": PROMPT})
    client = cluster.make_client(gateway=1)

    def count_cached_tokens(prompt):
        return get_cached_count(send_turn(client, prompt))

    assert count_cached_tokens(PROMPT + reply + MESSAGE) == 239
    assert count_cached_tokens(PROMPT + reply[:17] + [reply[17] ^ 1] + MESSAGE) == 217
    assert count_cached_tokens(PROMPT[:-1] + MESSAGE) == 199  # Merged with the reply.
    assert count_cached_tokens(PROMPT) == 199
    assert count_cached_tokens(PROMPT[:128] + MESSAGE) == 128
    assert get_cached_count(send_turn(cluster.create_tenant(), PROMPT + reply + MESSAGE)) == 0

    for index, is_streamed in enumerate([False, True]):
        body = BODY | {"prompt": [index + 10] * 100, "n": 3}
        body["stop_token_ids"] = [cluster.run_reference([body | {"n": 1}])[0]["token_ids"][9]]
        choices = (join_choices(client.open_stream(body).read_to_end().events) if is_streamed
                   else client.complete(body).parse_json()["choices"])
        assert len(choices[0]["token_ids"]) < len(choices[2]["token_ids"])
        for choice in choices:
            history = body["prompt"] + choice["token_ids"]
            assert count_cached_tokens(history + MESSAGE) == len(history) - 1

    for token, fields, expected_count in [(20, {"logprobs": 1}, 99), (21, {}, 0)]:
        client.complete({"prompt": [token] * 100, "max_tokens": 0, "echo": True} | fields)
        assert count_cached_tokens([token] * 100 + MESSAGE) == expected_count


def test_free_replays_use_the_quota(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_CACHE_FLAGS)
    client = cluster.create_tenant(expert_calls_per_second=count_expert_calls(len(PROMPT), 0, 1))
    wait_for_record(client, send_turn(client, PROMPT).parse_json()["id"], "completed")
    body = {"prompt": PROMPT, "max_tokens": 1}
    assert get_cached_count(wait_for_status(client, body, 200)) == 199

    # Their bills alone would need over 190 requests per second to reach it.
    wait_for_status(client, body, 429)


def test_next_turn_of_an_open_stream_pays_for_none_of_it(start_cluster):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_CACHE_FLAGS)

    for token_count in (1, 10):
        prompt = [token_count] * 100
        stream = cluster.make_client().open_stream(BODY | {"prompt": prompt, "max_tokens": 3000})
        history = prompt + stream.read_tokens(token_count).token_ids

        response = send_turn(cluster.make_client(gateway=1), history + MESSAGE)

        assert len(history) - 1 <= get_cached_count(response) <= len(history)
        stream.close()


def test_next_turn_of_an_open_stream_pays_for_none_of_it_after_a_shorter_answer(start_cluster):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_CACHE_FLAGS)
    short_reply = generate_reply(cluster.make_client(), {"prompt": PROMPT, "max_tokens": 2})
    stream = cluster.make_client().open_stream(BODY | {"prompt": PROMPT, "max_tokens": 3000})
    history = PROMPT + stream.read_tokens(10).token_ids
    assert history[len(PROMPT):][:2] == short_reply

    response = send_turn(cluster.make_client(gateway=1), history + MESSAGE)

    assert len(history) - 1 <= get_cached_count(response) <= len(history)
    stream.close()


def test_answer_is_paid_once_after_an_earlier_prompt_had_its_first_token(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_CACHE_FLAGS)
    client = cluster.make_client()
    reply = cluster.run_reference([BODY | {"prompt": PROMPT}])[0]["token_ids"]
    send_turn(client, PROMPT[:128] + MESSAGE).parse_json()
    assert get_cached_count(send_turn(client, PROMPT + reply[:1])) == 128
    assert generate_reply(client, {"prompt": PROMPT}) == reply

    assert get_cached_count(send_turn(client, PROMPT + reply + MESSAGE)) == 239


def test_burst_of_unbilled_requests_pays_for_no_paid_system_prompt(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_CACHE_FLAGS, expert_host_flag=SLOW_CALL_FLAGS)
    ledger = get_ledger(cluster)
    client = cluster.create_tenant(max_streams=None, expert_calls_per_second=None)
    send_turn(client, PROMPT[:64] + [1023] * 10).parse_json()  # It sorts after all others.
    connections = []

    for _ in range(4):  # The last ones have 300 neighbors without a bill.
        connections += [client.send_request("POST", "/v1/completions", BODY | {
            "prompt": PROMPT[:64] + [300 + len(connections) + index] * 10, "max_tokens": 3000})
            for index in range(100)]
        wait_until(lambda: ledger.run_sql("SELECT count(*) - 1 FROM requests")
                   == [str(len(connections))], "the accepts")

    assert ledger.run_sql("SELECT count(*) FROM requests WHERE cached_tokens < 64") == ["1"]
    for connection in connections:
        connection.close()


def test_next_turn_is_refused_until_a_paused_gateway_commits_its_bill(start_cluster):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client(gateway=1)
    [reference] = cluster.run_reference([BODY | {"prompt": PROMPT, "max_tokens": 500}])
    stream = cluster.make_client().open_stream(BODY | {"prompt": PROMPT, "max_tokens": 3000})
    history = PROMPT + stream.read_tokens(10).token_ids

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        response = send_turn(client, PROMPT + reference["token_ids"] + MESSAGE)

    assert response.parse_json(503)["error"]["retryable"]
    assert get_cached_count(send_turn(client, history + MESSAGE)) >= len(history) - 1


@pytest.mark.parametrize("is_array", [False, True])
def test_refused_next_turn_uses_no_quota(start_cluster, is_array):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    # The burst covers the first turn. The next turn's prompt is over 10 s of the rate.
    first_client = cluster.create_tenant(expert_calls_per_second=25000)
    client = cluster.make_client(gateway=1)
    client.api_key = first_client.api_key
    wait_for_status(client, {"prompt": [1], "max_tokens": 1}, 200)
    body = BODY | {"prompt": PROMPT, "max_tokens": 200}
    [reference] = cluster.run_reference([body])
    stream = first_client.open_stream(body).read_tokens(1)

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        history, message = PROMPT + reference["token_ids"], [7] * 3500
        refusal = send_turn(client, [history + MESSAGE, message] if is_array else history + message)
        response = send_turn(client, [1])

    stream.close()
    assert refusal.parse_json(503)["error"]["code"] == "ledger_unavailable"
    assert response.status == 200


@mark_known_issue("the prefill has started, and a refund would make that work free at any rate")
def test_request_that_its_accept_refuses_uses_no_quota(start_cluster):
    cluster = start_cluster(gateway_flag="--max-tenant-payload-size=3000",
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.create_tenant(expert_calls_per_second=5000)
    storage_error = wait_for_status(client, {"prompt": [1], "max_tokens": 1}, 429).parse_json(429)
    assert "expert_calls_per_second" not in storage_error["error"]["message"]
    assert send_turn(client, [7] * 4000).parse_json(429) == storage_error  # 70 s of the rate.

    error = send_turn(client, [1]).parse_json(429)

    with check_known_issue():
        assert error == storage_error


def test_history_is_paid_once_after_a_restore_that_renumbers_its_tenant(start_cluster, dump_file):
    source = start_cluster(orchestrator_flag=NO_CACHE_FLAGS)
    target = start_cluster(orchestrator_flag=NO_CACHE_FLAGS)
    client = source.make_client()
    history = PROMPT + generate_reply(client, {"prompt": PROMPT})
    wait_for_record(client, wait_for_accept(client), "completed")

    get_ledger(source).run_command("backup", dump_file)
    get_ledger(target).run_command("restore", dump_file, "--unverified-keys=keep")

    body = {"prompt": history + MESSAGE, "max_tokens": 1}
    assert get_cached_count(wait_for_status(target.make_client(), body, 200)) == 239


@pytest.mark.parametrize("is_gateway_killed", [False, True])
def test_body_that_is_delivered_in_a_ledger_outage_is_paid_once(start_cluster, is_gateway_killed):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client(gateway=1)

    with ThreadPoolExecutor() as executor:
        reply = executor.submit(generate_reply, cluster.make_client(),
                                {"prompt": PROMPT, "max_tokens": 80})
        request_id = wait_for_accept(client)
        with cluster.freeze_postgres():
            body = {"prompt": PROMPT + reply.result() + MESSAGE, "max_tokens": 1}
            response = executor.submit(wait_for_status, client, body, 200)
            time.sleep(2.5)  # Longer than any wait for the prefix cache.
            if is_gateway_killed:
                kill_processes(cluster.get_pids("gateway")[:1])

    assert get_cached_count(response.result()) == 279
    assert wait_for_record(client, request_id, "completed")["usage"]["completion_tokens"] == 80


def open_slow_stream(start_cluster):
    """Returns a cluster without a prefix cache, and a long stream of its gateway 0."""
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_CACHE_FLAGS)
    return cluster, cluster.make_client().open_stream(BODY | {"prompt": PROMPT, "max_tokens": 3000})


def test_locked_request_delays_only_its_own_next_turn(start_cluster):
    cluster, stream = open_slow_stream(start_cluster)
    client = cluster.make_client(gateway=1)
    ledger, other_prompt = get_ledger(cluster), [7] * 100
    connection = cluster.make_client().send_request(
        "POST", "/v1/completions", BODY | {"prompt": other_prompt, "max_tokens": 3000})
    wait_until(lambda: ledger.run_sql("SELECT count(*) FROM requests") == ["2"], "the accepts")

    with open_session(ledger.url) as session:
        [recorded_count] = session.run_sql(
            "BEGIN; SELECT length(tokens || recent_tokens) / 4 FROM streams "
            f"WHERE id = '{stream.request_id}' FOR UPDATE")
        history = PROMPT + stream.read_tokens(int(recorded_count) + 2).token_ids
        statuses = [send_turn(client, prompt + MESSAGE).status
                    for prompt in (history, other_prompt)]

    assert statuses == [503, 200]
    response = wait_for_status(client, {"prompt": history + MESSAGE, "max_tokens": 1}, 200)
    assert get_cached_count(response) >= len(history) - 1
    stream.close()
    connection.close()


@mark_known_issue("a spool has only the hash of all delivered tokens")
def test_part_of_an_output_that_only_a_spool_has_reported_is_paid_once(start_cluster):
    cluster, stream = open_slow_stream(start_cluster)
    client = cluster.make_client(gateway=1)
    with cluster.freeze_postgres():
        stream.read_tokens(150)
        kill_processes(cluster.get_pids("gateway")[:1])

    body = {"prompt": PROMPT + stream.token_ids[:100] + MESSAGE, "max_tokens": 1}
    cached_count = get_cached_count(wait_for_status(client, body, 200))

    stream.close()
    with check_known_issue():
        assert cached_count == 300


@mark_known_issue("the ledger cannot know what a silent gateway has delivered")
def test_tokens_that_are_reported_after_the_lease_are_paid_once(start_cluster):
    cluster, stream = open_slow_stream(start_cluster)
    client = cluster.make_client(gateway=1)
    with contextlib.ExitStack() as pause:
        with cluster.freeze_postgres():
            stream.read_tokens(100)
            pause.enter_context(freeze_processes(cluster.get_pids("gateway")[:1]))
        body = {"prompt": PROMPT + stream.token_ids + MESSAGE, "max_tokens": 1}
        cached_count = get_cached_count(wait_for_status(client, body, 200))

    stream.close()
    with check_known_issue():
        assert cached_count >= 299


@mark_known_issue("a lookup compares at most 256 requests")
def test_oldest_of_many_answers_to_one_prompt_is_paid_once(start_cluster):
    client = start_cluster(orchestrator_flag=NO_CACHE_FLAGS).create_tenant(
        expert_calls_per_second=None)
    reply = generate_reply(client, {"prompt": PROMPT[:64]})
    for _ in range(256 // 16):
        client.complete({"prompt": [PROMPT[:64]] * 16, "max_tokens": 1}).parse_json()

    cached_count = get_cached_count(send_turn(client, PROMPT[:64] + reply + MESSAGE))

    with check_known_issue():
        assert cached_count == 64 + 39


@mark_known_issue("a repeat of a prompt waits only 0.3 s for the bill of the first request")
def test_prompt_that_is_repeated_before_its_commit_is_paid_once(start_cluster):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_CACHE_FLAGS)
    client = cluster.make_client(gateway=1)
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as pause:
        reply = executor.submit(generate_reply, cluster.make_client(),
                                {"prompt": PROMPT, "max_tokens": 160})
        wait_for_accept(client)
        with cluster.freeze_postgres():
            reply.result()
            pause.enter_context(freeze_processes(cluster.get_pids("gateway")[:1]))
        body = {"prompt": PROMPT, "max_tokens": 1}
        cached_count = get_cached_count(wait_for_status(client, body, 200))

    with check_known_issue():
        assert cached_count == 199


def test_answer_with_many_branches_is_paid_once(start_cluster):
    client = start_cluster(orchestrator_flag=NO_CACHE_FLAGS).create_tenant(
        expert_calls_per_second=None)
    reply = generate_reply(client, {"prompt": PROMPT})
    for index in range(10, 20):
        send_turn(client, PROMPT + reply[:index] + [reply[index] ^ 1]).parse_json()

    assert get_cached_count(send_turn(client, PROMPT + reply + MESSAGE)) == 239
