"""Penalties and logit_bias across a failover. test_reference.py checks their arithmetic."""

from harness.load import LONG_BODY, kill_processes


def test_tokens_match_the_reference_after_a_failover(start_cluster):
    cluster = start_cluster()
    plain_body = LONG_BODY | {"max_tokens": 1000}
    body = plain_body | {"frequency_penalty": 0.3, "presence_penalty": 0.6,
                         "logit_bias": {"900": 8}, "repetition_penalty": 1.2, "min_p": 0.01,
                         "min_tokens": 900}

    stream = cluster.make_client().open_stream(body).read_tokens(30)
    kill_processes(cluster.get_pids("orchestrator"))
    stream.read_to_end()

    reference, plain_reference = cluster.run_reference([body, plain_body])
    assert stream.token_ids == reference["token_ids"] != plain_reference["token_ids"]
    assert cluster.sum_counter("gateway", "failovers_total") >= 1
