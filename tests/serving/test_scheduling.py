"""Large arrays of prompts, and requests that wait for KV memory or are preempted."""

import concurrent.futures
import os
import random
import re
import signal

import pytest

from faults.nodes import pin_command
from harness.client import Response
from harness.expectations import assert_stream_matches, count_expert_calls
from harness.load import NO_ADMISSION_LIMITS, kill_processes
from harness.program import BINARY, wait_until

# For `tiny`, this holds one context of 4,096 positions, but not two prompts of 3,000.
SMALL_KV_MEMORY = "--kv-memory=8MiB"
PREEMPTIONS = "orchestrator_preempted_sessions_total"


def make_body(seed, prompt_length, max_tokens):
    return {"prompt": random.Random(seed).choices(range(3, 1000), k=prompt_length),
            "max_tokens": max_tokens, "ignore_eos": True, "seed": 1}


WAITING_BODY = make_body(1, 3000, 4)


def sum_metric(cluster, role, name):
    return sum(float(re.search(rf"^moeserve_{name} (\S+)", cluster.fetch_metrics(process), re.M)[1])
               for process in cluster.get_processes(role))


def wait_for_stream_count(cluster, count):
    wait_until(lambda: sum_metric(cluster, "gateway", "gateway_streams") == count,
               f"{count} streams")


def assert_array_completes(cluster, prompt_count, prompt_length):
    client = cluster.create_tenant(expert_calls_per_second=None)
    bodies = [make_body(seed, prompt_length, 16) for seed in range(prompt_count)]

    result = client.complete(bodies[0] | {"prompt": [body["prompt"] for body in bodies]})

    assert [choice["text"] for choice in result.parse_json()["choices"]] == [
        reference["text"] for reference in cluster.run_reference(bodies)]
    expected_calls = prompt_count * count_expert_calls(prompt_length, 0, 16)
    wait_until(lambda: client.get_json("/v1/usage")["expert_calls"] == expected_calls,
               f"a bill of {expected_calls} expert calls")


@pytest.mark.parametrize("prompt_count, prompt_length", [(32, 500), (4, 4000)])
def test_idle_cluster_of_four_cores_serves_a_large_array(
        start_cluster, prompt_count, prompt_length):
    cluster = start_cluster(preset="standard", expert_hosts=1,
                            command=pin_command([BINARY], sorted(os.sched_getaffinity(0))[:4]))

    assert_array_completes(cluster, prompt_count, prompt_length)


def test_array_that_exceeds_the_kv_memory_prefills_each_prompt_once(start_cluster):
    cluster = start_cluster(orchestrator_flag=SMALL_KV_MEMORY)

    assert_array_completes(cluster, 4, 3000)

    assert sum_metric(cluster, "gateway", "gateway_failovers_total") == 0


@pytest.mark.parametrize("sampling", [
    pytest.param({"logprobs": 1}, marks=pytest.mark.sanitizer),
    {"logprobs": 1, "frequency_penalty": 1.5, "presence_penalty": 0.5, "logit_bias": {"900": 12}}])
def test_preempted_streams_have_exact_tokens_and_bills(start_cluster, sampling):
    cluster = start_cluster(orchestrator_flag=[SMALL_KV_MEMORY, *NO_ADMISSION_LIMITS],
                            gateway_flag="--recovery-timeout=300")
    clients = [cluster.make_client(tenant) for tenant in range(2)]
    bodies = [make_body(seed, 1, 300) | sampling for seed in range(32)]

    with concurrent.futures.ThreadPoolExecutor(len(bodies)) as executor:
        streams = list(executor.map(lambda client, body: client.open_stream(body).read_to_end(),
                                    clients * 16, bodies))

    for stream, reference in zip(streams, cluster.run_reference(bodies)):
        assert_stream_matches(stream, reference)
    for client in clients:
        assert client.get_json("/v1/usage")["expert_calls"] == 16 * count_expert_calls(1, 0, 300)
    wait_until(lambda: sum_metric(cluster, "orchestrator", PREEMPTIONS) > 0, "a preemption")
    wait_until(lambda: cluster.sum_counter("orchestrator", "kv_bytes") == 0, "free KV memory")


@pytest.fixture
def full_cluster(start_cluster):
    """Returns a cluster, a slow stream that holds its KV memory, and a request that waits."""
    cluster = start_cluster(orchestrator_flag=[SMALL_KV_MEMORY, *NO_ADMISSION_LIMITS],
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.005"])
    client = cluster.make_client()
    stream = client.open_stream(make_body(0, 3000, 1000)).read_tokens(1)
    connection = client.send_request("POST", "/v1/completions", WAITING_BODY)
    wait_for_stream_count(cluster, 2)
    return cluster, stream, connection


def test_disconnect_of_a_waiting_request_leaves_no_work_or_record(full_cluster):
    cluster, stream, connection = full_cluster
    client = cluster.make_client()

    connection.close()
    wait_for_stream_count(cluster, 1)
    stream.close()

    client.complete(make_body(2, 2000, 2)).parse_json()
    assert len(client.get_json("/v1/requests")["data"]) == 2
    wait_until(lambda: cluster.sum_counter("orchestrator", "prefilled_tokens_total") == 5000,
               "the prefill of only the other two prompts")


def test_draining_orchestrator_serves_a_waiting_request(full_cluster):
    cluster, stream, connection = full_cluster

    kill_processes(cluster.get_pids("orchestrator"), signal.SIGTERM)
    wait_until(lambda: cluster.make_client().request("GET", "/health").status == 503, "the drain")
    stream.close()

    [reference] = cluster.run_reference([WAITING_BODY])
    [choice] = Response(connection.getresponse()).parse_json()["choices"]
    assert choice["text"] == reference["text"]
