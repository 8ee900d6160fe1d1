"""Promises about slow readers, late resumes and quotas that the fault harness does not reach."""

from harness.expectations import assert_error, assert_stream_matches
from harness.load import (LONG_BODY, SHORT_BODY, freeze_processes, wait_for_record,
                          wait_for_status)
from harness.program import wait_until


def get_orchestrator_report(cluster):
    nodes = cluster.make_admin_client().get_json("/admin/status")["nodes"]
    return next(node["orchestrator"] for node in nodes if "orchestrator" in node)


def test_stream_that_is_not_read_frees_its_kv_memory_and_continues_later(cluster, client):
    initial_count = get_orchestrator_report(cluster)["generated_tokens_total"]
    stream = client.open_stream(LONG_BODY)

    def count_tokens_until_release():
        report = get_orchestrator_report(cluster)
        return (report["session_count"] == report["kv_bytes"] == 0
                and report["generated_tokens_total"] - initial_count)

    assert wait_until(count_tokens_until_release, "the release") < LONG_BODY["max_tokens"]
    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([LONG_BODY]))


def test_prefix_of_a_request_that_delivered_no_token_is_not_cached(cluster):
    client = cluster.create_tenant()
    body = LONG_BODY | {"prompt": list(range(300, 500))}
    initial_count = get_orchestrator_report(cluster)["generated_tokens_total"]
    connection = client.send_request("POST", "/v1/completions", body)
    wait_until(lambda: get_orchestrator_report(cluster)["generated_tokens_total"] > initial_count,
               "the prefill")
    connection.close()
    [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the request")
    assert wait_for_record(client, record["id"], "failed")["usage"]["expert_calls"] == 0

    usage = client.complete(body | {"max_tokens": 1}).parse_json()["usage"]

    assert usage["prompt_tokens_details"]["cached_tokens"] == 0


def test_lower_quota_refuses_new_requests_and_ends_no_stream(cluster):
    client = cluster.create_tenant("shrinking")
    body = LONG_BODY | {"max_tokens": 100}
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = client.open_stream(body)
        cluster.make_admin_client().request("PUT", "/admin/tenants/shrinking", {
            "max_streams": 0, "expert_calls_per_second": 0}).parse_json()
        wait_until(lambda: client.complete({}).status == 429, "the new quota")

    assert_stream_matches(stream.read_to_end(), *cluster.run_reference([body]))


def test_resume_after_the_window_is_refused_and_the_bill_remains(start_cluster):
    client = start_cluster(gateway_flag=["--resume-window=1"]).make_client()
    result = wait_for_status(client, SHORT_BODY, 200).parse_json()
    path = f"/v1/requests/{result['id']}"

    wait_until(lambda: client.request("GET", f"{path}/stream").status != 200, "the window's end")

    assert_error(client.request("GET", f"{path}/stream"), 410)
    assert client.get_json(path)["usage"] == result["usage"]
