"""An orchestrator of the previous release refuses what it would generate differently."""

import subprocess

import psutil
import pytest

from harness.choices import assert_choices_match
from harness.constraints import PERSON_SCHEMA, make_format_fields
from harness.load import SHORT_BODY, kill_processes, wait_for_status
from harness.program import PREVIOUS_BINARY, wait_until


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs `make build/previous/moeserve`")
def test_new_parameters_are_refused_and_not_ignored(start_cluster):
    cluster = start_cluster(no_restart=True, no_pinning=True, gateway_flag="--recovery-timeout=1")
    client = cluster.make_client()
    orchestrator, = cluster.get_processes("orchestrator")
    kill_processes([orchestrator["pid"]])
    wait_until(lambda: not psutil.pid_exists(orchestrator["pid"]), "the orchestrator's exit")

    with subprocess.Popen([PREVIOUS_BINARY, *orchestrator["command"][1:]]) as process:
        try:
            wait_for_status(client, SHORT_BODY, 200)
            for fields in [make_format_fields(PERSON_SCHEMA), {"min_p": 0.5}, {"min_tokens": 1},
                           {"repetition_penalty": 2}, {"stop_token_ids": [7]},
                           {"prompt_logprobs": 0}, {"echo": True, "logprobs": 0, "max_tokens": 0},
                           make_format_fields(PERSON_SCHEMA) | {"presence_penalty": 1}]:
                assert client.complete(SHORT_BODY | fields).status == 503
            # The gateway implements these.
            body = SHORT_BODY | {"n": 2, "echo": True, "seed": 1, "return_token_ids": True}
            assert_choices_match(wait_for_status(client, body, 200).parse_json()["choices"],
                                 *cluster.run_reference([body]))
        finally:
            process.kill()
