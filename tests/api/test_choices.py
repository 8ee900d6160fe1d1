"""`n`: the choices of a request share one prefill, one record and one sequence of positions."""

import contextlib
import re

import pytest

from harness.choices import assert_choices_match, join_choices, list_stream_order
from harness.constraints import make_tools
from harness.expectations import assert_error, assert_usage, count_expert_calls
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes,
                          wait_for_record)
from harness.program import wait_until

# The stop string ends the choices at different positions.
BODY = {"prompt": "Once upon a time", "n": 4, "max_tokens": 40, "seed": 3, "stop": "e s",
        "return_token_ids": True}
CHAT_BODY = {"messages": [{"role": "user", "content": "Hi"}], "n": 3, "max_tokens": 9, "seed": 8,
             "logprobs": True, "top_logprobs": 2, "return_token_ids": True}


def run_separately(cluster, body):
    return cluster.run_reference([body | {"n": 1, "seed": body["seed"] + index}
                                  for index in range(body["n"])])


@pytest.mark.parametrize("body", [BODY, CHAT_BODY])
def test_choices_equal_requests_with_consecutive_seeds(cluster, client, body):
    references = run_separately(cluster, body)

    result = client.complete(body).parse_json()
    stream = client.open_stream(body).read_to_end()

    assert_choices_match(result["choices"], references)
    assert_choices_match(join_choices(stream.events), references)
    assert [(event["position"], event["choices"][0]["index"]) for event in stream.token_events] == (
        list(enumerate(list_stream_order(references))))
    assert result["usage"] == stream.usage == client.get_json(
        f"/v1/requests/{stream.request_id}")["usage"]
    assert_usage(stream.usage, len(stream.positions))
    assert stream.usage["expert_calls"] == sum(
        choice["expert_calls"] for choice in cluster.run_reference([body])[0])


def test_array_has_the_choices_of_each_prompt_in_order(cluster, client):
    prompts = ["One", "Two words"]

    result = client.complete(BODY | {"prompt": prompts, "n": 2}).parse_json()

    assert_choices_match(result["choices"], [
        reference for prompt in prompts
        for reference in run_separately(cluster, BODY | {"prompt": prompt, "n": 2})])


def test_tool_calls_of_choices_have_distinct_ids(client):
    body = CHAT_BODY | {"tools": make_tools(), "tool_choice": "required", "max_tokens": 300}

    choices = client.complete(body).parse_json()["choices"]

    ids = [call["id"] for choice in choices for call in choice["message"]["tool_calls"]]
    assert len(set(ids)) == len(ids) >= 3


def test_resume_continues_every_choice_from_any_position(cluster, client):
    body = BODY | {"logprobs": 1, "echo": True, "max_tokens": 3}
    stream = client.open_stream(body).read_to_end()

    for position in range(-1, len(stream.positions)):
        resumed = cluster.make_client(gateway=1).resume_stream(
            stream.request_id, position).read_to_end()

        assert resumed.events == stream.events[position + 1:]


@pytest.mark.parametrize("max_tokens", [0, 3])
def test_resume_of_a_scored_body_has_the_prompt_logprobs_in_every_choice(client, max_tokens):
    body = BODY | {"logprobs": 1, "echo": True, "prompt_logprobs": 2, "max_tokens": max_tokens}
    result = client.complete(body).parse_json()
    stream = client.resume_stream(result["id"]).read_to_end()
    assert_choices_match(join_choices(stream.events), result["choices"])

    for position in stream.positions:
        resumed = client.resume_stream(result["id"], position).read_to_end()

        assert resumed.events == stream.events[position + 1:]


