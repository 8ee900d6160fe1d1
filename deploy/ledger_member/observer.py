"""Collects the evidence for the election rule from each member's Patroni and PostgreSQL."""

import base64
import dataclasses
import http.client
import json
import threading
import time

import psycopg2.extensions  # type: ignore[import]

from election_rule import Report, State, WalPosition
from member_config import Member, MemberConfig
from sql_session import TIMEOUT_SECONDS, SqlSession

CAUGHT_UP_MARKER = "moeserve-caught-up"
LOSS_ACCEPTED_MARKER = "moeserve-loss-accepted"
WAL_SEGMENT_BYTES = 16 << 20

# A WAL receiver that is still connecting has no sender yet.
UPSTREAM_QUERY = """
SELECT current_setting('primary_conninfo'),
       ARRAY(SELECT concat(sender_host, ':', sender_port)
             FROM pg_stat_activity LEFT JOIN pg_stat_wal_receiver USING (pid)
             WHERE backend_type = 'walreceiver')
"""

# A standby knows the end of its WAL only after it has replayed all that it had at its start. It
# then requests streaming, or waits for a source.
POSITION_QUERY = """
SELECT pg_is_in_recovery(),
       CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn()
            WHEN pg_last_wal_receive_lsn() IS NOT NULL OR EXISTS (
                SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval')
            THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) END,
       coalesce(pg_read_file('pg_wal/' || left(max(name), 8) || '.history', 0, 1 << 24, true), ''),
       min(right(name, 16)),
       ARRAY(SELECT application_name FROM pg_stat_activity WHERE usename = current_user)
FROM pg_ls_dir('pg_wal') AS name WHERE name ~ '^[0-9A-F]{24}$'
"""


@dataclasses.dataclass(frozen=True)
class Observation:
    report: Report
    start_time: float  # Monotonic.
    oldest_lsn: int = 0  # The start of the WAL that the member retains.
    is_loss_accepted: bool = False


def call_patroni(config: MemberConfig, member: Member, method: str, path: str) -> bytes:
    """Returns the body of a 2xx response, or raises OSError."""
    credentials = base64.b64encode(f"patroni:{config.passwords['patroni']}".encode()).decode()
    connection = http.client.HTTPConnection(member.host, member.patroni_port, TIMEOUT_SECONDS)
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


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def fetch_upstream_names(config: MemberConfig, session: SqlSession) -> frozenset[str]:
    [(connection_string, addresses)] = session.execute(UPSTREAM_QUERY)
    if options := psycopg2.extensions.parse_dsn(connection_string):
        addresses.append(f"{options.get('host')}:{options.get('port')}")
    names = {f"{member.host}:{member.postgres_port}": member.name for member in config.members}
    return frozenset(names.get(address, address) for address in addresses)


def observe_member(config: MemberConfig, member: Member, session: SqlSession) -> Observation:
    start_time = time.monotonic()
    try:  # A frozen Patroni may be about to promote its server, which is therefore no evidence.
        role = json.loads(call_patroni(config, member, "GET", "/patroni"))["role"]
    except (OSError, ValueError):
        return Observation(Report(member.name, State.UNREACHABLE), start_time)
    if role == "uninitialized":
        return Observation(Report(member.name, State.EMPTY), start_time)
    try:  # In this order, the position covers all that earlier upstreams were acknowledged.
        upstream_names = fetch_upstream_names(config, session)
        [(is_standby, lsn, history, oldest_segment, markers)] = session.execute(POSITION_QUERY)
    except ConnectionError:
        lsn = None
    if lsn is None:
        return Observation(Report(member.name, State.STARTING), start_time)
    state = State.STANDBY if CAUGHT_UP_MARKER in markers else State.RESTARTED
    switch_points = tuple(parse_lsn(line.split()[1]) for line in history.splitlines() if line)
    report = Report(member.name, state if is_standby else State.PRIMARY,
                    WalPosition(switch_points, parse_lsn(lsn)), upstream_names)
    oldest_lsn = int(oldest_segment[:8], 16) << 32 | int(oldest_segment[8:], 16) * WAL_SEGMENT_BYTES
    return Observation(report, start_time, oldest_lsn, LOSS_ACCEPTED_MARKER in markers)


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
