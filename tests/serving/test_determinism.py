"""Tokens and logprobs do not depend on thread counts, block size or placement."""

import pytest

from harness.expectations import assert_stream_matches
from harness.load import NO_ADMISSION_LIMITS

# Prompts from one token to several prefill chunks, on different topics.
BODIES = [{"prompt": [300 + 700 * index + offset % 200 for offset in range(length)],
           "max_tokens": 16, "temperature": index % 2, "seed": index, "logprobs": 0,
           "ignore_eos": True}
          for index, length in enumerate([1, 2, 33, 100, 257, 1100])]


@pytest.mark.parametrize("block_size, expert_hosts, orchestrators, thread_count", [
    (1, 5, 1, 1), (4, 3, 2, 3), (16, 2, 1, 2), (64, 1, 1, 5)])
def test_cluster_matches_reference(start_cluster, block_size, expert_hosts, orchestrators,
                                   thread_count):
    threads_flag = f"--threads={thread_count}"
    cluster = start_cluster(block_size=block_size, expert_hosts=expert_hosts,
                            orchestrators=orchestrators, expert_host_flag=threads_flag,
                            orchestrator_flag=[threads_flag, *NO_ADMISSION_LIMITS])
    client = cluster.make_client()

    streams = [client.open_stream(body) for body in BODIES]

    for stream, reference in zip(streams, cluster.run_reference(BODIES)):
        assert_stream_matches(stream.read_to_end(), reference)
        assert [event["choices"][0]["logprobs"]["token_logprobs"][0]
                for event in stream.token_events] == reference["logprobs"]["token_logprobs"]
