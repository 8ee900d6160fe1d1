"""Tests the probes of the fault harness."""

from faults import probes
from faults.connection import BlockingClient
from harness.load import NO_ADMISSION_LIMITS
from harness.program import wait_until


def test_cancel_probe_reads_its_stream_during_a_slow_cancel(start_cluster, monkeypatch):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)

    class SlowCancelClient(BlockingClient):
        def post_json(self, path, *arguments):
            if path.endswith("/cancel"):
                wait_until(lambda: cluster.sum_counter("orchestrator", "session_count") == 0,
                           "the stream to complete, or to fill its receive window")
            return super().post_json(path, *arguments)

    monkeypatch.setattr(probes, "BlockingClient", SlowCancelClient)

    seconds = probes.measure_session_release(
        cluster.read_description(), cluster.make_client().api_key, "cancel")

    assert seconds < float("inf")
