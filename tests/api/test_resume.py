"""What a resume costs and bills when the previous gateway is lost or has no ledger."""

import contextlib
import os
import signal
import time

import psutil
import pytest

from harness.client import Client
from harness.expectations import assert_error, assert_stream_matches, count_expert_calls
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          kill_processes, wait_for_health, wait_for_record, wait_for_status)
from harness.program import wait_until

DETACHED_SESSION_SECONDS = 10


def get_orchestrator_report(cluster, gateway):
    [report] = cluster.fetch_reports("orchestrator", gateway).values()
    return report


def kill_first_gateway_and_wait_for_pause(cluster):
    with freeze_processes(cluster.get_pids("expert-host")):
        kill_processes(cluster.get_pids("gateway")[:1])
    wait_until(lambda: (report := get_orchestrator_report(cluster, 1))["kv_bytes"]
               and not report["session_count"], "a paused session")


@pytest.mark.sanitizer
@pytest.mark.parametrize("logprobs", [None, 2])
def test_resume_continues_the_session_of_a_lost_gateway(start_cluster, logprobs):
    cluster = start_cluster(gateways=2, no_restart=True)
    body = LONG_BODY | {"prompt": list(range(300, 500)), "max_tokens": 1500, "logprobs": logprobs}
    stream = cluster.make_client().open_stream(body).read_tokens(20)

    kill_first_gateway_and_wait_for_pause(cluster)
    rest = cluster.make_client(gateway=1).resume_stream(stream.request_id, 19).read_to_end()

    rest.events[:0] = stream.events
    assert_stream_matches(rest, *cluster.run_reference([body]))
    report = wait_until(
        lambda: (report := get_orchestrator_report(cluster, 1))["generated_tokens_total"]
        >= body["max_tokens"] and report, "the report of the last token")
    assert report["generated_tokens_total"] == body["max_tokens"]
    assert report["prefilled_tokens_total"] == len(body["prompt"])


def test_session_that_nobody_resumes_releases_its_memory(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True)
    stream = cluster.make_client().open_stream(LONG_BODY).read_tokens(1)

    kill_first_gateway_and_wait_for_pause(cluster)
    stream.close()

    wait_until(lambda: not get_orchestrator_report(cluster, 1)["kv_bytes"], "no KV memory")


def lose_gateway_in_a_ledger_outage(cluster, body, token_count):
    """Returns the stream of the first gateway, once its paused session has freed its KV memory."""
    [orchestrator] = cluster.get_processes("orchestrator")
    first_client, second_client = cluster.make_client(), cluster.make_client(gateway=1)

    def is_kv_memory_free():
        metrics = cluster.fetch_metrics(orchestrator)
        # The pages of a finished session count as cache memory.
        return "kv_reserved_bytes 0\n" in metrics and "prefix_cache_bytes 0\n" in metrics

    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = first_client.open_stream(body)
            wait_until(lambda: not is_kv_memory_free(), "the metrics of the session")
            outage.enter_context(cluster.freeze_postgres())
        stream.read_tokens(token_count)
        kill_processes(cluster.get_pids("gateway")[:1])
        wait_until(is_kv_memory_free, "the expiry of the paused session")
    wait_for_health(second_client)
    return stream


@pytest.mark.parametrize("max_tokens, logprobs", [(600, None), (300, 2)])
def test_resume_after_a_ledger_outage_decodes_no_token_again(start_cluster, max_tokens, logprobs):
    cluster = start_cluster(gateways=2, no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS)
    body = LONG_BODY | {"prompt": [1, 900, 901], "max_tokens": max_tokens, "logprobs": logprobs}
    stream = lose_gateway_in_a_ledger_outage(cluster, body, 299)

    rest = cluster.make_client(gateway=1).resume_stream(stream.request_id, 298).read_to_end()

    rest.events[:0] = stream.events
    assert_stream_matches(rest, *cluster.run_reference([body]))
    # A report that has this prompt is newer than the resume.
    cluster.make_client(gateway=1).complete({"prompt": [700] * 700, "max_tokens": 1}).parse_json()
    report = wait_until(
        lambda: (report := get_orchestrator_report(cluster, 1))["prefilled_tokens_total"] >= 700
        and report, "the report of the last prompt")
    # That prompt has one token, and the stream's last one may be generated again.
    assert report["generated_tokens_total"] <= max_tokens + 2


