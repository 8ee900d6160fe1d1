"""Converts what /v1/responses sends to the chat format, so that the same rules check both."""

import json
from typing import Any

from faults.constraints import flatten_output

Message = dict[str, Any]

FINISH_REASONS = {"completed": "stop", "incomplete": "length", "cancelled": "cancelled"}
FINAL_EVENT_TYPES = ("response.completed", "response.incomplete")
TOKEN_EVENT_TYPES = ("response.output_text.delta", "response.function_call_arguments.delta",
                     "keepalive")


def is_final_event(data: str) -> bool:
    """Whether `data` is [DONE], or the event of /v1/responses that replaces it."""
    return data == "[DONE]" or (
        '"response"' in data and json.loads(data).get("type") in FINAL_EVENT_TYPES)


def convert_call(item: Message) -> Message:
    return {"id": item["call_id"],
            "function": {"name": item["name"], "arguments": item["arguments"]}}


def convert_response(response: Message) -> Message:
    usage = response["usage"]
    text = "".join(item["content"][0]["text"] for item in response["output"]
                   if item["type"] == "message")
    calls = [convert_call(item) for item in response["output"] if item["type"] == "function_call"]
    reason = FINISH_REASONS[response["status"]]
    return {"id": response["id"],
            "choices": [{"text": flatten_output(text, calls), "tool_calls": calls,
                         "token_ids": response["token_ids"], "logprobs": None,
                         "finish_reason": "tool_calls" if calls and reason == "stop" else reason}],
            "usage": {"prompt_tokens": usage["input_tokens"],
                      "prompt_tokens_details": {
                          "cached_tokens": usage["input_tokens_details"]["cached_tokens"]},
                      "completion_tokens": usage["output_tokens"],
                      "total_tokens": usage["total_tokens"], "expert_calls": usage["expert_calls"]}}


def parse_message(data: str) -> Message | None:
    """Returns an event or a body in the chat format, or None for an event without an equivalent.

    The last event of /v1/responses repeats the output from position 0, and has `has_whole_output`.
    """
    message: Message = json.loads(data)
    if message.get("object") == "response":
        return convert_response(message)
    if message.get("type") in FINAL_EVENT_TYPES:
        return convert_response(message["response"]) | {"has_whole_output": True}
    if message.get("type") == "response.output_item.added" and "call_id" in message["item"]:
        return {"opened_call": convert_call(message["item"]), "number": message["sequence_number"]}
    if message.get("type") in TOKEN_EVENT_TYPES:
        if "position" not in message and "token_ids" not in message:
            return {"withheld_text": message["delta"]}
        return {"position": message["position"], "number": message["sequence_number"],
                "choices": [{"text": message.get("delta", ""), "token_ids": message["token_ids"],
                             "logprobs": None, "finish_reason": None}]}
    return None if message.get("type", "").startswith("response.") else message


def attach_opened_calls(chunks: list[Message]) -> None:
    """Moves each call's id and name to the token that has opened it, as in chat.

    A resumed stream also repeats the calls that earlier tokens have opened.
    """
    calls = [chunk for chunk in chunks if "opened_call" in chunk]
    chunks[:] = [chunk for chunk in chunks if "opened_call" not in chunk]
    choices = {chunk["number"]: chunk["choices"][0] for chunk in chunks if "number" in chunk}
    for index, chunk in enumerate(calls):
        if choice := choices.get(chunk["number"] + 1):
            choice["tool_calls"] = [chunk["opened_call"] | {"index": index}]
            choice["text"] = flatten_output("", choice["tool_calls"]) + choice["text"]
