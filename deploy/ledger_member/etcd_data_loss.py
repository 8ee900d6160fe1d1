"""Lets a member without etcd data say so on its peer port. Silence would not do: a member that is
only cut off may still be part of a quorum."""

import contextlib
import http.client
import http.server
import socketserver
import ssl
import threading
from collections.abc import Iterator
from typing import Any

from etcd_client import PROBE_TIMEOUT_SECONDS
from member_config import Member, MemberConfig

ANNOUNCEMENT_HEADER = "Moeserve-Etcd-Data-Lost"


class AnnouncementHandler(http.server.BaseHTTPRequestHandler):
    timeout = PROBE_TIMEOUT_SECONDS

    def do_GET(self) -> None:
        self.send_response(503)  # Upon which etcd's peers retry.
        self.send_header(ANNOUNCEMENT_HEADER, "true")
        self.end_headers()

    def log_message(self, format: str, *arguments: Any) -> None:
        """etcd's peers connect several times a second."""


class AnnouncementServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


@contextlib.contextmanager
def announce_data_loss(config: MemberConfig) -> Iterator[None]:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(config.certificate_file, config.key_file)
    member = config.local_member
    with AnnouncementServer((member.host, member.etcd_peer_port), AnnouncementHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True,
                                            do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def has_lost_data(config: MemberConfig, member: Member) -> bool:
    with contextlib.suppress(OSError, http.client.HTTPException):
        connection = http.client.HTTPSConnection(member.host, member.etcd_peer_port,
                                                 timeout=PROBE_TIMEOUT_SECONDS,
                                                 context=config.create_tls_context())
        with contextlib.closing(connection):
            connection.request("GET", "/")
            return ANNOUNCEMENT_HEADER in connection.getresponse().headers
    return False


def must_rebuild_cluster(config: MemberConfig) -> bool:
    """Returns true on the first member that has data, if those with data can form no quorum."""
    survivors = [member for member in config.members
                 if member.name == config.name or not has_lost_data(config, member)]
    return 2 * len(survivors) <= len(config.members) and survivors[0].name == config.name
