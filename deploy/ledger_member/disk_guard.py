"""Ends the leadership of a member whose disk completes no write. Patroni only reads, and would
renew the lease for ever."""

import contextlib
import logging
import os
import threading
import time

from election_rule import State
from etcd_client import access_key
from lease_guard import stop_server
from member_config import MemberConfig
from observer import Observer, list_reports

PROBE_FILE = "disk-probe"
POLL_INTERVAL_SECONDS = 1
MAX_STALLED_POLL_COUNT = 15  # Polls, not seconds, so that a frozen machine does not time out.


def probe_disk(config: MemberConfig, completion: threading.Event) -> None:
    while True:
        with contextlib.suppress(OSError):  # PostgreSQL stops by itself if its writes fail.
            descriptor = os.open(config.state_directory / PROBE_FILE,
                                 os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
            with open(descriptor, "wb", buffering=0) as file:
                file.write(b"\n")
        completion.set()
        time.sleep(POLL_INTERVAL_SECONDS)


def guard_disk(config: MemberConfig, observer: Observer) -> None:
    completion = threading.Event()
    threading.Thread(target=probe_disk, args=[config, completion], daemon=True).start()
    stalled_count = 0
    while True:
        completion.clear()
        time.sleep(POLL_INTERVAL_SECONDS)
        stalled_count = 0 if completion.is_set() else stalled_count + 1
        # Unless the others can elect a successor, stopping would prolong the outage.
        if stalled_count >= MAX_STALLED_POLL_COUNT and all(
                report.state is State.STANDBY and report.upstream_names == {config.name}
                for report in list_reports(observer.get_observations())
                if report.name != config.name):
            stop_server(config)
            access_key(config, "DELETE", "leader", prevValue=config.name)
            logging.warning("stopped the primary: its disk has completed no write for %d s",
                            stalled_count * POLL_INTERVAL_SECONDS)
