"""Decode passes that alternate between two workers give the reference's tokens, also in faults."""

import concurrent.futures
import itertools
import random
import re
import select
import signal
import threading

import pytest

from harness.load import NO_ADMISSION_LIMITS, freeze_processes, kill_processes
from harness.program import TIMEOUT_SECONDS, wait_until

STREAM_COUNT = 6


def make_body(seed):
    """Returns a request whose prompt and output end anywhere in a KV page."""
    generator = random.Random(seed)
    return {"prompt": [generator.randrange(3, 1000) for _ in range(generator.randrange(1, 700))],
            "max_tokens": generator.randrange(2, 90), "seed": seed, "temperature": 1,
            "ignore_eos": True}


class Load:
    """Closed-loop streams. Leaving the context compares their tokens with the reference's."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.seeds = itertools.count()
        self.token_ids = {}
        self.stop_event = threading.Event()
        self.pool = concurrent.futures.ThreadPoolExecutor(STREAM_COUNT)

    def run_streams(self):
        client = self.cluster.make_client()
        while not self.stop_event.is_set():
            seed = next(self.seeds)
            stream = client.open_stream(make_body(seed)).read_to_end()
            assert stream.is_done and not stream.error, stream.error
            self.token_ids[seed] = stream.token_ids

    def __enter__(self):
        self.futures = [self.pool.submit(self.run_streams) for _ in range(STREAM_COUNT)]
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        self.pool.shutdown()
        for future in self.futures:
            future.result()
        expected = self.cluster.run_reference([make_body(seed) for seed in self.token_ids])
        assert list(self.token_ids.values()) == [result["token_ids"] for result in expected]


def fetch_metric(cluster, index, name):
    text = cluster.fetch_metrics(cluster.get_processes("orchestrator")[index])
    return float(re.search(rf"^moeserve_{name} (\S+)$", text, re.MULTILINE)[1])


def wait_for_growth(cluster, index, name, amount):
    expected = fetch_metric(cluster, index, name) + amount
    wait_until(lambda: fetch_metric(cluster, index, name) >= expected, f"{name} to grow")


@pytest.fixture
def start_pair(start_cluster):
    return lambda mode: start_cluster(
        workers=2, orchestrators=[], expert_hosts=[],
        orchestrator_flag=[f"--pairing={mode}", *NO_ADMISSION_LIMITS])


@pytest.mark.sanitizer
def test_both_workers_offload_and_free_their_mirrors(start_pair):
    cluster = start_pair("always")

    with Load(cluster):
        for index in range(2):
            wait_for_growth(cluster, index, "pair_offloads_total", 300)

    for index in range(2):
        wait_until(lambda: fetch_metric(cluster, index, "orchestrator_kv_reserved_bytes") == 0,
                   "the release of all mirrors")


@pytest.mark.sanitizer
@pytest.mark.parametrize("role", ["orchestrator", "expert-host"])
def test_streams_continue_without_the_partner_and_use_it_again(start_pair, role):
    cluster = start_pair("always")

    with Load(cluster):
        wait_for_growth(cluster, 0, "pair_offloads_total", 100)
        with freeze_processes([cluster.get_pids(role)[1]]):
            wait_for_growth(cluster, 0, "orchestrator_generated_tokens_total", 200)
        wait_for_growth(cluster, 0, "pair_offloads_total", 100)
        kill_processes([cluster.get_pids(role)[1]], signal.SIGKILL)
        wait_for_growth(cluster, 0, "orchestrator_generated_tokens_total", 200)
        wait_for_growth(cluster, 0, "pair_offloads_total", 100)


def test_mirror_yields_its_memory_to_a_long_prompt(start_cluster):
    """The stream and its mirror take 40 to 52% of each worker's memory, and a prompt 70%."""
    cluster = start_cluster(
        workers=2, orchestrators=[], expert_hosts=[],
        orchestrator_flag=["--pairing=always", "--kv-memory=8MiB", *NO_ADMISSION_LIMITS],
        expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.004"])
    client = cluster.make_client()
    stream = client.open_stream({"prompt": [5] * 2000, "max_tokens": 600, "ignore_eos": True})
    wait_until(lambda: any(fetch_metric(cluster, index, "pair_offloads_total") > 24
                           for index in range(2)), "offloads")

    # The gateway spreads them over both workers. Those at the stream's owner must wait.
    connections = [client.send_request("POST", "/v1/completions",
                                       {"prompt": [token] * 3500, "max_tokens": 1})
                   for token in range(6, 10)]
    sockets, _, _ = select.select([entry.sock for entry in connections], [], [], TIMEOUT_SECONDS)

    assert {entry.getresponse().status for entry in connections if entry.sock in sockets} == {200}
    assert client.post_json(f"/v1/requests/{stream.request_id}/cancel")["status"] == "cancelled"
    for connection in [stream, *connections]:
        connection.close()


def test_a_light_load_uses_no_partner_in_auto_mode(start_pair):
    cluster = start_pair("auto")

    with Load(cluster):
        wait_for_growth(cluster, 0, "orchestrator_generated_tokens_total", 500)

    assert fetch_metric(cluster, 0, "pair_mirrored_bytes_total") == 0
