"""A blocking HTTP client that checks the framing of server-sent events."""

import base64
import http.client
import json
import ssl
import time
import urllib.parse

from harness.program import TIMEOUT_SECONDS

KEEP_ALIVE_LINE = b": keep-alive\n"


def get_generation_path(body):
    if "input" in body:
        return "/v1/responses"
    return "/v1/chat/completions" if "messages" in body else "/v1/completions"


class Response:
    """A response that was read in full."""

    def __init__(self, http_response):
        self.status = http_response.status
        self.headers = http_response.headers
        self.content = http_response.read()

    def parse_json(self, expected_status=200):
        assert self.status == expected_status, self.content
        return json.loads(self.content)


class Stream:
    """A stream of server-sent events. The properties describe the events read so far."""

    def __init__(self, connection):
        self.connection = connection
        self._response = connection.getresponse()
        assert self._response.status == 200, (self._response.status, self._response.read())
        self.headers = self._response.headers
        self.request_id = self.headers["x-request-id"]
        self.events = []  # Parsed JSON; excludes [DONE].
        self.is_done = False  # [DONE] was read.
        self.keep_alive_count = 0

    def read_event(self):
        """Returns the next event, or None at [DONE] or the end of the response."""
        deadline = time.monotonic() + self.connection.timeout
        while (line := self._response.readline()) == KEEP_ALIVE_LINE:
            assert self._response.readline() == b"\n"
            self.keep_alive_count += 1
            assert time.monotonic() < deadline, f"no event for {self.connection.timeout} s"
        if not line:
            return None
        assert line.startswith(b"data: ") and self._response.readline() == b"\n", line
        if line == b"data: [DONE]\n":
            self.is_done = True
            assert self._response.read() == b""
            return None
        self.events.append(json.loads(line.removeprefix(b"data: ")))
        return self.events[-1]

    def read_tokens(self, count):
        """Reads count more token events and returns self."""
        while count > 0:
            event = self.read_event()
            assert event is not None, f"the stream ended with {self.events[-2:]}"
            count -= "position" in event
        return self

    def read_to_end(self):
        """Reads the remaining events, closes the connection and returns self."""
        while self.read_event() is not None:
            pass
        self.close()
        return self

    def close(self):
        self._response.close()
        self.connection.close()

    @property
    def token_events(self):
        return [event for event in self.events if "position" in event]

    @property
    def positions(self):
        return [event["position"] for event in self.token_events]

    @property
    def token_ids(self):
        """Requires return_token_ids."""
        return [token for event in self.token_events for token in event["choices"][0]["token_ids"]]

    @property
    def text(self):
        choices = [event["choices"][0] for event in self.token_events]
        return "".join(choice["delta"]["content"] if "delta" in choice else choice["text"]
                       for choice in choices)

    @property
    def finish_reason(self):
        reasons = [choice["finish_reason"] for event in self.events
                   for choice in event.get("choices", [])]
        return reasons[-1] if reasons else None

    @property
    def usage(self):
        return self.events[-1].get("usage")

    @property
    def error(self):
        return self.events[-1].get("error")


class Client:
    """Sends requests to one gateway with one key, each on a new connection."""

    def __init__(self, base_url, api_key, timeout=TIMEOUT_SECONDS):
        self.base_url = base_url
        self.api_key = api_key
        self.timeout = timeout
        self.tls_context = None  # The default one.

    def create_connection(self):
        url = urllib.parse.urlsplit(self.base_url)
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=self.timeout,
                                               context=self.tls_context)
        return http.client.HTTPConnection(url.netloc, timeout=self.timeout)

    def send_request(self, method, path, body=None, headers=None):
        """Returns the connection without waiting for the response. body is JSON or bytes."""
        connection = self.create_connection()
        all_headers = {"Content-Type": "application/json"}
        if self.api_key is not None:
            all_headers["Authorization"] = f"Bearer {self.api_key}"
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        connection.request(method, path, body, all_headers | (headers or {}))
        return connection

    def request(self, method, path, body=None, headers=None):
        connection = self.send_request(method, path, body, headers)
        try:
            return Response(connection.getresponse())
        finally:
            connection.close()

    def get_json(self, path):
        return self.request("GET", path).parse_json()

    def post_json(self, path, body=None):
        return self.request("POST", path, body).parse_json()

    def complete(self, body, headers=None):
        """Returns the Response to a completions or chat body."""
        return self.request("POST", get_generation_path(body), body, headers)

    def open_stream(self, body, headers=None):
        """Streams a completions or chat body, by default with token ids and usage."""
        defaults = {"stream": True, "return_token_ids": True,
                    "stream_options": {"include_usage": True}}
        return Stream(
            self.send_request("POST", get_generation_path(body), defaults | body, headers))

    def resume_stream(self, request_id, starting_after=None, headers=None):
        query = "" if starting_after is None else f"?starting_after={starting_after}"
        return Stream(
            self.send_request("GET", f"/v1/requests/{request_id}/stream{query}", None, headers))


def fetch_metrics(url, password, authority_file=None):
    """Returns the text of /metrics of the server in url. authority_file verifies an https one."""
    credentials = base64.b64encode(f"prometheus:{password}".encode()).decode()
    client = Client(url, None)
    if authority_file:
        client.tls_context = ssl.create_default_context(cafile=authority_file)
    response = client.request("GET", "/metrics", headers={"Authorization": f"Basic {credentials}"})
    assert response.status == 200, f"status {response.status}"
    return response.content.decode()
