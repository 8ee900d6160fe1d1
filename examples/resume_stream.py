#!/usr/bin/env python3
"""Streams a completion, and resumes it on the next gateway if one fails.

Usage: resume_stream.py --api-key KEY --gateway URL --gateway URL "Once upon a time"
"""

import argparse
import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator

READ_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5
MAX_CONSECUTIVE_FAILURES = 20


def raise_error(error: dict[str, object]) -> None:
    raise (ConnectionError if error["retryable"] else ValueError)(error["message"])


def read_events(request: urllib.request.Request) -> Iterator[bytes]:
    """Yields the data of each event. Raises OSError unless the stream reaches [DONE]."""
    try:
        with urllib.request.urlopen(request, timeout=READ_TIMEOUT_SECONDS) as response:
            for line in response:
                if line == b"data: [DONE]\n":
                    return
                if line.startswith(b"data: ") and line.endswith(b"\n"):
                    yield line.removeprefix(b"data: ")
    except urllib.error.HTTPError as response:
        if response.code >= 500:  # Possibly a proxy's page, which is not JSON.
            raise
        raise_error(json.load(response)["error"])
    raise ConnectionError("the stream ended before [DONE]")


def stream_text(gateways: list[str], api_key: str, body: dict[str, object]) -> Iterator[str]:
    """Yields the text of each token exactly once."""
    # The key makes it safe to repeat a POST whose outcome is unknown.
    headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json",
               "Idempotency-Key": uuid.uuid4().hex}
    path = "/v1/completions"
    data: bytes | None = json.dumps(body | {"stream": True}).encode()
    failure_count = 0
    for gateway in itertools.cycle(gateways):
        try:
            for event in map(json.loads,
                             read_events(urllib.request.Request(gateway + path, data, headers))):
                if "error" in event:
                    raise_error(event["error"])
                if "position" in event:
                    path = f"/v1/requests/{event['id']}/stream?starting_after={event['position']}"
                    data = None
                    failure_count = 0
                    yield event["choices"][0]["text"]
            return
        except (OSError, http.client.HTTPException) as error:
            failure_count += 1
            if failure_count == MAX_CONSECUTIVE_FAILURES:
                raise
            print(f"[{gateway}: {error}; retrying]", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("prompt")
    parser.add_argument("--api-key", required=True)
    parser.add_argument("--gateway", action="append", required=True,
                        help="such as http://127.0.0.1:8000, without /v1; repeatable")
    parser.add_argument("--max-tokens", type=int, default=1000)
    parser.add_argument("--seed", type=int)
    arguments = parser.parse_args()
    body = {"prompt": arguments.prompt, "max_tokens": arguments.max_tokens,
            "seed": arguments.seed, "ignore_eos": True}
    try:
        for text in stream_text(arguments.gateway, arguments.api_key, body):
            print(text, end="", flush=True)
    except (OSError, ValueError, http.client.HTTPException) as error:
        sys.exit(f"error: {error}")
    print()


if __name__ == "__main__":
    main()
