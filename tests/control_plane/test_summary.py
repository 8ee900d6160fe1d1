"""Request verdicts, and the totals of /admin/status and /admin/summary over several gateways."""

import collections

from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          kill_processes)
from harness.program import wait_until


def wait_for_verdicts(cluster, **expected_counts):
    def sum_verdicts():
        return sum((collections.Counter(report["verdicts"])
                    for report in cluster.fetch_reports("gateway").values()), collections.Counter())
    wait_until(lambda: sum_verdicts() == expected_counts, f"verdicts {expected_counts}", timeout=60)


def test_totals_cover_all_gateways_and_survive_a_controller_failover(start_cluster):
    cluster = start_cluster(gateways=3, controllers=2, no_restart=True,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    admin = cluster.make_admin_client()
    clients = [cluster.make_client(gateway=index) for index in range(3)]
    expected_calls = sum(client.complete(SHORT_BODY).parse_json()["usage"]["expert_calls"]
                         for client in 2 * clients)
    # A body is billed after the client has acknowledged it.
    wait_until(lambda: clients[0].get_json("/v1/usage")["expert_calls"] == expected_calls,
               "the bills")
    streams = [client.open_stream(LONG_BODY).read_tokens(1) for client in clients]

    def find_leader_with_totals(stream_count):
        responses = [admin.request("GET", f"/admin/{view}") for view in ["status", "summary"]]
        if any(response.status == 503 for response in responses):
            return None
        status, summary = [response.parse_json() for response in responses]
        totals = [(tenant["accepted_requests_total"], tenant["expert_calls_total"])
                  for tenant in status["tenants"]]
        stream_counts = [row["stream_count"] for row in [summary["traffic"], *summary["tenants"]]]
        return (totals == [(9, expected_calls)] and stream_counts == 2 * [stream_count]
                and summary["controller"]["is_leader"] and summary["controller"]["address"])

    leader = wait_until(lambda: find_leader_with_totals(3), "the totals", timeout=60)
    kill_processes([process["pid"] for process in cluster.get_processes("controller")
                    if process["address"] == leader])
    assert wait_until(lambda: find_leader_with_totals(3), "the same totals", timeout=60) != leader
    wait_for_verdicts(cluster, good_total=6)
    kill_processes(cluster.get_pids("gateway")[2:])
    wait_until(lambda: find_leader_with_totals(2), "totals without the lost stream", timeout=60)
    for stream in streams:
        stream.close()


def test_disconnect_is_good_and_a_lost_generation_has_failed(start_cluster):
    cluster = start_cluster(no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--recovery-timeout=1")
    client = cluster.make_client()

    client.open_stream(LONG_BODY).read_tokens(1).close()
    wait_for_verdicts(cluster, good_total=1)
    stream = client.open_stream(LONG_BODY).read_tokens(1)
    kill_processes(cluster.get_pids("orchestrator"))
    assert client.complete(SHORT_BODY).status == 503  # A refusal has no verdict.
    stream.read_to_end()

    wait_for_verdicts(cluster, good_total=1, failed_total=1)


def test_request_that_is_abandoned_past_its_limit_is_late(start_cluster):
    cluster = start_cluster()
    admin = cluster.make_admin_client()

    with freeze_processes(cluster.get_pids("expert-host")):
        stream = cluster.make_client().open_stream(SHORT_BODY)

        def get_uptime_seconds():
            return next(node["uptime_seconds"] for node in admin.get_json("/admin/status")["nodes"]
                        if node["role"] == "gateway")
        deadline = get_uptime_seconds() + 2
        wait_until(lambda: get_uptime_seconds() > deadline, "the first-token limit to pass")
        stream.close()

        wait_for_verdicts(cluster, late_first_token_total=1)
