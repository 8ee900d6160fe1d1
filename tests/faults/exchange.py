"""One HTTP request on its own connection, with a log of everything that was received."""

import asyncio
import json
import socket
import time
import urllib.parse

CONNECT_TIMEOUT_SECONDS = 2
# Above the longest promised stall and the gateway's settlement timeout.
READ_TIMEOUT_SECONDS = 12
# A response that is not streamed is silent for all of its generation.
NON_STREAMING_TIMEOUT_SECONDS = 60
SMALL_RECEIVE_BUFFER_BYTES = 2048


class Exchange:
    """`log` is the history entry. Its `ending` is one of:

    complete     the response ended as its HTTP framing says
    unconnected  nothing was sent
    dropped      the gateway's side closed or reset the connection
    timeout      the client closed it after a read timeout
    closed       the client closed it on purpose
    """

    def __init__(self, kind, gateway, url, starting_after=-1):
        self.log = {"kind": kind, "gateway": gateway, "starting_after": starting_after,
                    "start_time": time.time(), "status": None, "headers": {}, "events": [],
                    "content": None, "ending": None}
        self._url = urllib.parse.urlsplit(url)
        self._socket = socket.socket()
        self._socket.setblocking(False)
        self._buffer = b""
        self._receive_time = None
        self._read_timeout = READ_TIMEOUT_SECONDS

    def shrink_receive_buffer(self):
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SMALL_RECEIVE_BUFFER_BYTES)

    def close_sending_side(self):
        self.log["half_close_time"] = time.time()
        try:
            self._socket.shutdown(socket.SHUT_WR)
        except OSError:
            pass  # Already reset; the next read reports it.

    async def run(self, method, path, headers, body=None, handle_token=None):
        """Fills `log`. Awaits handle_token(self, position), and closes if that returns True."""
        if body and not body.get("stream"):
            self._read_timeout = NON_STREAMING_TIMEOUT_SECONDS
        ending = "unconnected"
        try:
            loop = asyncio.get_running_loop()
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await loop.sock_connect(self._socket, (self._url.hostname, self._url.port))
            ending = "dropped"
            content = b"" if body is None else json.dumps(body).encode()
            headers = headers | {"Host": self._url.netloc, "Content-Length": len(content)}
            head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            await loop.sock_sendall(
                self._socket, f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + content)
            ending = await self._read_response(handle_token)
        except TimeoutError:
            ending = "timeout" if ending == "dropped" else ending
        except OSError:
            pass
        finally:
            self._socket.close()
        self.log |= {"ending": ending, "end_time": time.time()}
        return self.log

    async def _receive(self):
        async with asyncio.timeout(self._read_timeout):
            data = await asyncio.get_running_loop().sock_recv(self._socket, 65536)
        if not data:
            raise ConnectionError("end of file")
        self._receive_time = time.time()
        self._buffer += data

    async def _read_until(self, delimiter):
        while delimiter not in self._buffer:
            await self._receive()
        data, self._buffer = self._buffer.split(delimiter, 1)
        return data

    async def _read_response(self, handle_token):
        status_line, *lines = (await self._read_until(b"\r\n\r\n")).decode().split("\r\n")
        headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
        self.log |= {"status": int(status_line.split()[1]), "headers": headers,
                     "header_time": self._receive_time}
        if "content-length" not in headers:
            return await self._read_events(handle_token)
        while len(self._buffer) < int(headers["content-length"]):
            await self._receive()
        self.log["content"] = self._buffer.decode()
        return "complete"

    async def _read_events(self, handle_token):
        """Logs each event as soon as its last byte arrives, even within an incomplete chunk."""
        text = b""
        while remaining_size := int(await self._read_until(b"\r\n"), 16):
            while remaining_size:
                if not self._buffer:
                    await self._receive()
                data, self._buffer = self._buffer[:remaining_size], self._buffer[remaining_size:]
                remaining_size -= len(data)
                *events, text = (text + data).split(b"\n\n")
                for event in events:
                    payload = event.removeprefix(b"data: ").decode()
                    self.log["events"].append((self._receive_time, payload))
                    position = None if payload == "[DONE]" else json.loads(payload).get("position")
                    if position is not None and await handle_token(self, position):
                        return "closed"
            await self._read_until(b"\r\n")
        return "complete"
