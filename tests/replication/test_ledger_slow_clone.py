"""Tests a clone whose link delivers the primary's keepalives late."""

import contextlib
import socket
import subprocess
import threading
import time

from harness.program import TIMEOUT_SECONDS, wait_until
from harness.proxy import TcpProxy
from harness.replicated_ledger import kill_members, wait_for_replication

BACKLOG_SECONDS = 8  # Exceeds wal_sender_timeout.
ATTEMPT_COUNT = 3  # A busy machine may pause pg_basebackup for that timeout.


class WalBacklogProxy(TcpProxy):
    """Delays what follows the first response to START_REPLICATION, as a queue of WAL would."""

    def __init__(self, port):
        super().__init__(port)
        self.delay_count = 0
        self._starting_sockets = set()

    def _forward(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                is_stream_start = source in self._starting_sockets
                if data[5:].startswith(b"START_REPLICATION"):  # After the type and the length.
                    self._starting_sockets.add(destination)
                destination.sendall(data)
                if is_stream_start:
                    self._starting_sockets.remove(source)
                    self.delay_count += 1
                    time.sleep(BACKLOG_SECONDS)
        with contextlib.suppress(OSError):  # Also after a reset of `source`.
            destination.shutdown(socket.SHUT_WR)


def test_a_clone_survives_a_backlog_of_wal(start_cluster):
    primary, standby, _ = wait_for_replication(start_cluster(ledger_replicas=3))
    state_directory = standby.data_directory.parent
    # Patroni would drop the slot of a member that is down.
    command = ["patronictl", "-c", state_directory / "patroni.yml", "edit-config", "--force",
               "--quiet", "--set", f"ignore_slots=[{{name: {standby.name.replace('-', '_')}}}]"]
    wait_until(lambda: subprocess.run(command).returncode == 0, "the new ignore_slots")
    kill_members(standby)
    standby.replace_disk()

    with WalBacklogProxy(int(primary.describe()["address"].split(":")[1])) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        password = (primary.cluster.data_directory / "secrets/postgres-password").read_text()
        for _ in range(ATTEMPT_COUNT):
            if not standby.data_directory.exists():
                result = subprocess.run(
                    ["/usr/bin/python3", "-B", state_directory / "ledger_member/main.py", "clone",
                     f"--connstring=host=127.0.0.1 port={proxy.server_address[1]} "
                     f"user=replicator password={password}"], timeout=TIMEOUT_SECONDS)
                assert (result.returncode == 0) == standby.data_directory.exists()
        proxy.shutdown()

    assert proxy.delay_count > 0
    assert (standby.data_directory / "global/pg_control").exists()
