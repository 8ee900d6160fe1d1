"""Excludes the data of members that were missing when the operator accepted a loss.

Each accepted loss starts an epoch. etcd holds its random ID, and the data directories that took
part hold a file named after it, which clones inherit. Any other database is superseded: its
timeline may have the number of the new one, and it may be the only copy of the lost commits.
"""

import contextlib
import logging
import time
import uuid
from collections.abc import Collection

from etcd_client import access_key
from member_config import MemberConfig
from observer import call_patroni
from sql_session import SqlSession

EPOCH_KEY = "epoch"
POLL_INTERVAL_SECONDS = 1


def format_epoch_file_name(epoch: str) -> str:
    return f"moeserve-epoch-{epoch}"


def start_epoch(config: MemberConfig, member_names: Collection[str]) -> None:
    """Supersedes the data of all members but `member_names`. The files of earlier epochs stay, so
    an interrupted call has no effect."""
    epoch = uuid.uuid4().hex
    file_name = format_epoch_file_name(epoch)
    for member in config.members:
        if member.name in member_names:  # The program runs in the data directory.
            SqlSession(config, member).execute("COPY (SELECT WHERE false) TO PROGRAM %s; SELECT 1",
                                               f"touch {file_name} && sync {file_name} .")
    access_key(config, "PUT", EPOCH_KEY, value=epoch)


def has_superseded_data(config: MemberConfig) -> bool:
    """Waits for a quorum of etcd."""
    epoch = access_key(config, "GET", EPOCH_KEY, quorum="true")
    return (bool(epoch) and (config.data_directory / "global/pg_control").exists()
            and not (config.data_directory / format_epoch_file_name(epoch)).exists())


def set_aside_superseded_data(config: MemberConfig) -> None:
    """Requires that PostgreSQL is stopped."""
    if has_superseded_data(config):
        destination = config.data_directory.with_suffix(
            time.strftime(".superseded-%Y%m%dT%H%M%SZ", time.gmtime()))
        config.data_directory.rename(destination)
        logging.warning("a data loss was accepted without this member; its data directory is "
                        "now %s", destination.resolve())


def watch_epoch(config: MemberConfig) -> None:
    """Has Patroni stop and clone a superseded member that returns without a restart."""
    while True:
        if has_superseded_data(config):
            with contextlib.suppress(OSError):  # Patroni is busy, or there is no leader.
                call_patroni(config, config.local_member, "POST", "/reinitialize")
        time.sleep(POLL_INTERVAL_SECONDS)
