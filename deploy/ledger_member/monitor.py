"""Runs beside Patroni and maintains the local member's evidence for the election rule."""

import contextlib
import dataclasses
import json
import logging
import os
import signal
import threading
import time

from admission import admit_standbys
from confirmed_position import publish_confirmed_positions
from disk_guard import guard_disk
from election_rule import State, WalPosition, has_diverged, may_create_ledger, should_leave_race
from epoch import watch_epoch
from etcd_leader import keep_etcd_leadership
from lease_guard import guard_lease
from member_config import MemberConfig, load_client_hosts
from observer import (CAUGHT_UP_MARKER, Observation, Observer, call_patroni, fetch_upstream_names,
                      find_primary, list_reports, observe_member)
from patroni_config import write_patroni_config
from progress import ProgressTracker, find_startup_process
from sql_session import SqlSession
from status_server import serve_status

POLL_INTERVAL_SECONDS = 0.5

# The slots of a candidate that was not promoted would retain WAL.
DROP_SLOTS_STATEMENT = """
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
WHERE NOT active AND pg_is_in_recovery()
"""


def find_clone_reason(local: Observation, primary: Observation) -> str | None:
    """Returns why `primary`, which the local member follows, can never continue its WAL."""
    position, primary_position = local.report.position, primary.report.position
    if not position or not primary_position or local.report.upstream_names != {primary.report.name}:
        return None
    # Both standbys may have received the start of a record, which a promotion then drops.
    if has_diverged(dataclasses.replace(position, lsn=local.replay_lsn), primary_position):
        return "this member's WAL has diverged"
    return "it lacks the WAL that this member needs" if position.lsn < primary.oldest_lsn else None


class Monitor:
    def __init__(self, config: MemberConfig, patroni_pid: int) -> None:
        self._config = config
        self._patroni_pid = patroni_pid
        self._session = SqlSession(config, config.local_member)
        self._target = WalPosition((), 0)
        self._target_key: object = None  # The session and the timeline to which _target applies.
        self._options = (True, False)  # Of write_patroni_config().
        self.progress = ProgressTracker()
        self.clone_count = 0

    def update_patroni_config(self, observations: dict[str, Observation]) -> None:
        """Applies this member's candidacy, and the client hosts of a newly installed inventory."""
        name, reports = self._config.name, list_reports(observations)
        options = (not should_leave_race(observations[name].report, reports),
                   may_create_ledger(name, reports))
        config = dataclasses.replace(self._config, client_hosts=load_client_hosts())
        if (config, options) != (self._config, self._options):
            # Raises until Patroni has started, and so handles SIGHUP.
            call_patroni(config, config.local_member, "GET", "/patroni")
            write_patroni_config(config, *options)
            os.kill(self._patroni_pid, signal.SIGHUP)
            self._config, self._options = config, options

    def update_standby(self, primary: Observation) -> None:
        """Marks the local server as caught up with `primary`, or has it cloned if it cannot."""
        member = self._config.local_member
        local = observe_member(self._config, member, self._session)  # Later than `primary`.
        if local.report.state in (State.PRIMARY, State.EMPTY, State.UNREACHABLE):
            self.progress.reset()
            return
        if primary.start_time < self._session.connect_time and local.report.position:
            return  # The target must cover all that was confirmed before the local server started.
        is_stalled = self.progress.is_stalled(local, primary, find_startup_process(self._config))
        if reason := find_clone_reason(local, primary) or (
                is_stalled and "this member makes no progress"):
            self._request_clone(f"cloning {primary.report.name}: {reason}")
        elif (local.report.position and primary.report.position
              and local.report.upstream_names == {primary.report.name}):
            if member.name in primary.admitted_names:
                self._mark_if_caught_up(local.report.position, primary.report.position)
            self._session.execute(DROP_SLOTS_STATEMENT)

    def stop_stale_wal_receiver(self, local: Observation) -> None:
        """The WAL receiver of a diverged member idles between attempts. It then misses a new
        primary_conninfo and keeps its old sender, so the member supports no candidate."""
        member_names = {member.name for member in self._config.members}
        if len(local.report.upstream_names & member_names) < 2:
            return
        for (pid,) in self._session.execute("SELECT pid FROM pg_stat_wal_receiver"):
            if len(fetch_upstream_names(self._config, self._session) & member_names) > 1:
                os.kill(pid, signal.SIGTERM)
                logging.warning("stopped a WAL receiver that ignored the new primary_conninfo")

    def _request_clone(self, message: str) -> None:
        self.progress.reset()
        member = self._config.local_member
        # An operator who has paused Patroni may have stopped PostgreSQL.
        if not json.loads(call_patroni(self._config, member, "GET", "/patroni")).get("pause"):
            call_patroni(self._config, member, "POST", "/reinitialize")
            self.clone_count += 1
            logging.warning("%s", message)

    def _mark_if_caught_up(self, position: WalPosition, primary_position: WalPosition) -> None:
        # The target is fixed, because under load the primary may always be slightly ahead.
        key = (self._session.connect_time, primary_position.switch_points)
        if key != self._target_key:
            self._target_key, self._target = key, primary_position
        if position.contains(self._target):
            self._session.set_marker(CAUGHT_UP_MARKER)


def run_monitor(config: MemberConfig, patroni_pid: int) -> None:
    """Returns when Patroni, the parent process, has exited."""
    observer = Observer(config, POLL_INTERVAL_SECONDS)
    for target in (admit_standbys, guard_lease, publish_confirmed_positions, watch_epoch):
        threading.Thread(target=target, args=[config], daemon=True).start()
    for function in (guard_disk, keep_etcd_leadership):
        threading.Thread(target=function, args=[config, observer], daemon=True).start()
    monitor = Monitor(config, patroni_pid)
    threading.Thread(target=serve_status, args=[config, observer, lambda: monitor.clone_count],
                     daemon=True).start()
    while os.getppid() == patroni_pid:
        observations = observer.get_observations()
        # The local member may be restarting or busy, or its configuration half installed.
        with contextlib.suppress(OSError, json.JSONDecodeError):
            monitor.update_patroni_config(observations)
            if (primary := find_primary(observations)) and primary.report.name != config.name:
                monitor.update_standby(primary)
            else:
                monitor.progress.reset()
                monitor.stop_stale_wal_receiver(observations[config.name])
        time.sleep(POLL_INTERVAL_SECONDS)
