"""Shows the known issues in which the evidence of a delivery is lost or late."""

import contextlib
import subprocess
import time

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes, kill_processes,
                          wait_for_health)
from harness.program import wait_until


@mark_known_issue("the spool has the only evidence of deliveries during a ledger outage")
def test_deliveries_in_an_outage_are_billed_after_the_loss_of_the_spool(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = client.open_stream(LONG_BODY)
            outage.enter_context(cluster.freeze_postgres())
        stream.read_tokens(LONG_BODY["max_tokens"])
        [spool_file] = cluster.data_directory.glob("spool/*/*")
        spool_file.unlink()
        kill_processes(cluster.get_pids("gateway"))
    stream.close()
    wait_for_health(client)

    wait_until(lambda: client.get_json("/v1/usage")["requests"] == 1, "the lease's expiry")

    usage = client.get_json("/v1/usage")
    with check_known_issue():
        assert usage["completion_tokens"] == len(stream.positions)


@mark_known_issue("only a frozen gateway can learn what its kernel has delivered")
def test_cancel_reports_the_final_bill_while_the_owner_is_frozen(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    stream = cluster.make_client().open_stream(LONG_BODY | {"logprobs": 20})
    port = stream.connection.sock.getsockname()[1]
    wait_until(lambda: "persist" in subprocess.check_output(
        ["ss", "--tcp", "--options", "dport", f":{port}"], text=True), "a closed receive window")
    other_client = cluster.make_client(gateway=1)

    def try_cancel():
        response = other_client.request("POST", f"/v1/requests/{stream.request_id}/cancel")
        return response.status != 503 and response

    with freeze_processes(cluster.get_pids("gateway")[:1]):
        stream.connection.sock.settimeout(2)
        with contextlib.suppress(TimeoutError):
            stream.read_to_end()
        record = wait_until(try_cancel, "the cancel").parse_json()

    with check_known_issue():
        assert record["usage"]["completion_tokens"] == len(stream.positions)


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
