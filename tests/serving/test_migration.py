"""A stream leaves a slow orchestrator, with exact tokens and an exact bill."""

import concurrent.futures
import contextlib
import re
import threading

from harness.expectations import assert_stream_matches
from harness.load import LONG_BODY, freeze_processes
from harness.program import wait_until

GAP_LIMIT_SECONDS = 0.1
# Above the gap limit, and far below the 0.5 s of silence that cause a failover.
FREEZE_SECONDS = 0.18
RUN_SECONDS = 0.002
# A token takes at least 24 ms, which is many times RUN_SECONDS.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


@contextlib.contextmanager
def throttle_process(pid):
    stop_event = threading.Event()

    def freeze_repeatedly():
        while not stop_event.wait(RUN_SECONDS):
            with freeze_processes([pid]):
                stop_event.wait(FREEZE_SECONDS)

    with concurrent.futures.ThreadPoolExecutor() as threads:
        throttling = threads.submit(freeze_repeatedly)
        try:
            yield
        finally:
            stop_event.set()
            throttling.result()


def find_serving_pid(cluster):
    reports = cluster.fetch_reports("orchestrator")
    return next((process["pid"] for process in cluster.get_processes("orchestrator")
                 if reports[process["address"]]["session_count"]), None)


def test_stream_migrates_from_a_slow_orchestrator(start_cluster):
    cluster = start_cluster(
        orchestrators=2, expert_host_flag=SLOW_CALL_FLAGS,
        orchestrator_flag=[f"--gap-limit={GAP_LIMIT_SECONDS}", "--first-token-limit=1000"])
    client = cluster.make_client()
    body = LONG_BODY | {"max_tokens": 200}
    [reference] = cluster.run_reference([body])

    def count_lost_links():
        return len(re.findall("lost orchestrator|was silent", cluster.read_logs()))

    def has_stream_migrated():
        """On a busy machine, a freeze can last long enough to cause a failover instead."""
        wait_until(lambda: cluster.sum_counter("orchestrator", "session_count") == 0, "no session")
        failover_count = cluster.sum_counter("gateway", "failovers_total")
        lost_link_count = count_lost_links()
        stream = client.open_stream(body).read_tokens(1)
        with throttle_process(wait_until(lambda: find_serving_pid(cluster), "the session")):
            while (cluster.sum_counter("gateway", "failovers_total") == failover_count
                   and len(stream.token_ids) < body["max_tokens"]):
                stream.read_tokens(1)
        has_migrated = len(stream.token_ids) < body["max_tokens"]
        has_migrated &= count_lost_links() == lost_link_count
        assert_stream_matches(stream.read_to_end(), reference)
        return has_migrated

    wait_until(has_stream_migrated, "a migration", timeout=240)
