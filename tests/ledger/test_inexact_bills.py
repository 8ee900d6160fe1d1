"""Shows the known issue in which the evidence of a delivery is late."""

import contextlib
import subprocess
import time

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes
from harness.program import wait_until


@mark_known_issue("a cancel waits 3 s for the owner, which alone knows the bill")
def test_cancel_ends_the_request_of_a_frozen_owner_within_1_second(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    stream = cluster.make_client().open_stream(LONG_BODY).read_tokens(1)
    other_client = cluster.make_client(gateway=1)

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        start_time = time.monotonic()
        response = other_client.request("POST", f"/v1/requests/{stream.request_id}/cancel")
        elapsed_seconds = time.monotonic() - start_time

    with check_known_issue():
        assert elapsed_seconds < 1
    assert response.parse_json()["status"] == "cancelled"


@mark_known_issue("only the owner knows the deliveries after its last checkpoint")
def test_cancel_reports_all_tokens_that_a_frozen_owner_has_delivered(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    stream = cluster.make_client().open_stream(LONG_BODY | {"logprobs": 20})
    port = stream.connection.sock.getsockname()[1]
    wait_until(lambda: "persist" in subprocess.check_output(
        ["ss", "--tcp", "--options", "dport", f":{port}"], text=True), "a closed receive window")

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        stream.connection.sock.settimeout(2)
        with contextlib.suppress(TimeoutError):
            stream.read_to_end()
        record = cluster.make_client(gateway=1).request(
            "POST", f"/v1/requests/{stream.request_id}/cancel").parse_json()
    stream.close()

    with check_known_issue():
        assert record["usage"]["completion_tokens"] >= len(stream.positions)