def test_resume_after_a_gateway_died_in_a_ledger_outage_is_on_time(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.005"])
    [orchestrator] = cluster.get_processes("orchestrator")
    first_client, second_client = cluster.make_client(), cluster.make_client(gateway=1)
    stream = first_client.open_stream(LONG_BODY).read_tokens(1)
    with cluster.freeze_postgres():
        stream.read_tokens(120)  # 24 delayed calls for each take at least 14 s.
        kill_processes(cluster.get_pids("gateway")[:1])
        wait_until(lambda: "kv_reserved_bytes 0\n" in cluster.fetch_metrics(orchestrator),
                   "the expiry of the paused session")
    wait_for_health(second_client)

    start_time = time.monotonic()
    second_client.resume_stream(stream.request_id, 120).read_tokens(1).close()

    assert time.monotonic() - start_time < 5


def test_late_resume_gets_a_refund_of_its_cached_prefix(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag=["--quota-burst=10000"])
    first_client = cluster.create_tenant(expert_calls_per_second=100)
    client = Client(cluster.read_description()["gateways"][1], first_client.api_key)
    body = LONG_BODY | {"prompt": [900] * 1000, "max_tokens": 20}
    first_client.open_stream(body).read_to_end()

    def fetch_balance():
        return int(client.complete(SHORT_BODY).headers["x-ratelimit-remaining-expert-calls"])

    with contextlib.ExitStack() as outage:  # Keeps the request from completing.
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = first_client.open_stream(body)
            outage.enter_context(cluster.freeze_postgres())
        stream.read_tokens(5)
        kill_processes(cluster.get_pids("gateway")[:1])
    time.sleep(DETACHED_SESSION_SECONDS + 2)
    wait_for_status(client, SHORT_BODY, 200)
    balance = fetch_balance()

    assert client.resume_stream(stream.request_id, 4).read_to_end().is_done

    assert balance - fetch_balance() < count_expert_calls(1000, 500, 20)
    stream.close()


@pytest.mark.parametrize("ending", ["drain", "disconnect", pytest.param(
    "crash", marks=mark_known_issue("no process has the tokens after the checkpoint"))])
def test_resume_is_on_time_after_its_gateway_and_session_ended_in_an_outage(start_cluster, ending):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag=["--drain-timeout=1"],
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.005"])
    first_client, second_client = cluster.make_client(), cluster.make_client(gateway=1)
    stream = first_client.open_stream(LONG_BODY).read_tokens(1)
    with cluster.freeze_postgres():
        stream.read_tokens(120)  # 24 delayed calls for each take at least 14 s.
        gateway_pid = cluster.get_pids("gateway")[0]
        [orchestrator] = cluster.get_processes("orchestrator")
        if ending == "drain":
            os.kill(gateway_pid, signal.SIGTERM)
            wait_until(lambda: not psutil.pid_exists(gateway_pid), "the gateway's exit")
        elif ending == "disconnect":
            stream.close()
            wait_until(lambda: "kv_reserved_bytes 0\n" in cluster.fetch_metrics(orchestrator),
                       "the end of the session")
            kill_processes([gateway_pid])
        else:
            kill_processes([gateway_pid, orchestrator["pid"]])
    wait_for_status(second_client, SHORT_BODY, 200)

    start_time = time.monotonic()
    with check_known_issue():  # On a slow machine, the resume can time out instead.
        second_client.resume_stream(stream.request_id, 120).read_tokens(1).close()
        assert time.monotonic() - start_time < 5


def test_resume_past_a_stop_string_bills_nothing(start_cluster):
    cluster = start_cluster()
    client = cluster.make_client()
    body = LONG_BODY | {"max_tokens": 400}
    body["stop"] = cluster.run_reference([body])[0]["text"][-60:-30]
    token_count = len(cluster.run_reference([body])[0]["token_ids"])
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(body)
        stream.close()
        record = wait_for_record(client, stream.request_id, "failed")

    path = f"/v1/requests/{stream.request_id}"
    response = client.request("GET", f"{path}/stream?starting_after={token_count}")

    assert_error(response, 400, "starting_after")
    assert client.get_json(path) == record and record["usage"]["expert_calls"] == 0
