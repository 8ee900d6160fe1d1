"""A reference to an answer of /v1/responses has the text that the client got, or gets 400."""

import base64

import pytest

from harness.constraints import make_tools
from harness.expectations import assert_error
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.load import NO_ADMISSION_LIMITS, kill_processes, wait_for_record
from harness.program import wait_until
from harness.replication import open_session
from harness.sdk import call_sdk
from harness.typed_events import read_events

PATH = "/v1/responses"
# The bias selects a token of whole characters, so that no text is withheld.
LONG_STREAM_BODY = {"input": "Hi", "max_output_tokens": 4000, "logit_bias": {"900": 100},
                    "stream": True}
SHORT_STREAM_BODY = LONG_STREAM_BODY | {"max_output_tokens": 5}
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.002"]
NEXT_TURN = {"temperature": 0, "max_output_tokens": 4, "return_token_ids": True}
QUESTION = {"role": "user", "content": "More"}
VERCEL_OPTIONS = {"model": "moe-tiny", "maxOutputTokens": 4000, "temperature": 0}


@pytest.fixture
def slow_cluster(start_cluster):
    """A stream of 4,000 tokens takes minutes."""
    return start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS)


def stop_response(client):
    """Closes a stream after some tokens, and returns its settled record."""
    connection = client.send_request("POST", PATH, LONG_STREAM_BODY)
    stream = read_events(connection)
    events = [next(stream) for _ in range(10)]
    stream.close()
    connection.close()
    return wait_for_record(client, events[0]["response"]["id"], "failed")


def make_next_turn(request_id):
    return NEXT_TURN | {"input": [{"type": "item_reference", "id": f"msg_{request_id}"}, QUESTION]}


def assert_next_turn_has_answer(cluster, response, text):
    [reference] = cluster.run_reference(
        [NEXT_TURN | {"input": [{"role": "assistant", "content": text}, QUESTION]}])
    assert response["token_ids"] == reference["token_ids"]
    assert response["usage"]["input_tokens"] == cluster.make_client().post_json("/tokenize", {
        "messages": [{"role": "assistant", "content": text}, QUESTION]})["count"]


def read_answer(client, body):
    """Returns the request id and the text of a whole stream."""
    events = list(read_events(client.send_request("POST", PATH, body)))
    return events[0]["response"]["id"], "".join(event.get("delta", "") for event in events)


def wait_for_resume_window_end(client, request_id):
    path = f"/v1/requests/{request_id}/stream?starting_after=4096"
    wait_until(lambda: client.request("GET", path).status == 410, "the end of the window")


def get_word(client):
    return client.post_json("/detokenize", {"tokens": [900]})["prompt"]


def test_vercel_chat_continues_after_its_stop_button(slow_cluster):
    record = call_sdk(slow_cluster.make_client(), "stopAndContinueVercelChat", VERCEL_OPTIONS)

    assert record["result"]["output_tokens"] == 1


def test_reference_to_a_stopped_stream_has_its_delivered_text(slow_cluster):
    client = slow_cluster.make_client()
    record = stop_response(client)
    body = make_next_turn(record["id"])

    response = client.post_json(PATH, body)

    [delivered] = slow_cluster.run_reference(
        [LONG_STREAM_BODY | {"max_output_tokens": record["usage"]["completion_tokens"]}])
    assert_next_turn_has_answer(slow_cluster, response, delivered["text"])
    assert_error(slow_cluster.make_client(tenant=1).request("POST", PATH, body), 400, "input[0].id")


def test_repeat_is_the_same_request_after_its_referenced_answer_has_grown(slow_cluster):
    client = slow_cluster.make_client()
    stream = read_events(client.send_request("POST", PATH, LONG_STREAM_BODY))
    request_id = next(stream)["response"]["id"]
    keyed_turn = ("POST", PATH, make_next_turn(request_id), {"Idempotency-Key": "a"})
    first = client.request(*keyed_turn).parse_json()
    next(event for event in stream if event.get("position") == first["usage"]["input_tokens"])
    client.post_json(f"/v1/requests/{request_id}/cancel")

    assert client.request(*keyed_turn).parse_json()["id"] == first["id"]


