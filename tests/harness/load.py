"""Requests that keep a stream open, and process control for fault tests."""

import contextlib
import json
import os
import signal
import socket

from harness.program import TIMEOUT_SECONDS, wait_until

# Its events overflow the socket buffers, so the stream stays open until the client reads it.
LONG_BODY = {"prompt": "Tell me about the harbor.", "max_tokens": 3000, "ignore_eos": True,
             "seed": 5}
SHORT_BODY = {"prompt": [1, 900, 901], "max_tokens": 2, "ignore_eos": True}
# Overload admission must not refuse the bursts of a test on a loaded machine.
NO_ADMISSION_LIMITS = ["--first-token-limit=1000", "--gap-limit=1000"]


@contextlib.contextmanager
def freeze_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def open_unread_body(client):
    """Yields a connection whose response exceeds its buffer, but fits into the gateway's kernel."""
    with contextlib.closing(client.create_connection()) as connection:
        connection.sock = socket.socket()
        connection.sock.settimeout(TIMEOUT_SECONDS)
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.sock.connect((connection.host, connection.port))
        connection.request("POST", "/v1/completions",
                           json.dumps(LONG_BODY | {"max_tokens": 20, "logprobs": 20}),
                           {"Authorization": f"Bearer {client.api_key}"})
        connection.sock.recv(1, socket.MSG_PEEK)
        yield connection


def kill_processes(pids, signal_number=signal.SIGKILL):
    for pid in pids:
        os.kill(pid, signal_number)


def wait_for_health(client):
    """Waits until the client's gateway, which may be starting, is healthy."""
    def is_healthy():
        with contextlib.suppress(ConnectionError):
            return client.request("GET", "/health").status == 200
    wait_until(is_healthy, "a healthy gateway")


def wait_for_status(client, body, status):
    """Repeats a completion until its response has the HTTP status, and returns that response."""
    def try_request():
        response = client.complete(body)
        return response.status == status and response
    return wait_until(try_request, f"status {status}", timeout=30)


def wait_for_record(client, request_id, status):
    """Returns the request's record once it has the status."""
    def try_request():
        response = client.request("GET", f"/v1/requests/{request_id}")
        return response.status == 200 and response.parse_json()["status"] == status and response
    return wait_until(try_request, f"request status {status}", timeout=60).parse_json()
