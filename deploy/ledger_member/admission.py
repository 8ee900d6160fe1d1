"""Decides whose acknowledgements the primary counts.

An acknowledgement is a bare LSN, and a standby's first one is the end of its own WAL, even if that
has diverged. PostgreSQL then confirms every commit up to that LSN. So a new primary counts nobody,
and adds each member to synchronous_standby_names once that member has replayed its timeline.
"""

import contextlib
import logging
import time

from election_rule import State, get_admission_lsn, may_admit
from epoch import EPOCH_KEY, format_epoch_file_name
from etcd_client import access_key
from member_config import MemberConfig, sync_directory
from observer import NEW_LEDGER_FILE, observe_server
from patroni_config import format_standby_names
from sql_session import SqlSession
from timeline_history import WAL_SEGMENT_BYTES

POLL_INTERVAL_SECONDS = 0.1  # Commits on a new primary wait for the first admission.

PENDING_QUERY = """
SELECT application_name FROM pg_stat_replication
WHERE sync_priority = 0 AND flush_lsn IS NOT NULL AND application_name = ANY(%s)
      AND NOT pg_is_in_recovery()
"""


def revoke_admissions(session: SqlSession) -> None:
    """Returns once the local server counts no member. Must precede each promotion."""
    session.execute("ALTER SYSTEM RESET synchronous_standby_names")
    session.execute("SELECT pg_reload_conf()")
    while session.execute("SELECT FROM pg_settings WHERE name = 'synchronous_standby_names' "
                          "AND sourcefile ~ 'auto[.]conf$'"):
        time.sleep(POLL_INTERVAL_SECONDS)


def admit_member(config: MemberConfig, name: str, sessions: dict[str, SqlSession]) -> None:
    """Raises ConnectionError if the local server restarts meanwhile."""
    session = sessions[config.name]
    primary = observe_server(config, config.name, session)
    if primary.report.state is not State.PRIMARY or not (position := primary.report.position):
        return
    if position.lsn < get_admission_lsn(position, WAL_SEGMENT_BYTES):
        session.execute("SELECT pg_switch_wal()")
    standby = observe_server(config, name, sessions[name])
    if standby.timeline != primary.timeline or not may_admit(standby.report, position,
                                                             WAL_SEGMENT_BYTES):
        return
    # A superseded timeline may have the same number and the same switch points.
    epoch = access_key(config, "GET", EPOCH_KEY, quorum="true")
    if epoch and not sessions[name].execute("SELECT FROM pg_ls_dir('.') AS name WHERE name = %s",
                                            format_epoch_file_name(epoch)):
        return
    (config.data_directory / NEW_LEDGER_FILE).unlink(missing_ok=True)
    sync_directory(config.data_directory)
    session.execute("ALTER SYSTEM SET synchronous_standby_names = %s",
                    format_standby_names(primary.admitted_names | {name}))
    session.execute("SELECT pg_reload_conf()")
    logging.info("admitted %s as a synchronous standby", name)


def admit_standbys(config: MemberConfig) -> None:
    sessions = {member.name: SqlSession(config, member) for member in config.members}
    while True:
        time.sleep(POLL_INTERVAL_SECONDS)
        try:
            rows = sessions[config.name].execute(PENDING_QUERY, list(sessions))
        except ConnectionError:
            time.sleep(1)  # A server that is starting logs each attempt.
            continue
        for (name,) in rows:
            with contextlib.suppress(OSError):
                admit_member(config, name, sessions)