def test_repeat_with_a_referenced_answer_may_be_serialized_differently(client):
    request_ids = [client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"] for _ in range(2)]
    body, other_body = map(make_next_turn, request_ids)
    headers = {"Idempotency-Key": request_ids[0]}
    first = client.request("POST", PATH, body, headers).parse_json()

    repeat = client.request("POST", PATH, dict(reversed(body.items())), headers).parse_json()

    assert repeat["id"] == first["id"]
    assert client.request("POST", PATH, other_body, headers).status == 409


def test_repeat_is_the_same_request_after_its_referenced_answer_has_expired(cluster, client):
    request_id = client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"]
    body, headers = make_next_turn(request_id), {"Idempotency-Key": request_id}
    first = client.request("POST", PATH, body, headers).parse_json()
    with open_session(cluster.read_description()["ledger_url"]) as session:
        for table in ("streams", "payloads"):  # As at the end of the resume window.
            session.run_sql(f"DELETE FROM {table} WHERE id = '{request_id}'")

    repeat = client.request("POST", PATH, body, headers).parse_json()

    assert (repeat["id"], repeat["token_ids"]) == (first["id"], first["token_ids"])
    for stream in (False, True):
        response = client.request("POST", PATH, body | {"stream": stream},
                                  {"Idempotency-Key": f"new-{request_id}"})
        assert_error(response, 400, "input[0].id")


def test_answers_keep_their_text_after_the_resume_window(start_cluster):
    cluster = start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--resume-window=1")
    client = cluster.make_client()
    stopped = stop_response(client)
    lead_byte = client.post_json("/tokenize", {"prompt": "\u4e16"})["tokens"][-3]
    # A client that is stopped while it displays a complete answer drops the trailer too. The last
    # answer ends within a character.
    texts = dict([(stopped["id"], get_word(client) * stopped["usage"]["completion_tokens"]),
                  read_answer(client, SHORT_STREAM_BODY),
                  read_answer(client, SHORT_STREAM_BODY | {"logit_bias": {lead_byte: 100}})])
    unretained_ids = [read_answer(client, SHORT_STREAM_BODY | fields)[0]
                      for fields in ({"store": False}, {"stop": "never"})]
    unretained_ids.append(client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"])
    wait_for_resume_window_end(client, unretained_ids[-1])

    for request_id, text in texts.items():
        wait_for_resume_window_end(client, request_id)
        response = client.post_json(PATH, make_next_turn(request_id))
        assert_next_turn_has_answer(cluster, response, text)
    for request_id in unretained_ids:
        assert_error(client.request("POST", PATH, make_next_turn(request_id)), 400, "input[0].id")
    assert get_ledger(cluster).run_sql("SELECT count(*) FROM retained_outputs") == ["3"]


def test_reference_to_a_cancelled_stream_has_its_withheld_text(slow_cluster):
    client = slow_cluster.make_client()
    stream = read_events(client.send_request(
        "POST", PATH, LONG_STREAM_BODY | {"stop": get_word(client) + "!"}))
    events = [next(stream) for _ in range(10)]
    request_id = events[0]["response"]["id"]
    client.post_json(f"/v1/requests/{request_id}/cancel")
    events += stream

    response = client.post_json(PATH, make_next_turn(request_id))

    assert_next_turn_has_answer(slow_cluster, response,
                                "".join(event.get("delta", "") for event in events))


def test_reference_to_a_running_stream_has_all_text_that_was_read_before_it(slow_cluster):
    client = slow_cluster.make_client()
    stream = read_events(client.send_request("POST", PATH, LONG_STREAM_BODY))
    events = [next(stream) for _ in range(10)]
    text = "".join(event.get("delta", "") for event in events)

    response = client.post_json(PATH, make_next_turn(events[0]["response"]["id"]))

    assert response["usage"]["input_tokens"] >= client.post_json("/tokenize", {
        "messages": [{"role": "assistant", "content": text}, QUESTION]})["count"]


def test_reference_to_a_stopped_stream_gets_503_until_its_text_is_committed(slow_cluster):
    client = slow_cluster.make_client()
    connection = client.send_request("POST", PATH, LONG_STREAM_BODY)
    stream = read_events(connection)
    request_id = next(stream)["response"]["id"]
    with open_session(slow_cluster.read_description()["ledger_url"]) as session:
        session.run_sql(f"BEGIN; SELECT 1 FROM streams WHERE id = '{request_id}' FOR UPDATE")
        for _ in range(10):
            next(stream)
        stream.close()
        connection.close()

        early_response = client.request("POST", PATH, make_next_turn(request_id))

    assert early_response.parse_json(503)["error"]["retryable"]
    token_count = wait_for_record(client, request_id, "failed")["usage"]["completion_tokens"]
    assert_next_turn_has_answer(slow_cluster, client.post_json(PATH, make_next_turn(request_id)),
                                get_word(client) * token_count)


@pytest.mark.parametrize("statement", [
    # As after the replay of a spool, which has a count but no tokens.
    "UPDATE streams SET tokens = substr(tokens, 1, 4)",
    "UPDATE requests SET model_fingerprint = 1, status = 'failed'"])
def test_reference_to_an_answer_whose_text_is_unknown_gets_400(cluster, client, statement):
    request_id = client.post_json(PATH, NEXT_TURN | {"input": "Hi"})["id"]
    wait_for_record(client, request_id, "completed")
    get_ledger(cluster).run_sql(f"{statement} WHERE id = '{request_id}'")

    response = client.request("POST", PATH, make_next_turn(request_id))

    assert_error(response, 400, "input[0].id")


def test_reference_is_refused_once_a_spool_has_reported_later_tokens(slow_cluster):
    client = slow_cluster.make_client()
    stream = read_events(client.send_request("POST", PATH, LONG_STREAM_BODY))
    request_id = next(stream)["response"]["id"]
    # As the replay of a spool does while the request is still `running`.
    get_ledger(slow_cluster).run_sql(
        f"SELECT record_token_count(streams, 4000) FROM streams WHERE id = '{request_id}'")

    response = client.request("POST", PATH, make_next_turn(request_id))

    assert_error(response, 400, "input[0].id")
    assert client.get_json(f"/v1/requests/{request_id}")["status"] == "running"


@mark_known_issue("a spool has the number of delivered tokens, but not the tokens")
def test_reference_resolves_after_a_spool_has_reported_later_tokens(slow_cluster):
    client = slow_cluster.make_client()
    stream = read_events(client.send_request("POST", PATH, LONG_STREAM_BODY))
    request_id = next(stream)["response"]["id"]
    get_ledger(slow_cluster).run_sql(
        f"SELECT record_token_count(streams, 3000) FROM streams WHERE id = '{request_id}'")

    response = client.request("POST", PATH, make_next_turn(request_id))

    with check_known_issue():
        assert response.status == 200


@mark_known_issue("the resume of a completed request records no tokens")
def test_reference_resolves_after_the_resume_of_a_stream_that_a_spool_completed(cluster, client):
    request_id, _ = read_answer(client, SHORT_STREAM_BODY)
    get_ledger(cluster).run_sql(  # As after the replay of a spool.
        f"UPDATE streams SET tokens = substr(tokens, 1, 4) WHERE id = '{request_id}'")
    events = list(read_events(client.send_request("GET", f"/v1/requests/{request_id}/stream")))
    assert events[-1]["response"]["usage"]["output_tokens"] == 5

    response = client.request("POST", PATH, make_next_turn(request_id))

    with check_known_issue():
        assert response.status == 200


@mark_known_issue("a retained output has no tools, which the parsing of its calls needs")
def test_reference_to_a_call_resolves_after_the_resume_window(start_cluster):
    client = start_cluster(gateway_flag="--resume-window=1").make_client()
    events = list(read_events(client.send_request("POST", PATH, {
        "input": "Hi", "seed": 1, "tools": make_tools(True), "tool_choice": "required",
        "parallel_tool_calls": False, "stream": True})))
    [call] = events[-1]["response"]["output"]
    wait_for_resume_window_end(client, events[-1]["response"]["id"])

    response = client.request("POST", PATH, NEXT_TURN | {"input": [
        {"type": "item_reference", "id": call["id"]},
        {"type": "function_call_output", "call_id": call["call_id"], "output": "1"}]})

    with check_known_issue():
        assert response.status == 200


@mark_known_issue("a reference without the ledger needs the text in the id")
def test_item_id_does_not_contain_its_text(client):
    [item] = client.post_json(PATH, SHORT_STREAM_BODY | {"stream": False})["output"]

    suffix = base64.urlsafe_b64decode(item["id"].partition(".")[2] + "==")

    with check_known_issue():
        assert get_word(client).encode() not in suffix


def test_failed_stream_has_a_trailer_with_its_text(start_cluster):
    cluster = start_cluster(expert_host_flag=SLOW_CALL_FLAGS, orchestrator_flag=NO_ADMISSION_LIMITS,
                            no_restart=True, gateway_flag="--recovery-timeout=1")
    stream = read_events(cluster.make_client().send_request("POST", PATH, LONG_STREAM_BODY))
    events = [next(stream) for _ in range(10)]

    kill_processes(cluster.get_pids("orchestrator"))
    events += stream

    assert [event["type"] for event in events[-2:]] == ["response.output_item.done", "error"]
    items = [{"id": events[2]["item"]["id"]}, {"id": events[-2]["item"]["id"]}]
    message = {"role": "assistant", "content": "".join(event.get("delta", "") for event in events)}
    by_reference, whole = cluster.run_reference(
        [NEXT_TURN | {"input": [*answer, QUESTION]} for answer in (items, [message])])
    assert by_reference == whole
