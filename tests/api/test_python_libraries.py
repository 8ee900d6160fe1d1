"""Default calls of Python's client libraries, with schemas and tools: `make test-python-sdk`."""

import asyncio
import datetime
import json
import os
import subprocess
import sys
from typing import Literal

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import NO_ADMISSION_LIMITS, wait_for_record
from harness.program import TIMEOUT_SECONDS

# Otherwise these libraries contact their makers.
os.environ |= {"LITELLM_LOCAL_MODEL_COST_MAP": "True", "OPENAI_AGENTS_DISABLE_TRACING": "1",
               "LANGSMITH_TRACING": "false"}
agents = pytest.importorskip("agents")
langchain_core_messages = pytest.importorskip("langchain_core.messages")
langchain_core_tools = pytest.importorskip("langchain_core.tools")
langchain_openai = pytest.importorskip("langchain_openai")
litellm = pytest.importorskip("litellm")
openai = pytest.importorskip("openai", minversion="2")
pydantic = pytest.importorskip("pydantic")

MODEL = "moe-tiny"
QUESTION = {"role": "user", "content": "Who lives in Oslo?"}


class Address(pydantic.BaseModel):
    city: str
    kind: Literal["home", "work"]


class Person(pydantic.BaseModel):
    """A person."""

    name: str
    age: int = pydantic.Field(ge=0, le=120)
    birthday: datetime.date
    address: Address = pydantic.Field(description="Where the person lives.")
    earlier_addresses: list[Address]
    height: float | None


def find_person(city: str, limit: int = 1) -> str:
    """Returns who lives in a city."""
    return "Ada"


@pytest.fixture
def connection(client):
    return {"base_url": client.base_url + "/v1", "api_key": client.api_key}


def test_sdk_parses_outputs(connection):
    sdk = openai.OpenAI(**connection)
    chat = {"model": MODEL, "messages": [QUESTION], "response_format": Person}
    request = {"model": MODEL, "input": [QUESTION], "text_format": Person}

    results = [sdk.chat.completions.parse(**chat).choices[0].message.parsed,
               sdk.responses.parse(**request).output_parsed]
    with sdk.chat.completions.stream(**chat) as stream:
        results.append(stream.get_final_completion().choices[0].message.parsed)
    with sdk.responses.stream(**request) as stream:
        results.append(stream.get_final_response().output_parsed)

    assert [type(result) for result in results] == [Person] * 4


def test_sdk_parses_calls_and_sends_them_back(connection):
    sdk = openai.OpenAI(**connection)
    common = {"model": MODEL, "tools": [openai.pydantic_function_tool(Address)]}

    with sdk.chat.completions.stream(**common, messages=[QUESTION],
                                     tool_choice="required") as stream:
        message = stream.get_final_completion().choices[0].message
    with sdk.responses.stream(**common, input=[QUESTION], tool_choice="required") as stream:
        response = stream.get_final_response()
    answer = sdk.chat.completions.create(**common, max_tokens=2, messages=[QUESTION, message, *(
        {"role": "tool", "tool_call_id": call.id, "content": "Ada"}
        for call in message.tool_calls)])
    tools = [tool.to_dict() for tool in response.tools]
    second_response = sdk.responses.create(model=MODEL, tools=tools, max_output_tokens=2, input=[
        QUESTION, *response.output,
        *({"type": "function_call_output", "call_id": item.call_id, "output": "Ada"}
          for item in response.output)])

    assert {type(call.function.parsed_arguments) for call in message.tool_calls} == {Address}
    assert {type(item.parsed_arguments) for item in response.output} == {Address}
    assert second_response.usage.input_tokens > response.usage.input_tokens
    for model in (answer, second_response):
        type(model).model_validate(model.to_dict())  # The SDK itself validates nothing.


@pytest.mark.parametrize("use_responses_api", [False, True])
@pytest.mark.parametrize("method", ["json_schema", "function_calling", "json_mode"])
def test_langchain_returns_structured_output(connection, use_responses_api, method):
    model = langchain_openai.ChatOpenAI(model=MODEL, use_responses_api=use_responses_api,
                                        **connection)
    schema, expected_type = (None, dict) if method == "json_mode" else (Person, Person)

    assert isinstance(model.with_structured_output(schema, method=method).invoke([QUESTION]),
                      expected_type)


@pytest.mark.parametrize("use_responses_api", [False, True])
def test_langchain_streams_calls_and_continues(connection, use_responses_api):
    model = langchain_openai.ChatOpenAI(model=MODEL, use_responses_api=use_responses_api,
                                        **connection)
    tool = langchain_core_tools.tool(find_person)

    first, *rest = model.bind_tools([tool], tool_choice="any").stream([QUESTION])
    message = sum(rest, first)
    results = [tool.invoke(call) for call in message.tool_calls]
    answer = model.bind_tools([tool], max_tokens=2).invoke([QUESTION, message, *results])

    assert {result.content for result in results} == {"Ada"} and not message.invalid_tool_calls
    assert answer.usage_metadata["output_tokens"] > 0


@pytest.mark.parametrize("stream", [False, True])
def test_litellm_returns_structured_output_and_calls(connection, stream):
    def complete(messages, **fields):
        result = litellm.completion(f"openai/{MODEL}", messages, stream=stream, **connection,
                                    **fields)
        return (litellm.stream_chunk_builder(list(result)) if stream else result).choices[0]
    tools = [{"type": "function",
              "function": {"name": "save", "parameters": Address.model_json_schema()}}]

    Person.model_validate_json(complete([QUESTION], response_format=Person).message.content)
    choice = complete([QUESTION], tools=tools, tool_choice="required")
    results = [{"role": "tool", "tool_call_id": call.id, "name": "save",
                "content": Address(**json.loads(call.function.arguments)).city}
               for call in choice.message.tool_calls]
    answer = complete([QUESTION, choice.message, *results], tools=tools, response_format=Address,
                      tool_choice="none")

    assert choice.finish_reason == "tool_calls"
    Address.model_validate_json(answer.message.content)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("model_class", ["OpenAIResponsesModel", "OpenAIChatCompletionsModel"])
