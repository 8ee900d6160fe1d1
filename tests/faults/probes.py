"""Measures how soon a cluster without other load releases its memory."""

import time

from faults.ledger_checks import sum_counter
from faults.record import get_status
from harness.client import Client
from harness.load import LONG_BODY, wait_for_status

POLL_INTERVAL_SECONDS = 0.05
RELEASE_TIMEOUT_SECONDS = 30
SESSION_COUNTERS = [("orchestrator", "session_count"), ("orchestrator", "kv_bytes")]
IDLE_COUNTERS = [("expert_host", "resident_bytes"), ("orchestrator", "prefix_cache_bytes")]


def wait_until_zero(cluster, counters, timeout):
    """Returns the time at which all counters are zero, or infinity after the timeout."""
    deadline = time.time() + timeout
    while time.time() < deadline:
        status = get_status(cluster)
        if not any(sum_counter(status, *counter) for counter in counters):
            return time.time()
        time.sleep(POLL_INTERVAL_SECONDS)
    return float("inf")


def measure_session_release(cluster, ending):
    """Returns the seconds from a `disconnect` or `cancel` until the session and its KV are gone."""
    client = Client(cluster["gateways"][0], cluster["tenants"][0]["api_key"])
    wait_for_status(client, LONG_BODY | {"max_tokens": 1}, 200)
    stream = client.open_stream(LONG_BODY)
    # The stream is read, because the session of a client that stops reading is released too.
    while not sum_counter(get_status(cluster), *SESSION_COUNTERS[0]):
        stream.read_tokens(20)
    start_time = time.time()
    if ending == "cancel":
        Client(cluster["gateways"][-1], client.api_key).post_json(
            f"/v1/requests/{stream.request_id}/cancel")
        stream.read_to_end()
    stream.close()
    return wait_until_zero(cluster, SESSION_COUNTERS, RELEASE_TIMEOUT_SECONDS) - start_time


def wait_for_idle_release(cluster, idle_timeout):
    """Returns the time at which no weights or cached prefixes are resident, or infinity."""
    return wait_until_zero(cluster, IDLE_COUNTERS, idle_timeout + RELEASE_TIMEOUT_SECONDS)
