"""Tests the limits of `accept-data-loss`: how long it holds, and for whom it waits."""

import contextlib
import http.server
import json
import signal
import subprocess
import threading

from harness.program import TIMEOUT_SECONDS, wait_until
from harness.replicated_ledger import (LEADER_KEY, check_ledger, complete_requests,
                                       disable_fast_failover, expire_leader_key, kill_members,
                                       run_etcdctl, wait_for_replication)

MARKER = "moeserve-loss-accepted"


@contextlib.contextmanager
def run_process(*command):
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def start_accepting_loss(member):
    return run_process("/usr/bin/python3", member.data_directory.parent / "ledger_member/main.py",
                       "accept-data-loss")


def has_marker(member):
    return member.run_sql("SELECT count(*) FROM pg_stat_activity "
                          f"WHERE application_name = '{MARKER}'") != "0"


def wait_for_log(member, text, offset):
    wait_until(lambda: text in member.read_log()[offset:], f"{member.name} to log {text!r}")


def test_the_consent_of_a_silent_command_expires_and_covers_no_later_election(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    former, *standbys = wait_for_replication(cluster)
    disable_fast_failover(former)
    kill_members(former)
    assert run_etcdctl(former.get_etcd_member(), "set", LEADER_KEY, former.name)  # No TTL.
    with start_accepting_loss(standbys[0]) as command:
        wait_until(lambda: all(map(has_marker, standbys)), "the consent")
        command.send_signal(signal.SIGSTOP)
        wait_until(lambda: not any(map(has_marker, standbys)), "the consent to expire")
    expire_leader_key(former)
    streams = complete_requests(cluster)
    primary, standby = sorted(standbys,
                              key=lambda member: member.run_sql("SELECT pg_is_in_recovery()"))

    # This is the session of a command that has missed the election.
    with run_process("psql", "-X", f"{standby.format_url()}?application_name={MARKER}"):
        wait_until(lambda: has_marker(standby), "the marker")
        offset = len(standby.read_log())
        kill_members(primary)
        expire_leader_key(standby)
        wait_for_log(standby, "election: wait", offset)
        former.start()
        former.wait_for_state("restarted")
        primary.start()
        wait_for_replication(cluster)

    assert "accepts data loss" not in standby.read_log()
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_accepting_a_loss_waits_for_a_member_that_is_starting(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, newest, stale = wait_for_replication(cluster)
    kill_members(stale)
    streams = complete_requests(cluster)
    check_ledger(cluster.make_client(), streams)
    kill_members(primary, newest)
    expire_leader_key(stale)
    settings_file = newest.data_directory / "postgresql.base.conf"
    settings = settings_file.read_text()
    settings_file.write_text("invalid")  # In place of a long replay.
    for member, state in ((stale, "restarted"), (newest, "starting")):
        member.start()
        member.wait_for_state(state)

    with start_accepting_loss(newest) as command:
        wait_until(lambda: "may have newer WAL" in stale.read_log() or command.poll() is not None,
                   "the decision")
        settings_file.write_text(settings)
        assert command.wait(TIMEOUT_SECONDS) == 0

    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


class BlockedStatusHandler(http.server.BaseHTTPRequestHandler):
    """A Patroni whose status waits for its server."""

    def do_GET(self):
        if self.path == "/liveness":
            self.send_response(200)
            self.end_headers()
        else:
            self.rfile.read()  # Until the client's timeout.


@contextlib.contextmanager
def run_blocked_patroni(member):
    config = json.loads((member.data_directory.parent / "ledger-member.json").read_text())
    [port] = [entry["patroni_port"] for entry in config["members"] if entry["name"] == member.name]
    with http.server.ThreadingHTTPServer(("127.0.0.1", port), BlockedStatusHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def test_accepting_a_loss_waits_for_a_member_whose_status_times_out(start_cluster):
    primary, newest, stale = wait_for_replication(start_cluster(ledger_replicas=3))
    kill_members(stale)
    kill_members(primary, newest)
    expire_leader_key(stale)
    stale.start()
    stale.wait_for_state("restarted")

    with run_blocked_patroni(newest), start_accepting_loss(stale) as command:
        wait_until(lambda: "may have newer WAL" in stale.read_log() or command.poll() is not None,
                   "the decision")

        assert "accepts data loss" not in stale.read_log()
        assert command.poll() is None