def test_agent_runs_a_tool_and_returns_a_typed_output(connection, model_class, stream):
    agent = agents.Agent(
        name="Directory", instructions="Use the tool.", output_type=Address,
        tools=[agents.function_tool(find_person)],
        model=getattr(agents, model_class)(MODEL, openai.AsyncOpenAI(**connection)),
        # After the first turn, the library lets the model choose between calls and the output.
        model_settings=agents.ModelSettings(tool_choice="required", extra_body={"seed": 1}))

    async def run_agent():
        if not stream:
            return await agents.Runner.run(agent, QUESTION["content"])
        result = agents.Runner.run_streamed(agent, QUESTION["content"])
        async for _ in result.stream_events():
            pass
        return result

    result = asyncio.run(run_agent())

    assert isinstance(result.final_output, Address)
    assert {item.output for item in result.new_items
            if item.type == "tool_call_output_item"} == {"Ada"}


class Cat(pydantic.BaseModel):
    kind: Literal[1, 2]
    toys: set[str]


class Dog(pydantic.BaseModel):
    kind: Literal[3]
    scores: set[int]


class Owner(pydantic.BaseModel):
    pet: Cat | Dog = pydantic.Field(discriminator="kind")
    places: set[Literal["home", "work"]]


def test_sdk_parses_tagged_unions_and_sets(connection):
    completion = openai.OpenAI(**connection).chat.completions.parse(
        model=MODEL, messages=[QUESTION], response_format=Owner, n=8, seed=1)

    assert {type(choice.message.parsed.pet) for choice in completion.choices} == {Cat, Dog}


def test_libraries_read_several_choices(cluster, connection):
    body = {"model": MODEL, "n": 3, "seed": 4, "max_tokens": 7}
    references, = cluster.run_reference([body | {"messages": [QUESTION]}])
    expected = [reference["text"] for reference in references]

    with openai.OpenAI(**connection).chat.completions.stream(**body, messages=[QUESTION]) as stream:
        snapshot = stream.until_done().current_completion_snapshot
    completion = litellm.completion(**body | connection | {"model": f"openai/{MODEL}"},
                                    messages=[QUESTION])
    generations, = langchain_openai.ChatOpenAI(**body, **connection).generate(
        [[langchain_core_messages.HumanMessage(QUESTION["content"])]]).generations

    for choices in (snapshot.choices, completion.choices, generations):
        assert [choice.message.content for choice in choices] == expected


def test_evaluation_harness_runs_a_log_likelihood_task(cluster, client, connection, tmp_path):
    question, answers = "The capital of France is", ["Paris", "a river", "not known to me"]
    (tmp_path / "questions.jsonl").write_text(
        json.dumps({"question": question, "answers": answers, "label": 0}))
    (tmp_path / "capitals.yaml").write_text(json.dumps({
        "task": "capitals", "dataset_path": "json", "test_split": "train",
        "dataset_kwargs": {"data_files": str(tmp_path / "questions.jsonl")},
        "output_type": "multiple_choice", "doc_to_text": "question", "doc_to_choice": "answers",
        "doc_to_target": "label", "metric_list": [{"metric": "acc"}]}))

    subprocess.run(
        [sys.executable, "-m", "lm_eval", "--model", "local-completions", "--batch_size", "2",
         "--model_args", f"model={MODEL},base_url={connection['base_url']}/completions,"
                         f"auth_token={client.api_key},custom_prefix_token_id=1",
         "--tasks", tmp_path / "capitals.yaml", "--log_samples", "--output_path", tmp_path],
        env=os.environ | {"OPENAI_API_KEY": client.api_key, "HF_HOME": str(tmp_path),
                          "HF_HUB_OFFLINE": "1"}, check=True, timeout=TIMEOUT_SECONDS)

    sample = json.loads(next(tmp_path.glob("*/samples_capitals_*.jsonl")).read_text())
    body = {"add_special_tokens": False, "echo": True, "logprobs": 0, "max_tokens": 0}
    context, *references = cluster.run_reference([body | {"prompt": question}] + [
        body | {"prompt": f"{question} {answer}"} for answer in answers])
    assert [float(logprob) for logprob, _ in sample["filtered_resps"]] == pytest.approx([
        sum(reference["logprobs"]["token_logprobs"][len(context["logprobs"]["tokens"]):])
        for reference in references])


@mark_known_issue("LiteLLM maps a finish reason that OpenAI lacks to `stop`")
def test_litellm_reports_a_cancelled_stream(start_cluster):
    # The whole stream would take over a minute.
    client = start_cluster(expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.002"],
                           orchestrator_flag=NO_ADMISSION_LIMITS).make_client()
    chunks = litellm.completion(
        f"openai/{MODEL}", [QUESTION], base_url=client.base_url + "/v1", api_key=client.api_key,
        stream=True, max_tokens=3000, extra_body={"ignore_eos": True})
    [record] = client.get_json("/v1/requests")["data"]

    client.post_json(f"/v1/requests/{record['id']}/cancel")

    finish_reason = list(chunks)[-1].choices[0].finish_reason
    wait_for_record(client, record["id"], "cancelled")
    with check_known_issue():
        assert finish_reason != "stop"
