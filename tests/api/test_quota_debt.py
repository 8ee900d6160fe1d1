"""An accepted request can complete although its quota debt outlasts the resume window."""

import threading
import time

import pytest

from harness.expectations import count_expert_calls
from harness.ledger import get_ledger
from harness.load import LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes, wait_for_record
from harness.program import wait_until

RESUME_WINDOW_SECONDS = 4
DEBT_SECONDS = 9  # Above the window plus the 2 s between two runs of maintenance.
QUOTA_BURST_SECONDS = 2
PROMPT_LENGTH = 2000
BODY = {"max_tokens": 20, "ignore_eos": True, "seed": 5}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS,
                         gateway_flag=f"--resume-window={RESUME_WINDOW_SECONDS}")


def create_tenant(cluster, prompt_count):
    """Returns a client whose tenant repays that many prompts in DEBT_SECONDS."""
    call_count = prompt_count * count_expert_calls(PROMPT_LENGTH, 0, 1)
    return cluster.create_tenant(
        expert_calls_per_second=call_count // (DEBT_SECONDS + QUOTA_BURST_SECONDS))


def interrupt_request(cluster, client, body, headers=None):
    """Returns the ids of the prompts, once they have failed before their first tokens."""
    def list_ids(status):
        records = client.get_json("/v1/requests")["data"]
        ids = [record["id"] for record in records if record["status"] == status]
        return len(ids) == len(body["prompt"]) and ids

    with freeze_processes(cluster.get_pids("expert-host")):
        connection = client.send_request("POST", "/v1/completions", body, headers)
        wait_until(lambda: list_ids("running"), "the acceptance")
        connection.close()
        return wait_until(lambda: list_ids("failed"), "the failure")


def retry_until_admitted(client, *request):
    """Follows the retry hints of 429s, and reads the response to its end."""
    start_time = time.monotonic()
    while (response := client.request(*request)).status == 429:
        assert time.monotonic() - start_time < 60
        time.sleep(int(response.headers["Retry-After"]))
    assert response.status == 200, response.content
    assert time.monotonic() - start_time > RESUME_WINDOW_SECONDS + 2  # It did not evade the quota.


def test_resume_outlasts_its_own_debt_and_expires_after_its_last_attempt(cluster):
    client = create_tenant(cluster, prompt_count=1)
    [request_id] = interrupt_request(
        cluster, client, BODY | {"prompt": [[900] * PROMPT_LENGTH], "stream": True})
    other_tenant = cluster.create_tenant(expert_calls_per_second=0)
    request = ("GET", f"/v1/requests/{request_id}/stream")

    retry_until_admitted(client, *request)

    record = client.get_json(f"/v1/requests/{request_id}")
    assert record["status"] == "completed"
    assert record["usage"]["expert_calls"] == count_expert_calls(PROMPT_LENGTH, 0, 20)
    # The refusals of another tenant keep no prompt.
    wait_until(lambda: other_tenant.request(*request).status == 429
               and get_ledger(cluster).run_sql("SELECT count(*) FROM payloads") == ["0"],
               "the deletion of the prompt")


def test_repeat_of_an_array_outlasts_its_own_debt(cluster):
    client = create_tenant(cluster, prompt_count=2)
    body = BODY | {"prompt": [[token] * PROMPT_LENGTH for token in (901, 902)]}
    headers = {"Idempotency-Key": "array"}
    request_ids = interrupt_request(cluster, client, body, headers)

    retry_until_admitted(client, "POST", "/v1/completions", body, headers)

    for request_id in request_ids:
        wait_for_record(client, request_id, "completed")
    usage = client.get_json("/v1/usage")
    assert (usage["requests"], usage["completion_tokens"]) == (2, 40)


def test_resume_of_choices_outlasts_a_lack_of_some_slots(cluster):
    client = cluster.create_tenant(max_streams=4)
    [request_id] = interrupt_request(
        cluster, client, BODY | {"prompt": [[900]], "n": 4, "stream": True})
    other_stream = client.open_stream(LONG_BODY | {"logprobs": 20}).read_tokens(1)
    timer = threading.Timer(DEBT_SECONDS, other_stream.close)
    timer.start()

    retry_until_admitted(client, "GET", f"/v1/requests/{request_id}/stream")

    timer.join()
    wait_for_record(client, request_id, "completed")


def test_repeat_outlasts_a_debt_of_cpu_time(cluster):
    client = cluster.create_tenant(expert_calls_per_second=5000)
    request = ("POST", "/v1/completions", BODY | {"prompt": [900]}, {"Idempotency-Key": "key"})
    assert client.request(*request).status == 200
    # Each entry of each prompt counts as 0.5 microseconds, and the tenant has 0.5% of a core.
    logit_bias = {str(token): -1 for token in range(6500)}
    client.complete({"prompt": [[1]] * 32, "max_tokens": 1, "logit_bias": logit_bias}).parse_json()

    retry_until_admitted(client, *request)
