"""Runs beside Patroni and maintains the local member's evidence for the election rule."""

import contextlib
import dataclasses
import json
import logging
import os
import threading
import time

from election_rule import State, WalPosition, should_leave_race
from epoch import watch_epoch
from lease_guard import guard_lease
from member_config import MemberConfig, load_client_hosts
from observer import (CAUGHT_UP_MARKER, Observation, Observer, call_patroni, find_primary,
                      list_reports, observe_member)
from patroni_config import write_patroni_config
from sql_session import SqlSession
from status_server import serve_status

POLL_INTERVAL_SECONDS = 0.5

# The slots of a candidate that was not promoted would retain WAL.
DROP_SLOTS_STATEMENT = """
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
WHERE NOT active AND pg_is_in_recovery()
"""


def needs_clone(position: WalPosition, primary_position: WalPosition, oldest_lsn: int) -> bool:
    """Returns true if the primary, whose WAL starts at `oldest_lsn`, cannot continue `position`.
    Patroni rewinds a diverged standby only if its timeline has another number."""
    return position.lsn < oldest_lsn or (
        len(position.switch_points) == len(primary_position.switch_points)
        and position.switch_points != primary_position.switch_points)


class Monitor:
    def __init__(self, config: MemberConfig) -> None:
        self._config = config
        self._session = SqlSession(config, config.local_member)
        self._target = WalPosition((), 0)
        self._target_key: object = None  # The session and the timeline to which _target applies.
        self._is_candidate = True
        self.clone_count = 0

    def update_patroni_config(self, observations: dict[str, Observation]) -> None:
        """Applies this member's candidacy, and the client hosts of a newly installed inventory."""
        is_candidate = not should_leave_race(observations[self._config.name].report,
                                             list_reports(observations))
        config = dataclasses.replace(self._config, client_hosts=load_client_hosts())
        if (config, is_candidate) != (self._config, self._is_candidate):
            write_patroni_config(config, is_candidate)
            call_patroni(config, config.local_member, "POST", "/reload")
            self._config, self._is_candidate = config, is_candidate

    def update_standby(self, primary: Observation) -> None:
        """Marks the local server as caught up with `primary`, or has it cloned if it cannot."""
        member = self._config.local_member
        local = observe_member(self._config, member, self._session).report  # Later than `primary`.
        if not local.position or not primary.report.position or local.state is State.PRIMARY:
            return
        if primary.start_time < self._session.connect_time:
            return  # The target must cover all that was confirmed before the local server started.
        if needs_clone(local.position, primary.report.position, primary.oldest_lsn):
            call_patroni(self._config, member, "POST", "/reinitialize")
            self.clone_count += 1
            logging.warning("cloning %s, which lacks the WAL that this member needs",
                            primary.report.name)
        elif local.upstream_names == {primary.report.name}:
            self._mark_if_caught_up(local.position, primary.report.position)
            self._session.execute(DROP_SLOTS_STATEMENT)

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
    for target in (guard_lease, watch_epoch):
        threading.Thread(target=target, args=[config], daemon=True).start()
    monitor = Monitor(config)
    threading.Thread(target=serve_status, args=[config, observer, lambda: monitor.clone_count],
                     daemon=True).start()
    while os.getppid() == patroni_pid:
        observations = observer.get_observations()
        # The local member may be restarting or busy, or its configuration half installed.
        with contextlib.suppress(OSError, json.JSONDecodeError):
            monitor.update_patroni_config(observations)
            if (primary := find_primary(observations)) and primary.report.name != config.name:
                monitor.update_standby(primary)
        time.sleep(POLL_INTERVAL_SECONDS)
