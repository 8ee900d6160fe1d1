"""An orchestrator of the previous release gives the same tokens, or refuses the request."""

import subprocess

import psutil
import pytest

from harness.choices import assert_choices_match
from harness.constraints import PERSON_SCHEMA, make_format_fields
from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes, wait_for_status
from harness.program import PREVIOUS_BINARY, wait_until

BODY = SHORT_BODY | {"n": 2, "seed": 1, "return_token_ids": True}


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs `make build/previous/moeserve`")
def test_previous_orchestrator_gives_the_tokens_of_the_reference(start_cluster):
    cluster = start_cluster(no_restart=True, no_pinning=True, orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    orchestrator, = cluster.get_processes("orchestrator")
    kill_processes([orchestrator["pid"]])
    wait_until(lambda: not psutil.pid_exists(orchestrator["pid"]), "the orchestrator's exit")

    with subprocess.Popen([PREVIOUS_BINARY, *orchestrator["command"][1:]]) as process:
        try:
            wait_for_status(client, SHORT_BODY, 200)
            for fields in [{}, {"min_p": 0.5}, {"min_tokens": 1}, {"repetition_penalty": 2},
                           {"stop_token_ids": [7]}, {"presence_penalty": 1}, {"prompt_logprobs": 0},
                           {"echo": True, "logprobs": 0, "max_tokens": 0}]:
                body = BODY | fields
                assert_choices_match(client.complete(body).parse_json()["choices"],
                                     *cluster.run_reference([body]))
            # A grammar can have a newer format.
            body = BODY | make_format_fields(PERSON_SCHEMA) | {
                "max_tokens": 30, "ignore_eos": False}
            response = client.complete(body)
            if response.status != 503:
                assert_choices_match(response.parse_json()["choices"],
                                     *cluster.run_reference([body]))
        finally:
            process.kill()
