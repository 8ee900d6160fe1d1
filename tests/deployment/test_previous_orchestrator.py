"""An orchestrator of the previous release gives the same tokens, or refuses the request."""

import contextlib
import itertools
import subprocess
import uuid

import psutil
import pytest

from harness.choices import assert_choices_match
from harness.constraints import PERSON_SCHEMA, make_format_fields
from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes, wait_for_status
from harness.program import PREVIOUS_BINARY, wait_until

pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY.exists(),
                                reason="needs `make build/previous/moeserve`")

BODY = SHORT_BODY | {"n": 2, "seed": 1, "return_token_ids": True}
SCHEMA_BODY = BODY | make_format_fields(PERSON_SCHEMA) | {"max_tokens": 30, "ignore_eos": False}
CLUSTER_OPTIONS = {"no_restart": True, "no_pinning": True, "orchestrator_flag": NO_ADMISSION_LIMITS}


@contextlib.contextmanager
def run_previous_orchestrator(orchestrator):
    kill_processes([orchestrator["pid"]])
    wait_until(lambda: not psutil.pid_exists(orchestrator["pid"]), "the orchestrator's exit")
    with subprocess.Popen([PREVIOUS_BINARY, *orchestrator["command"][1:]]) as process:
        try:
            yield
        finally:
            process.kill()


def test_previous_orchestrator_gives_the_tokens_of_the_reference(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    client = cluster.make_client()

    with run_previous_orchestrator(*cluster.get_processes("orchestrator")):
        wait_for_status(client, SHORT_BODY, 200)
        for fields in [{}, {"min_p": 0.5}, {"min_tokens": 1}, {"repetition_penalty": 2},
                       {"stop_token_ids": [7]}, {"presence_penalty": 1}, {"prompt_logprobs": 0},
                       {"echo": True, "logprobs": 0, "max_tokens": 0}]:
            body = BODY | fields
            assert_choices_match(client.complete(body).parse_json()["choices"],
                                 *cluster.run_reference([body]))
        # A grammar can have a newer format.
        response = client.complete(SCHEMA_BODY)
        if response.status != 503:
            assert_choices_match(response.parse_json()["choices"],
                                 *cluster.run_reference([SCHEMA_BODY]))


def test_schema_reaches_the_only_upgraded_orchestrator(start_cluster):
    cluster = start_cluster(orchestrators=6, **CLUSTER_OPTIONS)
    client = cluster.make_client()
    # Their prefixes differ, so that they are spread over the orchestrators.
    prompts = (uuid.uuid4().hex for _ in itertools.count())

    def has_every_orchestrator_served():
        client.complete(SHORT_BODY | {"prompt": next(prompts)})
        reports = cluster.fetch_reports("orchestrator").values()
        return sum(report["generated_tokens_total"] > 0 for report in reports) == 6

    with contextlib.ExitStack() as stack:
        for orchestrator in cluster.get_processes("orchestrator")[1:]:
            stack.enter_context(run_previous_orchestrator(orchestrator))
        wait_until(has_every_orchestrator_served, "a request on each orchestrator")

        statuses = [client.complete(SCHEMA_BODY | {"prompt": next(prompts), "max_tokens": 2}).status
                    for _ in range(40)]

    assert statuses == [200] * 40
