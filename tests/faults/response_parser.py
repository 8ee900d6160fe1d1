"""An incremental parser of one HTTP response, with a Content-Length or with server-sent events."""

import re

# A byte of a token's text, or its closing quote. The chunk with a chat's role does not match.
# The marker of tool calls has no text, and is delivered before its id.
TOKEN_TEXT = re.compile(rb'(?:\{"content"|"text"|"delta"):".|"delta":\{\}|event: keepalive')


class ResponseParser:
    """An event is in `events` once its last byte has been fed, even within an incomplete chunk."""

    def __init__(self):
        self.head = {}  # `status`, `headers` and `header_time`.
        self.events = []  # (receive_time, data)
        self.comment_times = []
        self.content = None
        self.has_text_of_incomplete_event = False
        self.is_complete = False
        self._buffer = b""
        self._body_parts = []
        self._receive_time = None
        self._steps = self._parse_response()

    def get_partial_content(self):
        """Returns (receive_time, data) for each part of an incomplete body with a Content-Length.

        Each character of `data` is one byte.
        """
        if self.is_complete:
            return []
        return [(time, data.decode("latin-1")) for time, data in self._body_parts]

    def feed(self, data, receive_time):
        self._buffer += data
        self._receive_time = receive_time
        next(self._steps, None)

    # These generators yield when they need more input.

    def _parse_until(self, delimiter):
        while delimiter not in self._buffer:
            yield
        data, self._buffer = self._buffer.split(delimiter, 1)
        return data

    def _parse_response(self):
        status_line, *lines = (yield from self._parse_until(b"\r\n\r\n")).decode().split("\r\n")
        headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
        self.head = {"status": int(status_line.split()[1]), "headers": headers,
                     "header_time": self._receive_time}
        if "content-length" in headers:
            recorded_size = 0
            while len(self._buffer) < int(headers["content-length"]):
                if len(self._buffer) > recorded_size:
                    self._body_parts.append((self._receive_time, self._buffer[recorded_size:]))
                    recorded_size = len(self._buffer)
                yield
            self.content = self._buffer.decode()
        else:
            yield from self._parse_events()
        self.is_complete = True

    def _parse_events(self):
        text = b""
        while remaining_size := int((yield from self._parse_until(b"\r\n")), 16):
            while remaining_size:
                while not self._buffer:
                    yield
                data, self._buffer = self._buffer[:remaining_size], self._buffer[remaining_size:]
                remaining_size -= len(data)
                *events, text = (text + data).split(b"\n\n")
                self.has_text_of_incomplete_event = bool(TOKEN_TEXT.search(text))
                for event in events:
                    if event.startswith(b":"):
                        self.comment_times.append(self._receive_time)
                    else:
                        if event.startswith(b"event: "):
                            event = event.partition(b"\n")[2]
                        self.events.append(
                            (self._receive_time, event.removeprefix(b"data: ").decode()))
            yield from self._parse_until(b"\r\n")
        yield from self._parse_until(b"\r\n")
