"""Collects the evidence for the election rule from each member's Patroni and PostgreSQL."""

import base64
import dataclasses
import http.client
import json
import re
import threading
import time

import psycopg2.extensions  # type: ignore[import]

from election_rule import Report, State, WalPosition
from member_config import Member, MemberConfig
from sql_session import TIMEOUT_SECONDS, SqlSession
from timeline_history import WAL_SEGMENT_BYTES, list_switch_points, parse_lsn

CAUGHT_UP_MARKER = "moeserve-caught-up"
LOSS_ACCEPTED_MARKER = "moeserve-loss-accepted"
NEW_LEDGER_FILE = "moeserve-new-ledger"  # In the data directory; see Report.is_new.

# A WAL receiver that is still connecting has no sender yet.
UPSTREAM_QUERY = """
SELECT current_setting('primary_conninfo'),
       ARRAY(SELECT concat(sender_host, ':', sender_port)
             FROM pg_stat_activity LEFT JOIN pg_stat_wal_receiver USING (pid)
             WHERE backend_type = 'walreceiver')
"""

# A standby knows the end of its WAL only after it has replayed all that it had at its start. It
# then requests streaming, or waits for a source.
LSN_QUERY = """
SELECT pg_is_in_recovery(),
       CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn()
            WHEN pg_last_wal_receive_lsn() IS NOT NULL OR is_waiting
            THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) END,
       coalesce(pg_last_wal_replay_lsn(), '0/0'), is_waiting
FROM (SELECT count(*) > 0 AS is_waiting FROM pg_stat_activity
      WHERE wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream')) AS startup
"""

DETAILS_QUERY = """
SELECT coalesce(max(left(name, 8)) FILTER (WHERE name ~ '^[0-9A-F]{8}[.]history$'), '1'),
       min(right(name, 16)) FILTER (WHERE name ~ '^[0-9A-F]{24}$'),
       ARRAY(SELECT application_name FROM pg_stat_activity WHERE usename = current_user),
       current_setting('synchronous_standby_names'), (pg_stat_file(%s, true)).size IS NOT NULL
FROM pg_ls_dir('pg_wal') AS name
"""


@dataclasses.dataclass(frozen=True)
class Observation:
    report: Report
    start_time: float  # Monotonic.
    oldest_lsn: int = 0  # The start of the WAL that the member retains.
    is_loss_accepted: bool = False
    timeline: int = 0  # The number of the one that it replays or writes.
    replay_lsn: int = 0
    admitted_names: frozenset[str] = frozenset()  # See admission.py.


def call_patroni(config: MemberConfig, member: Member, method: str, path: str) -> bytes:
    """Returns the body of a 2xx response, or raises OSError."""
    credentials = base64.b64encode(f"patroni:{config.passwords['patroni']}".encode()).decode()
    connection = http.client.HTTPConnection(member.host, member.patroni_port, TIMEOUT_SECONDS)
    if config.has_postgres_tls:
        connection = http.client.HTTPSConnection(
            member.host, member.patroni_port, timeout=TIMEOUT_SECONDS,
            context=config.create_tls_context())
    try:
        connection.request(method, path, headers={"Authorization": f"Basic {credentials}"}
                           if method == "POST" else {})
        response = connection.getresponse()
        body = response.read()
    except http.client.HTTPException as error:
        raise ConnectionError(f"{method} {path} failed: {error!r}") from error
    finally:
        connection.close()
    if response.status >= 300:
        raise ConnectionError(f"{method} {path} returned {response.status}: {body!r}")
    return body


def fetch_upstream_names(config: MemberConfig, session: SqlSession) -> frozenset[str]:
    [(connection_string, addresses)] = session.execute(UPSTREAM_QUERY)
    if options := psycopg2.extensions.parse_dsn(connection_string):
        addresses.append(f"{options.get('host')}:{options.get('port')}")
    names = {f"{member.host}:{member.postgres_port}": member.name for member in config.members}
    return frozenset(names.get(address, address) for address in addresses)


