"""A TCP proxy that partitions a link."""

import contextlib
import socket
import socketserver
import threading


class TcpProxy(socketserver.ThreadingTCPServer):
    """Forwards TCP connections to the port on loopback while `is_forwarding` is set."""

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self._port = port

    def finish_request(self, request, client_address):
        with socket.create_connection(("127.0.0.1", self._port)) as upstream:
            threading.Thread(target=self._forward, args=(upstream, request), daemon=True).start()
            self._forward(request, upstream)

    def _forward(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_forwarding.wait()
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
