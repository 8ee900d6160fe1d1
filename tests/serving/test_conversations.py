"""A later turn reuses the positions that earlier turns were billed for, and no others."""

import itertools
import operator
import re
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.expectations import assert_stream_matches, assert_usage
from harness.load import (NO_ADMISSION_LIMITS, freeze_processes, kill_processes, wait_for_health,
                          wait_for_record, wait_for_status)
from harness.program import wait_until

BODY = {"prompt": list(range(300, 428)), "max_tokens": 256, "ignore_eos": True, "seed": 1}
MESSAGE = list(range(900, 916))
# A token takes at least 24 ms, so a fault precedes the end of the stream.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


def get_cached_count(stream):
    return stream.usage["prompt_tokens_details"]["cached_tokens"]


def wait_for_cache_hits(cluster, token_count):
    """A bill does not show whether the history was computed again."""
    wait_until(lambda: cluster.sum_counter("orchestrator", "cached_tokens_total") >= token_count,
               f"{token_count} tokens from the prefix cache")


def send_next_turn(cluster, client, reply):
    """Checks the tokens and the bill of the turn after BODY, and returns its cached tokens."""
    body = BODY | {"prompt": BODY["prompt"] + reply + MESSAGE, "max_tokens": 8}
    stream = client.open_stream(body).read_to_end()
    assert_stream_matches(stream, *cluster.run_reference([body]))
    return get_cached_count(stream)


@pytest.mark.sanitizer
def test_next_turn_reuses_the_prompt_and_the_reply_up_to_a_difference(cluster):
    client = cluster.create_tenant()
    reply = client.open_stream(BODY).read_to_end().token_ids

    assert send_next_turn(cluster, cluster.create_tenant(), reply) == 0
    assert send_next_turn(cluster, client, reply) == 128 + 255
    assert send_next_turn(cluster, client, reply[:100] + [reply[100] ^ 1] + reply[101:]) == 228
    wait_for_cache_hits(cluster, 128 + 255 + 228)


def test_next_turn_finds_its_orchestrator_through_any_gateway(start_cluster):
    cluster = start_cluster(gateways=3, orchestrators=3, orchestrator_flag=NO_ADMISSION_LIMITS)
    prompts = [[1000 + index] + BODY["prompt"] for index in range(6)]

    for turn in range(3):
        client = cluster.make_client(gateway=turn)
        for prompt in prompts:
            stream = client.open_stream(BODY | {"prompt": prompt, "max_tokens": 20}).read_to_end()
            assert get_cached_count(stream) == (len(prompt) - len(MESSAGE) - 1 if turn else 0)
            prompt += stream.token_ids + MESSAGE
    wait_for_cache_hits(cluster, len(prompts) * (148 + 184))


