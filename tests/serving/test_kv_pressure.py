"""An orchestrator whose KV memory is nearly full stays within it, and serves what fits."""

import contextlib
import re

from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY
from harness.program import wait_until

SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.0015"]


def fetch_orchestrator_metric(cluster, name):
    [process] = cluster.get_processes("orchestrator")
    return float(re.search(rf"^moeserve_orchestrator_{name} (\S+)$", cluster.fetch_metrics(process),
                           re.MULTILINE)[1])


def test_smallest_kv_memory_serves_a_full_context(start_cluster):
    """0.8.0 accepts this size, which holds fewer than 65 pages in whole groups."""
    cluster = start_cluster(orchestrator_flag=["--kv-memory=6800KiB", *NO_ADMISSION_LIMITS])

    response = cluster.make_client().complete(
        {"prompt": [1000] * 4090, "max_tokens": 6, "ignore_eos": True})

    assert response.parse_json()["usage"]["total_tokens"] == 4096


def test_prompt_that_waits_for_memory_refuses_no_other_tenant(start_cluster):
    cluster = start_cluster(orchestrator_flag=["--kv-memory=16MiB", "--gap-limit=1000"],
                            expert_host_flag=SLOW_CALL_FLAGS)
    body = SHORT_BODY | {"prompt": [[1000 + index] * 3300 for index in range(3)], "max_tokens": 700}

    with contextlib.closing(cluster.make_client().send_request("POST", "/v1/completions", body)):
        wait_until(lambda: fetch_orchestrator_metric(cluster, "preempted_sessions_total"),
                   "a preemption")

        for _ in range(20):
            assert cluster.make_client(tenant=1).complete(SHORT_BODY).status == 200


def test_no_stream_is_preempted_for_a_prompt_that_cannot_run(start_cluster):
    cluster = start_cluster(tenants=3, orchestrator_flag=["--kv-memory=13MiB", "--gap-limit=1000"],
                            expert_host_flag=SLOW_CALL_FLAGS)
    with contextlib.ExitStack() as stack:
        for tenant, prompt in [(0, [1001] * 2850), (1, [1306] * 2850), (1, [1303] * 10)]:
            stream = cluster.make_client(tenant).open_stream(
                SHORT_BODY | {"prompt": prompt, "max_tokens": 1000})
            stack.callback(stream.read_tokens(1).close)

        for _ in range(5):
            cluster.make_client(tenant=2).complete({"prompt": [5000] * 2800, "max_tokens": 1})

        assert fetch_orchestrator_metric(cluster, "preempted_sessions_total") <= 5
