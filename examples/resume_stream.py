#!/usr/bin/env python3
"""Streams a completion, and resumes it on the next gateway if one fails or goes silent.

Usage: resume_stream.py --api-key KEY --gateway https://api.example.com "Once upon a time"
"""

import argparse
import contextlib
import http.client
import itertools
import json
import socket
import ssl
import sys
import time
import urllib.parse
import uuid
from collections.abc import Iterator
from typing import NamedTuple

# Three keep-alive intervals. Also limits connecting.
READ_TIMEOUT_SECONDS = 6
# A resume gets its status line after any replay of the prompt, with no keep-alive before it.
RESUME_STATUS_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5
# Without a token. It outlasts the slowest failover of the ledger.
RETRY_TIMEOUT_SECONDS = 90


class RefusalError(ConnectionError):
    """A retryable HTTP status."""

    def __init__(self, response: http.client.HTTPResponse) -> None:
        super().__init__(f"HTTP status {response.status}")
        retry_after = response.getheader("Retry-After", "")
        self.delay_seconds = int(retry_after) if retry_after.isdecimal() else RETRY_DELAY_SECONDS


class Gateway(NamedTuple):
    url: urllib.parse.SplitResult
    address: tuple[str, int]


def resolve_gateways(url_text: str) -> list[Gateway]:
    """Returns a Gateway for each address of the URL's host name, if it resolves."""
    url = urllib.parse.urlsplit(url_text)
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError(f"--gateway must be an http or https URL; got {url_text}")
    port = url.port or (443 if url.scheme == "https" else 80)
    try:
        addresses = socket.getaddrinfo(url.hostname, port, type=socket.SOCK_STREAM)
    except socket.gaierror as error:
        print(f"[{url.hostname}: {error}; skipping]", file=sys.stderr)
        return []
    return [Gateway(url, (address[0], address[1])) for *_, address in addresses]


def connect_socket(gateway: Gateway) -> socket.socket:
    """Verifies an https certificate against the host name, not the address."""
    tcp_socket = socket.create_connection(gateway.address, READ_TIMEOUT_SECONDS)
    if gateway.url.scheme == "http":
        return tcp_socket
    context = ssl.create_default_context()
    return context.wrap_socket(tcp_socket, server_hostname=gateway.url.hostname)


def raise_error(error: dict[str, object]) -> None:
    raise (ConnectionError if error["retryable"] else ValueError)(error["message"])


def read_refusal(response: http.client.HTTPResponse) -> Exception:
    """Returns a RefusalError if a retry can succeed, and otherwise a ValueError."""
    if response.status >= 500:
        return RefusalError(response)
    try:
        error = json.load(response)["error"]
        is_retryable, message = error["retryable"], error["message"]
    except (ValueError, KeyError, TypeError):  # The body of a proxy.
        is_retryable, message = response.status in (408, 429), f"HTTP status {response.status}"
    return RefusalError(response) if is_retryable else ValueError(message)


def read_events(gateway: Gateway, path: str, data: bytes | None,
                headers: dict[str, str]) -> Iterator[bytes]:
    """Yields the data of each event. Raises OSError unless the stream reaches [DONE]."""
    with contextlib.closing(http.client.HTTPConnection(gateway.url.netloc)) as connection:
        connection.sock = stream_socket = connect_socket(gateway)
        connection.request("POST" if data else "GET", gateway.url.path.rstrip("/") + path, data,
                           headers)
        if not data:
            stream_socket.settimeout(RESUME_STATUS_TIMEOUT_SECONDS)
        with connection.getresponse() as response:
            stream_socket.settimeout(READ_TIMEOUT_SECONDS)
            if response.status != 200:
                raise read_refusal(response)
            for line in response:
                if line == b"data: [DONE]\n":
                    return
                if line.startswith(b"data: ") and line.endswith(b"\n"):
                    yield line.removeprefix(b"data: ")
    raise ConnectionError("the stream ended before [DONE]")


def stream_text(gateways: list[Gateway], api_key: str, body: dict[str, object]) -> Iterator[str]:
    """Yields the text of each token exactly once. Raises ValueError if it is cancelled."""
    # The key makes it safe to repeat a POST whose outcome is unknown.
    headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json",
               "Idempotency-Key": uuid.uuid4().hex}
    path = "/v1/completions"
    data: bytes | None = json.dumps(body | {"stream": True}).encode()
    deadline = None
    for gateway in itertools.cycle(gateways):
        try:
            for event in map(json.loads, read_events(gateway, path, data, headers)):
                if "error" in event:
                    raise_error(event["error"])
                if "position" in event:
                    path = f"/v1/requests/{event['id']}/stream?starting_after={event['position']}"
                    data = None
                    deadline = None
                choice = event["choices"][0]
                yield choice["text"]
                if choice["finish_reason"] == "cancelled":
                    raise ValueError(f"request {event['id']} was cancelled")
            return
        except (OSError, http.client.HTTPException) as error:
            deadline = deadline or time.monotonic() + RETRY_TIMEOUT_SECONDS
            delay = error.delay_seconds if isinstance(error, RefusalError) else RETRY_DELAY_SECONDS
            if time.monotonic() + delay > deadline:
                raise
            print(f"[{gateway.address}: {error}; retrying]", file=sys.stderr)
            time.sleep(delay)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("prompt")
    parser.add_argument("--api-key", required=True)
    parser.add_argument("--gateway", action="append", required=True,
                        help="a URL without /v1, whose addresses are tried in turn; repeatable")
    parser.add_argument("--max-tokens", type=int, default=1000)
    parser.add_argument("--seed", type=int)
    arguments = parser.parse_args()
    body = {"prompt": arguments.prompt, "max_tokens": arguments.max_tokens,
            "seed": arguments.seed, "ignore_eos": True}
    try:
        gateways = [gateway for url in arguments.gateway for gateway in resolve_gateways(url)]
        if not gateways:
            raise ValueError("no --gateway has an address")
        for text in stream_text(gateways, arguments.api_key, body):
            print(text, end="", flush=True)
    except (OSError, ValueError, http.client.HTTPException) as error:
        sys.exit(f"error: {error}")
    print()


if __name__ == "__main__":
    main()