def cache_two_histories(start_cluster):
    """Returns a cluster, a client, and two histories that differ only in their last page."""
    cluster = start_cluster(orchestrators=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    histories = []

    def count_active_orchestrators():
        nodes = cluster.make_admin_client().get_json("/admin/status")["nodes"]
        return sum(node["role"] == "orchestrator" and node["state"] == "active" for node in nodes)

    # Each orchestrator gets the two full pages, and the partial page of one history.
    for index, pid in enumerate(cluster.get_pids("orchestrator")):
        histories.append(BODY["prompt"] + [1000 + index] * 40)
        with freeze_processes([pid]):
            wait_until(lambda: count_active_orchestrators() == 1, "an unreachable orchestrator")
            wait_for_status(client, {"prompt": histories[-1], "max_tokens": 1}, 200)
    wait_until_all_orchestrators_serve(cluster, client)
    return cluster, client, histories


def test_next_turn_finds_its_partial_page_behind_a_shared_prompt(start_cluster):
    cluster, client, histories = cache_two_histories(start_cluster)

    for history in histories:
        stream = client.open_stream({"prompt": history + MESSAGE, "max_tokens": 1}).read_to_end()
        assert get_cached_count(stream) == len(history)
    wait_for_cache_hits(cluster, sum(map(len, histories)))


def test_next_turn_finds_a_partial_page_from_which_it_differs(start_cluster):
    cluster, client, histories = cache_two_histories(start_cluster)

    for history in histories:
        body = {"prompt": history[:-1] + MESSAGE, "max_tokens": 1}
        cached_count = get_cached_count(client.open_stream(body).read_to_end())
        assert cached_count == len(history) - 1
    wait_for_cache_hits(cluster, sum(len(history) - 1 for history in histories))


def wait_until_all_orchestrators_serve(cluster, client):
    def get_token_counts():
        return [re.search(r"\nmoeserve_orchestrator_generated_tokens_total (.+)",
                          cluster.fetch_metrics(process))[1]
                for process in cluster.get_processes("orchestrator")]

    def have_all_served():
        client.complete({"prompt": [next(tokens)], "max_tokens": 1})
        return all(map(operator.ne, get_token_counts(), initial_counts))

    tokens = itertools.cycle(range(300, 8000))
    initial_counts = get_token_counts()
    wait_until(have_all_served, "a request on each orchestrator")


def test_next_turn_is_cached_after_its_orchestrator_has_drained(start_cluster):
    cluster = start_cluster(orchestrators=2, no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    reply = client.open_stream(BODY | {"max_tokens": 20}).read_to_end().token_ids
    [pid] = wait_until(lambda: [
        process["pid"] for process in cluster.get_processes("orchestrator")
        if "orchestrator_prefix_cache_bytes 0\n" not in cluster.fetch_metrics(process)],
        "the cache")

    psutil.Process(pid).terminate()
    wait_until(lambda: not psutil.pid_exists(pid), "the end of the drain")

    assert send_next_turn(cluster, client, reply) == 128 + 19
    wait_for_cache_hits(cluster, 128 + 19)


def read_counter(cluster, process, name):
    pattern = rf"\nmoeserve_orchestrator_{name}_total (.+)"
    return float(re.search(pattern, cluster.fetch_metrics(process))[1])


@pytest.mark.sanitizer
def test_drain_moves_a_stream_and_its_history_without_a_replay(start_cluster):
    cluster = start_cluster(orchestrators=2, no_restart=True, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    body = BODY | {"max_tokens": 150, "frequency_penalty": 0.5}
    stream = client.open_stream(body).read_tokens(5)
    processes = cluster.get_processes("orchestrator")
    [source] = wait_until(lambda: [process for process in processes
                                   if read_counter(cluster, process, "generated_tokens")],
                          "the stream's orchestrator")
    [target] = [process for process in processes if process != source]

    psutil.Process(source["pid"]).terminate()

    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([body]))
    wait_until(lambda: read_counter(cluster, target, "generated_tokens"), "the target's report")
    assert read_counter(cluster, target, "prefilled_tokens") == 1
    assert send_next_turn(cluster, client, stream.token_ids) == 128 + 149
    wait_for_cache_hits(cluster, 128 + 149)


@pytest.mark.parametrize("role", ["orchestrator", "gateway"])
def test_reply_is_cached_after_a_failover_or_a_resume(start_cluster, role):
    cluster = start_cluster(gateways=2, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client(gateway=1)
    body = BODY | {"max_tokens": 80}
    stream = cluster.make_client(gateway=0).open_stream(body).read_tokens(5)

    kill_processes(cluster.get_pids(role)[:1])
    if role == "gateway":
        stream.close()
        stream = client.resume_stream(stream.request_id)

    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([body]))
    assert get_cached_count(stream) == 0
    assert send_next_turn(cluster, client, stream.token_ids) == 128 + 79
    wait_for_cache_hits(cluster, 128 + 79)


def test_cancelled_reply_is_cached_only_as_far_as_it_was_billed(start_cluster):
    cluster = start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    body = BODY | {"max_tokens": 600}
    stream = client.open_stream(body)
    prompt_bytes = wait_until(lambda: cluster.sum_counter("orchestrator", "prefix_cache_bytes"),
                              "the cached prompt")
    while cluster.sum_counter("orchestrator", "prefix_cache_bytes") == prompt_bytes:
        stream.read_tokens(4)

    client.post_json(f"/v1/requests/{stream.request_id}/cancel")

    billed_count = stream.read_to_end().usage["completion_tokens"]
    [reference] = cluster.run_reference([body])
    assert 128 + 64 <= send_next_turn(cluster, client, reference["token_ids"]) < 128 + billed_count
    wait_for_cache_hits(cluster, 128 + 64)


def test_reply_is_not_cached_before_its_bill_is_committed(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    stream = cluster.make_client(gateway=0).open_stream(BODY)
    wait_until(lambda: cluster.sum_counter("orchestrator", "prefix_cache_bytes"),
               "the cached prompt")

    with cluster.freeze_postgres():
        stream.read_tokens(140)
        kill_processes(cluster.get_pids("gateway")[:1])

    stream.close()
    client = cluster.make_client(gateway=1)
    wait_for_health(client)
    body = BODY | {"prompt": BODY["prompt"] + stream.token_ids + MESSAGE, "max_tokens": 8,
                   "return_token_ids": True}
    next_turn = wait_for_status(client, body, 200).parse_json()
    [reference] = cluster.run_reference([body])
    assert next_turn["choices"][0]["token_ids"] == reference["token_ids"]
    assert_usage(next_turn["usage"], 8)
    usage = wait_for_record(client, stream.request_id, "failed")["usage"]
    assert (next_turn["usage"]["prompt_tokens_details"]["cached_tokens"]
            == 128 + usage["completion_tokens"] - 1)


def test_immediate_next_turns_are_cached_under_load_through_other_gateways(start_cluster):
    """The orchestrators cannot report each stream's pages to all gateways at once."""
    gateway_count = 6
    cluster = start_cluster(gateways=gateway_count, orchestrators=3,
                            orchestrator_flag=NO_ADMISSION_LIMITS)

    def run_conversation(index):
        """Returns the positions of its history that each next turn has paid for again."""
        prompt = BODY["prompt"] + [1000 + index] * 8
        repaid_counts = []
        for turn in range(3):
            client = cluster.make_client(gateway=(index + turn) % gateway_count)
            stream = client.open_stream(BODY | {"prompt": prompt, "max_tokens": 24}).read_to_end()
            repaid_counts.append(len(prompt) - len(MESSAGE) - 1 - get_cached_count(stream))
            prompt += stream.token_ids + MESSAGE
        return repaid_counts[1:]

    with ThreadPoolExecutor(12) as executor:
        assert list(executor.map(run_conversation, range(96))) == [[0, 0]] * 96
