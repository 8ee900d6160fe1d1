"""A client's connection, which reports exactly what its TCP stack had received when it closed."""

import asyncio
import contextlib
import ctypes
import functools
import http.client
import socket
import ssl
import struct
import urllib.parse

from harness.client import Client

SO_ATTACH_FILTER = 26
TCP_REPAIR = 19
TCP_REPAIR_QUEUE = 20
TCP_RECV_QUEUE = 1
BPF_RET = 6
DROP_ALL_PROGRAM = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
READ_BYTES = 65536
MAX_RESPONSE_BYTES = 1 << 20
SMALL_RECEIVE_BUFFER_BYTES = 2048


@functools.cache
def get_tls_context():
    """Trusts SSL_CERT_FILE. It checks no name, because a URL selects a host by its address."""
    context = ssl.create_default_context()
    context.check_hostname = False
    return context


class BlockingClient(Client):
    """A Client of an http or https URL, for the calls that are not part of the history."""

    def create_connection(self):
        url = urllib.parse.urlsplit(self.base_url)
        if url.scheme == "http":
            return super().create_connection()
        return http.client.HTTPSConnection(url.netloc, timeout=self.timeout,
                                           context=get_tls_context())


class Connection:
    """TLS uses memory buffers, so that queued bytes can be decrypted without reading them."""

    def __init__(self, url):
        self._address = (url.hostname, url.port or socket.getservbyname(url.scheme))
        self._socket = socket.socket()
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = url.scheme == "https" and get_tls_context().wrap_bio(
            self._incoming, self._outgoing, server_hostname=url.hostname)
        self.is_aborted = False  # No FIN acknowledges the last bytes.
        self.tls_error = None

    def shrink_receive_buffer(self):
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SMALL_RECEIVE_BUFFER_BYTES)

    async def connect(self):
        loop = asyncio.get_running_loop()
        await loop.sock_connect(self._socket, self._address)
        while self._tls:
            try:
                return self._tls.do_handshake()
            except ssl.SSLWantReadError:
                await loop.sock_sendall(self._socket, self._outgoing.read())
                self._incoming.write(await self._read_socket())

    async def send(self, data):
        if self._tls:
            self._tls.write(data)
            data = self._outgoing.read()
        await asyncio.get_running_loop().sock_sendall(self._socket, data)

    async def receive(self):
        """Returns no bytes if a TLS record is incomplete."""
        return self._decrypt(await self._read_socket())

    def close_sending_side(self):
        with contextlib.suppress(OSError):  # Already reset; the next read reports it.
            self._socket.shutdown(socket.SHUT_WR)

    def drop_incoming_packets(self):
        """close() then sends a reset."""
        self.is_aborted = True
        self._socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                                struct.pack("HP", 1, ctypes.addressof(DROP_ALL_PROGRAM)))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def suppress_reset(self):
        """close() then sends nothing, and the peer's next segment gets a reset. Needs root."""
        self._socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE)  # For peeks.

    def close(self):
        """Returns the unread data. As usual, it sends a reset if there is any, and otherwise FIN.

        In both cases the stack first stops accepting data, so no later byte is acknowledged.
        """
        if self.is_aborted or self._peek_socket():
            self.drop_incoming_packets()
        else:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
        data = self._peek_socket()
        self._socket.close()
        return data and self._decrypt(data)

    async def _read_socket(self):
        """Unlike loop.sock_recv(), it loses no data if a timeout cancels it."""
        loop, readable_event = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._socket.fileno(), readable_event.set)
        try:
            await readable_event.wait()
        finally:
            loop.remove_reader(self._socket.fileno())
        if not (data := self._socket.recv(READ_BYTES)):
            raise ConnectionError("end of file")
        return data

    def _peek_socket(self):
        try:
            return self._socket.recv(MAX_RESPONSE_BYTES, socket.MSG_PEEK)
        except OSError:
            return b""

    def _decrypt(self, data):
        if not self._tls:
            return data
        self._incoming.write(data)
        plaintext = b""
        try:
            while record := self._tls.read(READ_BYTES):
                plaintext += record
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self.tls_error = str(error)
        return plaintext