def test_resume_of_scored_choices_decodes_no_recorded_token_again(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    body = BODY | {"logprobs": 1, "echo": True, "max_tokens": 50, "stop": None, "ignore_eos": True}
    stream = client.open_stream(body).read_to_end()

    resumed = client.resume_stream(stream.request_id, 195).read_to_end()

    assert resumed.events == stream.events[196:]
    [gateway] = cluster.get_processes("gateway")
    assert "moeserve_gateway_completion_tokens_total 204\n" in cluster.fetch_metrics(gateway)


def test_earlier_connection_on_another_gateway_does_not_block_the_resume(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.create_tenant(max_streams=6)
    other_client = cluster.make_client(gateway=1)
    other_client.api_key = client.api_key
    stream = client.open_stream(LONG_BODY | {"n": 4}).read_tokens(5)
    wait_until(lambda: other_client.complete(SHORT_BODY | {"n": 3}).status == 429, "the report")

    def try_resume():
        with contextlib.closing(other_client.send_request(
                "GET", f"/v1/requests/{stream.request_id}/stream")) as connection:
            return connection.getresponse().status == 200

    # The timeout is below --send-timeout, which would free the slots.
    wait_until(try_resume, "the resume", timeout=30)
    stream.close()


def test_cancel_keeps_the_reason_of_a_finished_choice(cluster, client):
    body = LONG_BODY | {"n": 2, "logprobs": 20}
    first, second = run_separately(cluster, body | {"logprobs": None})
    stop_token = next(token for token in first["token_ids"] if token not in second["token_ids"])
    stream = client.open_stream(body | {"stop_token_ids": [stop_token]})
    stream.read_tokens(2 * first["token_ids"].index(stop_token) + 2)

    connection = client.send_request("POST", f"/v1/requests/{stream.request_id}/cancel")
    stream.read_to_end()
    connection.close()

    assert [choice["finish_reason"] for choice in join_choices(stream.events)] == [
        "stop", "cancelled"]
    assert_usage(stream.usage, len(stream.positions))


def test_each_choice_takes_a_stream_slot(start_cluster):
    client = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS).create_tenant(max_streams=3)
    assert_error(client.complete(BODY), 400, "n")
    stream = client.open_stream(LONG_BODY | {"n": 2, "logprobs": 20}).read_tokens(1)

    assert client.complete(BODY | {"n": 2}).status == 429
    assert client.complete(BODY | {"n": 1}).status == 200
    stream.close()
    wait_for_record(client, stream.request_id, "failed")
    other_stream = client.open_stream(LONG_BODY | {"n": 2, "logprobs": 20}).read_tokens(1)
    assert client.request("GET", f"/v1/requests/{stream.request_id}/stream").status == 429
    other_stream.close()


@pytest.mark.parametrize("body", [BODY | {"n": 0}, BODY | {"n": 33}, {"input": "Hi", "n": 2},
                                  BODY | {"prompt": ["a", "b"], "n": 17}])
def test_count_is_limited(client, body):
    assert_error(client.complete(body), 400, "n")


def test_hosts_execute_exactly_the_billed_calls(start_cluster):
    """Prompts end before, at and after the boundary of a KV page."""
    cluster = start_cluster(orchestrators=2, expert_hosts=1, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    billed_calls = 0
    for length, fields in [(1, {}), (64, {"max_tokens": 1}), (65, {}), (66, {}), (150, {}),
                           (130, {"echo": True, "logprobs": 1}),
                           (129, {"prompt_logprobs": 0, "max_tokens": 0})]:
        body = BODY | {"prompt": [300 + length] * length, "max_tokens": 5} | fields
        result = client.complete(body).parse_json()
        assert_choices_match(result["choices"], run_separately(cluster, body))
        billed_calls += result["usage"]["expert_calls"]

    def count_executed_calls():
        return cluster.sum_counter("expert_host", "expert_calls_total")

    wait_until(lambda: count_executed_calls() >= billed_calls, "the hosts' reports")
    assert count_executed_calls() == billed_calls


def test_choices_survive_the_loss_of_an_orchestrator_and_a_gateway(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.001"])
    body = BODY | {"max_tokens": 60, "stop": None, "ignore_eos": True}
    stream = cluster.make_client().open_stream(body).read_tokens(6)

    kill_processes(cluster.get_pids("orchestrator"))
    stream.read_tokens(101)
    kill_processes(cluster.get_pids("gateway")[:1])
    stream.close()
    resumed = cluster.make_client(gateway=1).resume_stream(
        stream.request_id, stream.positions[-1]).read_to_end()

    assert_choices_match(join_choices(stream.events + resumed.events),
                         run_separately(cluster, body))
    assert resumed.usage["expert_calls"] == count_expert_calls(
        resumed.usage["prompt_tokens"], 0, 240)


def read_orchestrator_counter(cluster, name):
    [orchestrator] = cluster.get_processes("orchestrator")
    metrics = cluster.fetch_metrics(orchestrator)
    return float(re.search(rf"^moeserve_orchestrator_{name} (\S+)", metrics, re.MULTILINE)[1])


def test_choices_count_as_one_admitted_request(start_cluster):
    """The autoscaler compares that count with the offered requests."""
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)

    cluster.make_client().complete(SHORT_BODY | {"n": 4}).parse_json()

    wait_until(lambda: read_orchestrator_counter(cluster, "generated_tokens_total") == 8,
               "the counters")
    assert read_orchestrator_counter(cluster, "admitted_sessions_total") == 1


def test_choices_share_one_prefill_after_the_loss_of_their_orchestrator(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.002"])
    prompt_length = 1000
    body = BODY | {"prompt": [900] * prompt_length, "max_tokens": 60, "stop": None,
                   "ignore_eos": True}
    stream = cluster.make_client().open_stream(body).read_tokens(8)

    kill_processes(cluster.get_pids("orchestrator"))
    stream.read_to_end()

    assert_choices_match(join_choices(stream.events), run_separately(cluster, body))
    prefilled_count = read_orchestrator_counter(cluster, "prefilled_tokens_total")
    assert prompt_length < prefilled_count < 2 * prompt_length
