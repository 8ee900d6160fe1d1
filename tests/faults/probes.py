"""Measures how soon a cluster without other load releases its memory, and searches its logs."""

import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from faults.connection import BlockingClient
from faults.ledger_checks import sum_counter
from faults.record import get_status
from faults.workload import WORDS
from harness.load import LONG_BODY, wait_for_status

POLL_INTERVAL_SECONDS = 0.05
RELEASE_TIMEOUT_SECONDS = 30
MAX_CANCEL_ATTEMPTS = 5
SESSION_COUNTERS = [("orchestrator", "session_count"), ("orchestrator", "kv_bytes")]
IDLE_COUNTERS = [("expert_host", "resident_bytes"), ("orchestrator", "prefix_cache_bytes")]
PROMPT_WORDS = ["harbor", *(word for word in WORDS if not word.isascii())]


def wait_until_zero(cluster, counters, timeout):
    """Returns the time at which all counters are zero, or infinity after the timeout."""
    deadline = time.time() + timeout
    while time.time() < deadline:
        status = get_status(cluster)
        if not any(sum_counter(status, *counter) for counter in counters):
            return time.time()
        time.sleep(POLL_INTERVAL_SECONDS)
    return float("inf")


def open_reported_stream(cluster, api_key):
    """Returns a stream whose session is in the cluster's status."""
    client = BlockingClient(cluster["gateways"][0], api_key)
    wait_for_status(client, LONG_BODY | {"max_tokens": 1}, 200)
    stream = client.open_stream(LONG_BODY)
    # The stream is read, because the session of a client that stops reading is released too.
    while not sum_counter(get_status(cluster), *SESSION_COUNTERS[0]):
        stream.read_tokens(20)
    return stream


def measure_session_release(cluster, api_key, ending):
    """Returns the seconds from a `disconnect` or `cancel` until the session and its KV are gone.

    A stream that completes before its slow cancel is repeated, and the longest time counts.
    """
    durations, outcomes = [], []
    for _ in range(MAX_CANCEL_ATTEMPTS):
        stream = open_reported_stream(cluster, api_key)
        start_time = time.time()
        if ending == "cancel":
            with ThreadPoolExecutor(1) as pool:
                cancel = pool.submit(BlockingClient(cluster["gateways"][-1], api_key).post_json,
                                     f"/v1/requests/{stream.request_id}/cancel")
                outcomes.append((stream.read_to_end().finish_reason, cancel.result()["status"]))
        stream.close()
        durations.append(
            wait_until_zero(cluster, SESSION_COUNTERS, RELEASE_TIMEOUT_SECONDS) - start_time)
        if ending == "disconnect" or outcomes[-1] == ("cancelled", "cancelled"):
            return max(durations)
    raise AssertionError(f"no cancel ended its stream; finish reasons and statuses: {outcomes}")


def wait_for_idle_release(cluster, idle_timeout):
    """Returns the time at which no weights or cached prefixes are resident, or infinity."""
    return wait_until_zero(cluster, IDLE_COUNTERS, idle_timeout + RELEASE_TIMEOUT_SECONDS)


def find_logged_secrets(cluster, api_keys):
    """Yields NAME:LINE of each log line with a key, a password or a word of a prompt."""
    secrets = [*api_keys, *PROMPT_WORDS, cluster["admin_key"], cluster["metrics_password"],
               urllib.parse.urlsplit(cluster["ledger_url"]).password]
    for process in cluster["processes"]:
        with open(process["log_file"], encoding="utf-8", errors="replace") as lines:
            for line_number, line in enumerate(lines, 1):
                if any(secret in line for secret in secrets):
                    yield f"{process['name']}:{line_number}"
