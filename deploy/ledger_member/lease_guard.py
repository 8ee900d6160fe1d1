"""Stops a primary whose Patroni has not run for a whole lease, as a watchdog device would.

Otherwise Patroni would take a free leader key after it thaws, without the pre_promote hook,
although another member may have led meanwhile.
"""

import contextlib
import json
import logging
import signal
import time

import psutil  # type: ignore[import]

from member_config import MemberConfig
from observer import call_patroni
from patroni_config import LEASE_SECONDS
from progress import list_server_processes

POLL_INTERVAL_SECONDS = 0.5


def stop_server(config: MemberConfig) -> None:
    """Requests an immediate shutdown. The postmaster writes to its disk before it signals its
    children, so they are signaled directly."""
    for process in list_server_processes(config):
        with contextlib.suppress(psutil.Error):
            process.send_signal(signal.SIGQUIT)


def guard_lease(config: MemberConfig) -> None:
    last_etcd_contact = None  # On Patroni's wall clock, so only its changes matter.
    expiry_time = None  # Set while this member is the primary.
    while True:
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        if expiry_time is not None and now > expiry_time:
            logging.warning("stopping the primary: Patroni has not reached etcd for %d s",
                            LEASE_SECONDS)
            stop_server(config)
            expiry_time = None
        with contextlib.suppress(OSError, ValueError):
            status = json.loads(call_patroni(config, config.local_member, "GET", "/patroni"))
            if status["role"] not in ("master", "primary", "promoted"):
                expiry_time = None
            elif status["dcs_last_seen"] != last_etcd_contact:
                last_etcd_contact, expiry_time = status["dcs_last_seen"], now + LEASE_SECONDS
        time.sleep(POLL_INTERVAL_SECONDS)
