"""Converts what /v1/responses sends to the chat format, so that the same rules check both."""

import json
from typing import Any

Message = dict[str, Any]

FINISH_REASONS = {"completed": "stop", "incomplete": "length", "cancelled": "cancelled"}
FINAL_EVENT_TYPES = ("response.completed", "response.incomplete")


def is_final_event(data: str) -> bool:
    """Whether `data` is [DONE], or the event of /v1/responses that replaces it."""
    return data == "[DONE]" or (
        '"response"' in data and json.loads(data).get("type") in FINAL_EVENT_TYPES)


def convert_response(response: Message) -> Message:
    usage = response["usage"]
    return {"id": response["id"],
            "choices": [{"text": response["output"][0]["content"][0]["text"],
                         "token_ids": response["token_ids"], "logprobs": None,
                         "finish_reason": FINISH_REASONS[response["status"]]}],
            "usage": {"prompt_tokens": usage["input_tokens"],
                      "prompt_tokens_details": usage["input_tokens_details"],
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
    if message.get("type") == "response.output_text.delta":
        if "position" not in message and "token_ids" not in message:
            return {"withheld_text": message["delta"]}
        return {"position": message["position"],
                "choices": [{"text": message["delta"], "token_ids": message["token_ids"],
                             "logprobs": None, "finish_reason": None}]}
    return None if message.get("type", "").startswith("response.") else message
