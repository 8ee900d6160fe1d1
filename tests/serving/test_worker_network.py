"""`moeserve up --worker-cores`, through the scenario that measures its calls."""

import json
import os

import pytest
from harness.namespaces import can_create_hosts
from harness.program import run_moeserve

pytestmark = pytest.mark.skipif(not can_create_hosts() or len(os.sched_getaffinity(0)) < 4,
                                reason="needs root, namespaces and four cores")

CALL_COST = ["bench", "--json", "--scenario=call-cost", "--preset=tiny", "--seed=1", "--rate=10",
             "--time-scale=0.03", "--prompt-mean=20", "--output-mean=4", "--tenants=2",
             "--up-flag=--workers=2"]


@pytest.mark.parametrize("round_trip_us", [0, 4000])
def test_calls_cross_the_network(temporary_directory, round_trip_us):
    if round_trip_us and not os.path.exists("/dev/net/tun"):
        pytest.skip("needs /dev/net/tun")
    delay_flags = [f"--up-flag=--round-trip={round_trip_us / 1e6}"] if round_trip_us else []

    report = json.loads(run_moeserve(*CALL_COST, "--up-flag=--worker-cores=1", *delay_flags,
                                     f"--work-dir={temporary_directory}").stdout)

    assert report["violations"] == []
    assert report["checks"]["tokens_verified"] == report["checks"]["tokens_received"] > 0
    assert report["figures"]["per_call"]["network"]["packets"] > 0.5
    layer = report["figures"]["server"]["decode_layer"]
    assert layer["rows"] >= 1 and layer["expert_compute_us"] > 0 and layer["step_compute_us"] > 0
    # Until a second copy has loaded, half of the calls stay on their machine.
    assert layer["network_us"] > round_trip_us / 4


def test_too_many_worker_cores_are_refused():
    result = run_moeserve(*CALL_COST, "--up-flag=--worker-cores=1000", check=False)

    assert result.returncode == 1
    assert "got 2 workers of 1000 cores" in result.stderr
