"""An orchestrator of the previous release refuses what it would generate differently."""

import subprocess

import psutil
import pytest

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
                           make_format_fields(PERSON_SCHEMA) | {"presence_penalty": 1}]:
                assert client.complete(SHORT_BODY | fields).status == 503
            wait_for_status(client, SHORT_BODY, 200)
        finally:
            process.kill()
