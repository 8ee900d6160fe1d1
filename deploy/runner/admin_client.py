"""Calls the admin API through a bundle's public endpoint."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import time
from typing import Any, Iterator

from runner.bundle import ENDPOINT_NAME, Bundle, RunnerError

CONNECT_TIMEOUT_SECONDS = 0.5
RESPONSE_TIMEOUT_SECONDS = 10
RETRY_INTERVAL_SECONDS = 0.2


class AdminClient:
    """Repeats failed requests, until timeout_seconds after its construction. Thread-safe."""

    def __init__(self, bundle: Bundle, timeout_seconds: float) -> None:
        self.addresses = bundle.list_addresses("gateway")
        self.admin_key = bundle.read_secret("admin-key")
        self._tls_context = ssl.create_default_context(cafile=bundle.deployment / "endpoint.crt")
        self._deadline = time.monotonic() + timeout_seconds

    def iterate_attempts(self) -> Iterator[None]:
        yield
        while time.monotonic() < self._deadline:
            time.sleep(RETRY_INTERVAL_SECONDS)
            yield

    def fetch_json(self, method: str, path: str, body: dict[str, Any] | None = None) -> Any:
        for _ in self.iterate_attempts():
            address = random.choice(self.addresses)
            try:
                return self._send_request(address, method, path, body)
            except (OSError, http.client.HTTPException) as error:
                reason = f"{address}: {error}"
        raise RunnerError(f"--timeout expired during {method} {path}; the last error is {reason}")

    def _send_request(self, address: str, method: str, path: str,
                      body: dict[str, Any] | None) -> Any:
        with contextlib.closing(http.client.HTTPConnection(ENDPOINT_NAME)) as connection:
            tcp_socket = socket.create_connection((address, http.client.HTTPS_PORT),
                                                  CONNECT_TIMEOUT_SECONDS)
            tcp_socket.settimeout(RESPONSE_TIMEOUT_SECONDS)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = self._tls_context.wrap_socket(tcp_socket,
                                                            server_hostname=ENDPOINT_NAME)
            connection.request(method, path, json.dumps(body) if body else None,
                               {"Authorization": f"Bearer {self.admin_key}"})
            response = connection.getresponse()
            text = response.read().decode()
        if response.status not in (200, 201):
            raise http.client.HTTPException(f"status {response.status}: {text}")
        return json.loads(text)
