"""/v1/responses through the official Python SDK, which Debian lacks: `make test-python-sdk`."""

import pytest

from harness.load import kill_processes

openai = pytest.importorskip("openai", minversion="2")

BODY = {"model": "moe-tiny", "input": "Hi", "max_output_tokens": 9, "temperature": 0}
LONG_STREAM_BODY = BODY | {"max_output_tokens": 4000, "stream": True,
                           "extra_body": {"ignore_eos": True}}
# Keeps a stream running, although the SDK's socket could buffer all of it.
SLOW_EXPERTS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


def make_sdk_client(client):
    return openai.OpenAI(base_url=client.base_url + "/v1", api_key=client.api_key,
                         http_client=openai.DefaultHttpxClient(trust_env=False))


def test_two_turns_match_the_reference(cluster, client):
    responses = make_sdk_client(client).responses
    question = {"role": "user", "content": "More"}

    first = responses.create(**BODY)
    events = list(responses.create(**BODY | {"input": [*first.output, question]}, stream=True))

    answer = {"role": "assistant", "content": first.output_text}
    references = cluster.run_reference([BODY, BODY | {"input": [answer, question]}])
    assert [(response.output_text, response.usage.expert_calls)
            for response in [first, events[-1].response]] == [
        (reference["text"], reference["expert_calls"]) for reference in references]
    for model in [first, *events]:
        type(model).model_validate(model.to_dict())  # The SDK itself validates nothing.


def test_stream_helper_returns_the_completed_response(cluster, client):
    stop = {"stop": cluster.run_reference([BODY])[0]["text"][-4:]}

    with make_sdk_client(client).responses.stream(**BODY, extra_body=stop) as stream:
        response = stream.get_final_response()

    assert response.status == "completed"
    assert response.output_text == cluster.run_reference([BODY | stop])[0]["text"]


def test_unsupported_parameter_raises_a_typed_error(client):
    with pytest.raises(openai.BadRequestError) as error:
        make_sdk_client(client).responses.create(**BODY, previous_response_id="resp-1")

    assert error.value.param == "previous_response_id"


def test_cancel_ends_a_stream_and_a_failure_raises(start_cluster):
    cluster = start_cluster(no_restart=True, gateway_flag="--recovery-timeout=1",
                            expert_host_flag=SLOW_EXPERTS)
    client = cluster.make_client()
    responses = make_sdk_client(client).responses

    stream = responses.create(**LONG_STREAM_BODY)
    client.post_json(f"/v1/requests/{next(stream).response.id}/cancel")
    assert list(stream)[-1].response.status == "cancelled"

    stream = responses.create(**LONG_STREAM_BODY)
    kill_processes(cluster.get_pids("orchestrator"))
    with pytest.raises(openai.APIError) as error:
        list(stream)
    assert error.value.code == "generation_failed" and error.value.body["retryable"]
