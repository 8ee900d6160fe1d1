"""PgBouncer in session mode, with its default settings."""

import contextlib
import os
import socket
import subprocess
import urllib.parse

from harness.files import create_temporary_directory
from harness.program import wait_until


@contextlib.contextmanager
def run_pooler(server_url):
    """Yields the address of a pooler for the server and user of server_url."""
    server = urllib.parse.urlsplit(server_url)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", port)) == 0

    with create_temporary_directory() as directory:
        (directory / "users").write_text(
            f'"{server.username}" "{urllib.parse.unquote(server.password)}"\n')
        (directory / "pgbouncer.ini").write_text(
            f"[databases]\n* = host={server.hostname} port={server.port}\n[pgbouncer]\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
            "auth_type = scram-sha-256\nauth_file = users\npool_mode = session\n")
        with subprocess.Popen(["/usr/sbin/pgbouncer", "pgbouncer.ini"], cwd=directory,
                              user="postgres" if os.geteuid() == 0 else None) as process:
            try:
                wait_until(is_listening, "PgBouncer", timeout=60)
                yield f"127.0.0.1:{port}"
            finally:
                process.kill()
