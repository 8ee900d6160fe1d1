"""Tests the probes of the fault harness."""

import time

import pytest

from faults import probes
from faults.connection import BlockingClient
from harness.load import LONG_BODY, NO_ADMISSION_LIMITS
from harness.program import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)


@pytest.fixture
def cancel_delays(monkeypatch):
    """Delays the probe's first cancel until its request ends. Maps request paths to seconds."""
    delays = {}

    class SlowCancelClient(BlockingClient):
        def post_json(self, path):
            request_path = path.removesuffix("/cancel")
            start_time = time.time()
            if not delays:
                wait_until(lambda: self.get_json(request_path)["status"] != "running",
                           "the end of the request")
            delays[request_path] = time.time() - start_time
            return super().post_json(path)

    monkeypatch.setattr(probes, "BlockingClient", SlowCancelClient)
    return delays


def test_cancel_probe_reads_its_stream_during_a_slow_cancel(cluster, client, cancel_delays):
    start_time = time.time()

    seconds = probes.measure_session_release(cluster.read_description(), client.api_key, "cancel")

    assert max(cancel_delays.values()) < seconds < time.time() - start_time
    first_record, *_, last_record = map(client.get_json, cancel_delays)
    assert (first_record["status"], last_record["status"]) == ("completed", "cancelled")
    assert last_record["usage"]["completion_tokens"] < LONG_BODY["max_tokens"]


def test_cancel_probe_fails_if_no_cancel_ends_its_stream(cluster, client, cancel_delays,
                                                         monkeypatch):
    monkeypatch.setattr(probes, "MAX_CANCEL_ATTEMPTS", 1)

    with pytest.raises(AssertionError, match="no cancel ended its stream.*'length', 'completed'"):
        probes.measure_session_release(cluster.read_description(), client.api_key, "cancel")
