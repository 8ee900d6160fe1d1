"""What a stream does while the ledger cannot commit its deliveries."""

import contextlib
import socket

from harness.expectations import count_expert_calls
from harness.load import (NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes, kill_processes,
                          wait_for_record)
from harness.program import wait_until

PROMPT = [300 + index % 500 for index in range(2049)]
BODY = {"prompt": PROMPT, "ignore_eos": True, "seed": 1}


def wait_for_prefill(cluster, token_count):
    wait_until(lambda: any(report["prefilled_tokens_total"] >= token_count for report in
                           cluster.fetch_reports("orchestrator", gateway=1).values()),
               f"the prefill of {token_count} tokens")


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
    # The killed gateway's checkpoint may have waited in PostgreSQL's socket.
    record = other_client.request("POST", f"/v1/requests/{stream.request_id}/cancel").parse_json()
    is_billed = record["usage"]["expert_calls"] >= count_expert_calls(2049, 0, 1)

    usage = other_client.open_stream(BODY | {"max_tokens": 4}).read_to_end().usage
    repeat_usage = other_client.open_stream(BODY | {"max_tokens": 4}).read_to_end().usage

    assert usage["expert_calls"] == count_expert_calls(2049, 2048 * is_billed, 4)
    assert repeat_usage["expert_calls"] == count_expert_calls(2049, 2048, 4)
    wait_for_prefill(cluster, 2 * 2048)


def test_the_prompt_of_a_running_request_without_a_bill_is_not_cached(start_cluster):
    # A token takes at least 24 ms, and a body is billed only at its end.
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.001"])
    client, other_client = cluster.make_client(gateway=0), cluster.make_client(gateway=1)
    with contextlib.closing(client.send_request("POST", "/v1/completions",
                                                BODY | {"max_tokens": 2000})):
        [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the accept")
        wait_for_prefill(cluster, 2048)

        usage = other_client.open_stream(BODY | {"max_tokens": 4}).read_to_end().usage

        assert client.get_json(f"/v1/requests/{record['id']}")["status"] == "running"
    assert usage["expert_calls"] == count_expert_calls(2049, 0, 4)
    wait_for_prefill(cluster, 2 * 2048)


def test_a_client_that_closes_with_an_unread_second_token_pays_for_the_prompt(start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    expert_host_pids = cluster.get_pids("expert-host")
    client.complete(SHORT_BODY).parse_json()

    for _ in range(5):
        with freeze_processes(expert_host_pids):
            stream = client.open_stream({"prompt": [1, 2, 3], "max_tokens": 3000,
                                         "ignore_eos": True, "return_token_ids": False})
            client_socket = stream.connection.sock
            # Delays acknowledgements, as on a reused connection.
            client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        while (data := client_socket.recv(65536, socket.MSG_PEEK)).count(b"data: ") < 2:
            assert data
        client_socket.recv(data.rindex(b"data: "))
        stream.close()

        assert wait_for_record(client, stream.request_id, "failed")["usage"]["expert_calls"] > 0


def test_a_silent_stream_sends_keep_alive_comments(start_cluster):
    cluster = start_cluster()
    with freeze_processes(cluster.get_pids("expert-host")):
        response = cluster.make_client().send_request(
            "POST", "/v1/completions", BODY | {"max_tokens": 1, "stream": True}).getresponse()
        assert [response.readline() for _ in range(4)] == 2 * [b": keep-alive\n", b"\n"]

    assert response.read().endswith(b"data: [DONE]\n\n")
