"""A gateway of the previous release bills by the cache hit, which a late bill must not lower."""

import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes, wait_for_health,
                          wait_for_status)
from harness.program import PREVIOUS_BINARY, wait_until

BODY = {"max_tokens": 80, "ignore_eos": True, "seed": 1, "return_token_ids": True}
MESSAGE = list(range(900, 916))
# A token takes at least 24 ms, so the ledger's pause precedes the end of the output.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs `make build/previous/moeserve`")
@pytest.mark.parametrize("is_merged", [False, pytest.param(True, marks=mark_known_issue(
    "an upgraded orchestrator waits only 0.2 s unless a turn has the whole previous prompt"))])
def test_next_turn_waits_for_the_late_bill_of_a_previous_gateway(start_cluster, is_merged):
    cluster = start_cluster(gateways=2, no_restart=True, no_pinning=True,
                            expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS)
    previous_client, upgraded_client = cluster.make_client(), cluster.make_client(gateway=1)
    gateway = cluster.get_processes("gateway")[0]
    kill_processes([gateway["pid"]])
    wait_until(lambda: not psutil.pid_exists(gateway["pid"]), "the gateway's exit")

    def list_request_ids():
        return {request["id"] for request in previous_client.get_json("/v1/requests")["data"]}

    prompt_tokens = itertools.count(10)

    def run_conversation(next_client):
        """Returns the next turn's prompt_tokens_details, or None if there is no late bill."""
        prompt = [next(prompt_tokens)] * 200
        wait_for_status(previous_client, SHORT_BODY, 200)
        request_ids = list_request_ids()
        with ThreadPoolExecutor() as executor:
            first_turn = executor.submit(previous_client.complete, BODY | {"prompt": prompt})
            wait_until(lambda: first_turn.done() or list_request_ids() - request_ids, "the accept")
            if first_turn.done():  # Refused, or billed before the pause.
                assert first_turn.result().status in (200, 503)
                return None
            with cluster.freeze_postgres():
                reply = first_turn.result().parse_json()["choices"][0]["token_ids"]
                # In text, the last token of a prompt can merge with its reply.
                history = prompt[:-1] + [7] + reply[1:] if is_merged else prompt + reply
                body = {"prompt": history + MESSAGE, "max_tokens": 1}
                next_turn = executor.submit(next_client.complete, body)
                time.sleep(1)  # An orchestrator of 0.8.0 waits for 2 s.
        if next_turn.result().status == 503:  # On busy cores, the pause becomes an outage.
            return None
        return next_turn.result().parse_json()["usage"]["prompt_tokens_details"]

    def count_cached_tokens(next_client):
        return wait_until(lambda: run_conversation(next_client), "a served turn")["cached_tokens"]

    with subprocess.Popen([PREVIOUS_BINARY, *gateway["command"][1:]]) as process:
        try:
            for client in (previous_client, upgraded_client):
                wait_for_health(client)
                wait_for_status(client, SHORT_BODY, 200)

            cached_counts = [count_cached_tokens(previous_client),
                             count_cached_tokens(upgraded_client)]
        finally:
            process.kill()

    with check_known_issue():
        assert cached_counts == [199 if is_merged else 279] * 2
