"""One HTTP request on its own connection, with a log of everything that was received."""

import asyncio
import json
import time
import urllib.parse

from faults.connection import Connection
from faults.response_parser import ResponseParser

CONNECT_TIMEOUT_SECONDS = 2
# Above the longest promised stall and the settlement timeout of a failed request. Comments do not
# restart it, so a complete stream that waits for the ledger is resumed.
READ_TIMEOUT_SECONDS = 12
# A response that is not streamed is silent for all of its generation.
NON_STREAMING_TIMEOUT_SECONDS = 60


class Exchange:
    """`log` is the history entry. Its `ending` is one of:

    complete     the response ended as its HTTP framing says
    unconnected  nothing was sent
    dropped      the gateway's side closed or reset the connection
    timeout      the client closed it after a read timeout
    closed       the client closed it on purpose

    `unread` has the fields of what the client's TCP stack had received beyond that.
    """

    def __init__(self, kind, gateway, url, starting_after=-1):
        self.log = {"kind": kind, "gateway": gateway, "starting_after": starting_after,
                    "start_time": time.time(), "status": None, "headers": {}, "events": [],
                    "content": None, "ending": None}
        self._url = urllib.parse.urlsplit(url)
        self.connection = Connection(self._url)
        self._parser = ResponseParser()
        self._read_timeout = READ_TIMEOUT_SECONDS

    def close_sending_side(self):
        self.log["half_close_time"] = time.time()
        self.connection.close_sending_side()

    def drop_incoming_packets(self):
        self.connection.drop_incoming_packets()
        self.log["drop_time"] = time.time()

    async def run(self, method, path, headers, body=None, handle_progress=None):
        """Fills `log`. Closes once handle_progress(self, position) returns True.

        It is awaited for each token, and with the position None once the request has been sent.
        """
        if body and not body.get("stream"):
            self._read_timeout = NON_STREAMING_TIMEOUT_SECONDS
        ending = "unconnected"
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await self.connection.connect()
            ending = "dropped"
            content = b"" if body is None else json.dumps(body).encode()
            headers = headers | {"Host": self._url.netloc, "Content-Length": len(content)}
            head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            await self.connection.send(f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + content)
            ending = ("closed" if handle_progress and await handle_progress(self, None)
                      else await self._read_response(handle_progress))
        except TimeoutError:
            ending = "timeout" if ending == "dropped" else ending
        except OSError:
            pass
        self._close(ending)
        return self.log

    def _close(self, ending):
        parser, log = self._parser, self.log
        end_time = time.time()
        parser.feed(self.connection.close(), log.get("drop_time", end_time))
        log |= {"ending": ending, "end_time": end_time, "is_aborted": self.connection.is_aborted,
                "comment_times": parser.comment_times, "tls_error": self.connection.tls_error,
                "has_text_of_incomplete_event": parser.has_text_of_incomplete_event}
        events = parser.events[len(log["events"]):]
        partial_content = parser.get_partial_content()
        if events or partial_content or parser.content != log["content"]:
            log["unread"] = parser.head | {"events": events, "content": parser.content,
                                           "partial_content": partial_content}

    async def _read_response(self, handle_progress):
        parser, events = self._parser, self.log["events"]
        while not parser.is_complete:
            async with asyncio.timeout(self._read_timeout):
                while (parser.head.get("status") == self.log["status"]
                       and len(parser.events) == len(events) and not parser.is_complete):
                    parser.feed(await self.connection.receive(), time.time())
            self.log |= parser.head | {"content": parser.content}
            for receive_time, data in parser.events[len(events):]:
                events.append((receive_time, data))
                position = None if data == "[DONE]" else json.loads(data).get("position")
                if (position is not None and handle_progress
                        and await handle_progress(self, position)):
                    return "closed"
        return "complete"
