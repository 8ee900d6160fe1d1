"""Once a client has seen a token, its next request finds the prefix that it was billed for."""

import pytest

from harness.expectations import assert_usage
from harness.load import NO_ADMISSION_LIMITS, wait_for_record
from harness.replication import open_session

BODY = {"max_tokens": 4, "ignore_eos": True, "seed": 1, "return_token_ids": True}
MESSAGE = list(range(900, 916))
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


def delay_commits(cluster):
    """Each commit takes 50 ms, far longer than a client needs to send its next request."""
    with open_session(cluster.read_description()["ledger_url"]) as session:
        session.run_sql("ALTER SYSTEM SET commit_delay = 50000")
        session.run_sql("ALTER SYSTEM SET commit_siblings = 0")
        session.run_sql("SELECT pg_reload_conf()")


def count_cached_tokens(client, prompt):
    usage = client.complete(BODY | {"prompt": prompt}).parse_json()["usage"]
    assert_usage(usage, BODY["max_tokens"])
    return usage["prompt_tokens_details"]["cached_tokens"]


@pytest.fixture
def slow_commit_cluster(start_cluster):
    cluster = start_cluster(gateways=2, orchestrators=3, orchestrator_flag=NO_ADMISSION_LIMITS)
    delay_commits(cluster)
    return cluster


@pytest.mark.sanitizer
def test_turn_after_a_whole_response_is_cached_on_any_gateway(slow_commit_cluster):
    clients = [slow_commit_cluster.make_client(gateway=index) for index in range(2)]

    with slow_commit_cluster.expect_cache_hits(8 * 203):
        for index in range(8):
            prompt = [400 + index] * 200
            [choice] = clients[0].complete(BODY | {"prompt": prompt}).parse_json()["choices"]

            next_prompt = prompt + choice["token_ids"] + MESSAGE
            assert count_cached_tokens(clients[index % 2], next_prompt) == 203


def test_prompt_is_cached_from_the_first_streamed_token(slow_commit_cluster):
    clients = [slow_commit_cluster.make_client(gateway=index) for index in range(2)]

    with slow_commit_cluster.expect_cache_hits(4 * 128):
        for index in range(4):
            prompt = [400 + index] * 128
            stream = clients[0].open_stream(BODY | {"prompt": prompt, "max_tokens": 3000})
            stream.read_tokens(1)

            assert count_cached_tokens(clients[index % 2], prompt + MESSAGE) == 128
            stream.close()


def test_prompt_is_cached_if_the_client_closes_at_the_first_token(start_cluster):
    cluster = start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS)
    delay_commits(cluster)
    client = cluster.make_client()

    def is_cached_after_close(prompt):
        stream = client.open_stream(BODY | {"prompt": prompt, "max_tokens": 3000}).read_tokens(1)
        stream.close()
        usage = wait_for_record(client, stream.request_id, "failed")["usage"]
        return usage["expert_calls"] > 0 and count_cached_tokens(client, prompt + MESSAGE) == 128

    # A stopped session waits only 0.6 s for its commit, which a busy disk can exceed.
    with cluster.expect_cache_hits(6 * 128):
        assert sum(is_cached_after_close([400 + index] * 128) for index in range(8)) >= 6