def fetch_switch_points(session: SqlSession, timeline: int) -> tuple[int, ...]:
    if timeline == 1:
        return ()
    [(history,)] = session.execute("SELECT pg_read_file(%s)", f"pg_wal/{timeline:08X}.history")
    return tuple(map(parse_lsn, list_switch_points(history)))


def observe_server(config: MemberConfig, name: str, session: SqlSession) -> Observation:
    """Asks PostgreSQL alone. Raises ConnectionError."""
    start_time = time.monotonic()
    # In this order, the position covers all that earlier upstreams were acknowledged, and no LSN
    # of a later timeline is attributed to an earlier one.
    upstream_names = fetch_upstream_names(config, session)
    [(is_standby, lsn, replay_lsn, is_waiting)] = session.execute(LSN_QUERY)
    [(latest_timeline, oldest_segment, markers, standby_names, is_new)] = session.execute(
        DETAILS_QUERY, NEW_LEDGER_FILE)
    timeline = session.fetch_replayed_timeline(int(latest_timeline, 16))
    if is_standby and lsn and timeline < int(latest_timeline, 16):
        # What it has received but not replayed may belong to either timeline.
        lsn = replay_lsn if is_waiting or lsn == replay_lsn else None
    if lsn is None:
        return Observation(Report(name, State.STARTING), start_time)
    state = State.STANDBY if CAUGHT_UP_MARKER in markers else State.RESTARTED
    report = Report(name, state if is_standby else State.PRIMARY,
                    WalPosition(fetch_switch_points(session, timeline), parse_lsn(lsn)),
                    upstream_names, is_new)
    oldest_lsn = int(oldest_segment[:8], 16) << 32 | int(oldest_segment[8:], 16) * WAL_SEGMENT_BYTES
    return Observation(report, start_time, oldest_lsn, LOSS_ACCEPTED_MARKER in markers, timeline,
                       parse_lsn(replay_lsn), frozenset(re.findall('"([^"]+)"', standby_names)))


def observe_member(config: MemberConfig, member: Member, session: SqlSession) -> Observation:
    start_time = time.monotonic()
    try:  # A frozen Patroni may be about to promote its server, which is therefore no evidence.
        role = json.loads(call_patroni(config, member, "GET", "/patroni"))["role"]
    except (OSError, ValueError):
        return Observation(Report(member.name, State.UNREACHABLE), start_time)
    if role == "uninitialized":
        return Observation(Report(member.name, State.EMPTY), start_time)
    try:
        return observe_server(config, member.name, session)
    except ConnectionError:
        return Observation(Report(member.name, State.STARTING), start_time)


class Observer:
    """Polls each member on a thread of its own, so that a silent member delays no other."""

    def __init__(self, config: MemberConfig, interval_seconds: float) -> None:
        self._config = config
        self._interval_seconds = interval_seconds
        self._observations = {member.name: Observation(Report(member.name, State.UNREACHABLE), 0)
                              for member in config.members}
        for member in config.members:
            threading.Thread(target=self._poll_member, args=[member], daemon=True).start()

    def get_observations(self) -> dict[str, Observation]:
        """Returns the latest one by member name. start_time is 0 until the first poll ends."""
        return self._observations.copy()

    def _poll_member(self, member: Member) -> None:
        session = SqlSession(self._config, member)
        while True:
            self._observations[member.name] = observe_member(self._config, member, session)
            time.sleep(self._interval_seconds)


def list_reports(observations: dict[str, Observation]) -> list[Report]:
    return [observation.report for observation in observations.values()]


def find_newest(reports: list[Report]) -> Report:
    return max(reports, key=lambda report: report.position.sort_key if report.position else (0, 0))


def find_primary(observations: dict[str, Observation]) -> Observation | None:
    """Prefers the later timeline while a former primary has yet to stop."""
    primaries = [report for report in list_reports(observations) if report.state is State.PRIMARY]
    return observations[find_newest(primaries).name] if primaries else None
