"""A request keeps the grammar of the release that accepted it."""

import contextlib
import json
import subprocess

import psutil
import pytest

from harness.checkpoints import (MESSAGE_END, MESSAGE_START, import_checkpoint, make_config,
                                 write_checkpoint)
from harness.constraints import (PERSON_SCHEMA, make_format_fields, make_object_schema, make_tool,
                                 make_tools)
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes, wait_for_record
from harness.program import PREVIOUS_BINARY, wait_until

pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY.exists(),
                                reason="needs `make build/previous/moeserve`")

CLUSTER_OPTIONS = {"no_restart": True, "no_pinning": True, "gateways": 2,
                   "orchestrator_flag": NO_ADMISSION_LIMITS}
KEY_HEADER = {"Idempotency-Key": "key"}
CHAT = {"messages": [{"role": "user", "content": "Describe someone."}], "max_tokens": 300}
SCHEMA = make_object_schema(
    person=PERSON_SCHEMA, number={"type": "number", "minimum": 0}, any={"type": "object"},
    url={"type": "string", "format": "uri"},
    tags={"type": "array", "uniqueItems": True, "minItems": 3, "items": {"type": "string"}})
BODIES = [CHAT | make_format_fields(SCHEMA) | {"seed": 1},
          CHAT | make_format_fields(SCHEMA) | {"tools": make_tools(), "temperature": 0},
          CHAT | {"tools": make_tools(), "tool_choice": "required", "seed": 2}]


def is_serving(client):
    with contextlib.suppress(ConnectionRefusedError):
        return client.complete(SHORT_BODY | {"prompt": "Hi"}).status == 200


@contextlib.contextmanager
def run_previous_gateway(cluster):
    """Replaces the first gateway."""
    gateway = cluster.get_processes("gateway")[0]
    kill_processes([gateway["pid"]])
    wait_until(lambda: not psutil.pid_exists(gateway["pid"]), "the gateway's exit")
    with subprocess.Popen([PREVIOUS_BINARY, *gateway["command"][1:]]) as process:
        try:
            client = cluster.make_client()
            wait_until(lambda: is_serving(client), "a completion")
            yield client
        finally:
            process.kill()


def run_previous_reference(cluster, body):
    return json.loads(subprocess.check_output(
        [PREVIOUS_BINARY, "reference", "--model-dir", cluster.read_description()["model_dir"]],
        input=json.dumps(body) + "\n", text=True))


def test_request_of_the_previous_release_is_resumed_and_repeated(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    client = cluster.make_client(gateway=1)

    with run_previous_gateway(cluster) as previous_client:
        for index, body in enumerate(BODIES):
            headers = {"Idempotency-Key": str(index)}
            stream = previous_client.open_stream(body, headers).read_tokens(3)
            stream.close()

            resumed = client.resume_stream(stream.request_id, 2).read_to_end()
            repeated = client.open_stream(body, headers).read_to_end()

            expected = run_previous_reference(cluster, body)["token_ids"]
            assert stream.token_ids + resumed.token_ids == repeated.token_ids == expected
            assert client.complete(body | {"stream": True, "seed": 9}, headers).status == 409

        # The previous release refuses a newer grammar, and the request stays intact.
        stream = client.open_stream(BODIES[0]).read_tokens(3)
        assert previous_client.request(
            "GET", f"/v1/requests/{stream.request_id}/stream").status == 500
        assert stream.read_to_end().token_ids == cluster.run_reference(BODIES[:1])[0]["token_ids"]


def test_call_of_the_previous_release_keeps_its_id(start_cluster, tmp_path):
    chat_format = {role: [f"{role}:", "<|im_end|>"] for role in ("system", "user", "assistant")}
    (tmp_path / "format.json").write_text(json.dumps(chat_format | {"tools": {
        "layout": "messages", "markers": ["<|im_start|>", "<c>"], "list": ["L:", "<|im_end|>"],
        "result": ["R:", "<|im_end|>"], "calls": ["[", "(", "), ", ")]"]}}))
    checkpoint = write_checkpoint(tmp_path / "a", make_config("mixtral", eos_token_id=MESSAGE_END))
    cluster = start_cluster(model_dir=import_checkpoint(
        checkpoint, f"--chat-format={tmp_path / 'format.json'}"), **CLUSTER_OPTIONS)
    # The bias selects the control token in place of the text marker.
    body = CHAT | {"tools": [make_tool({"name": "f"})], "tool_choice": "required", "seed": 1,
                   "logit_bias": {MESSAGE_START: 100}}
    with run_previous_gateway(cluster) as previous_client:
        [choice] = previous_client.complete(body, KEY_HEADER).parse_json()["choices"]

    [repeat] = cluster.make_client(gateway=1).complete(body, KEY_HEADER).parse_json()["choices"]

    assert repeat["message"]["tool_calls"] == choice["message"]["tool_calls"]


@pytest.fixture
def keyed_request(start_cluster):
    """A cluster, and the id of the previous release's request with BODIES[0] and KEY_HEADER."""
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with run_previous_gateway(cluster) as previous_client:
        request_id = previous_client.complete(BODIES[0], KEY_HEADER).parse_json()["id"]
        wait_for_record(previous_client, request_id, "completed")
    return cluster, request_id


@mark_known_issue("the previous release stored a compiled grammar, and no hash of its schema")
def test_key_of_the_previous_release_conflicts_with_another_schema(keyed_request):
    cluster, _ = keyed_request

    response = cluster.make_client(gateway=1).complete(
        BODIES[0] | make_format_fields(PERSON_SCHEMA), KEY_HEADER)

    with check_known_issue():
        assert response.status == 409


@mark_known_issue("only the body's hash remains, and it covers the previous release's grammar")
def test_repeat_of_an_expired_request_of_the_previous_release_gets_410(keyed_request):
    cluster, request_id = keyed_request
    for table in ("streams", "payloads"):  # As at the end of the resume window.
        get_ledger(cluster).run_sql(f"DELETE FROM {table} WHERE id = '{request_id}'")

    response = cluster.make_client(gateway=1).complete(BODIES[0], KEY_HEADER)

    with check_known_issue():
        assert response.status == 410
