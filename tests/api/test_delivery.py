"""What a stream does while the ledger cannot commit its deliveries."""

import contextlib

from harness.expectations import count_expert_calls
from harness.load import freeze_processes, kill_processes
from harness.program import wait_until

PROMPT = [300 + index % 500 for index in range(2049)]
BODY = {"prompt": PROMPT, "ignore_eos": True, "seed": 1}


def test_a_prompt_is_not_cached_before_its_bill_is_committed(start_cluster):
    cluster = start_cluster(gateways=2, no_restart=True)
    client, other_client = cluster.make_client(gateway=0), cluster.make_client(gateway=1)
    with contextlib.ExitStack() as ledger_outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = client.open_stream(BODY | {"max_tokens": 2000})
            ledger_outage.enter_context(cluster.freeze_postgres())
        stream.read_tokens(4)
        kill_processes(cluster.get_pids("gateway")[:1])
    wait_until(lambda: other_client.request("GET", "/health").status == 200, "the ledger")

    usage = other_client.open_stream(BODY | {"max_tokens": 4}).read_to_end().usage
    repeat_usage = other_client.open_stream(BODY | {"max_tokens": 4}).read_to_end().usage

    # The killed gateway's checkpoint may have waited in PostgreSQL's socket.
    record = other_client.request("POST", f"/v1/requests/{stream.request_id}/cancel").parse_json()
    is_billed = record["usage"]["expert_calls"] >= count_expert_calls(2049, 0, 1)
    assert usage["expert_calls"] in (count_expert_calls(2049, 0, 4),
                                     count_expert_calls(2049, 2048 * is_billed, 4))
    assert repeat_usage["expert_calls"] == count_expert_calls(2049, 2048, 4)
    wait_until(lambda: any(report["prefilled_tokens_total"] >= 2 * 2048 for report in
                           cluster.fetch_reports("orchestrator", gateway=1).values()),
               "the second prefill of the prompt")


def test_a_silent_stream_sends_keep_alive_comments(start_cluster):
    cluster = start_cluster()
    with freeze_processes(cluster.get_pids("expert-host")):
        response = cluster.make_client().send_request(
            "POST", "/v1/completions", BODY | {"max_tokens": 1, "stream": True}).getresponse()
        assert [response.readline() for _ in range(4)] == 2 * [b": keep-alive\n", b"\n"]

    assert response.read().endswith(b"data: [DONE]\n\n")
