"""Keeps in etcd a WAL position that two members have held.

The members' reports cannot reveal that both copies of a commit were rolled back, or that a standby
was resumed from a memory snapshot. A candidate that lacks this position does reveal it.
"""

import contextlib
import json
import time

from election_rule import State, WalPosition
from epoch import EPOCH_KEY, has_superseded_data
from etcd_client import access_key
from member_config import MemberConfig
from observer import observe_server
from sql_session import SqlSession
from timeline_history import parse_lsn

PUBLISH_INTERVAL_SECONDS = 1

# Unlike flush_lsn, replay_lsn is the end of a complete record, which every recovery reaches.
REPLAYED_QUERY = "SELECT max(replay_lsn) FROM pg_stat_replication WHERE sync_priority > 0"


def fetch_position_key(config: MemberConfig) -> str:
    """Each epoch has its own key, so an accepted loss discards the position."""
    return "confirmed-" + access_key(config, "GET", EPOCH_KEY, quorum="true")


def fetch_confirmed_position(config: MemberConfig) -> WalPosition | None:
    if not (value := access_key(config, "GET", fetch_position_key(config), quorum="true")):
        return None
    *switch_points, lsn = json.loads(value)
    return WalPosition(tuple(switch_points), lsn)


def observe_confirmed_position(config: MemberConfig, session: SqlSession) -> WalPosition | None:
    report = observe_server(config, config.name, session).report
    [(text,)] = session.execute(REPLAYED_QUERY)
    if report.state is not State.PRIMARY or not report.position or not text:
        return None
    switch_points, lsn = report.position.switch_points, min(parse_lsn(text), report.position.lsn)
    return WalPosition(switch_points, lsn) if lsn > max(switch_points[-1:], default=0) else None


def publish_confirmed_positions(config: MemberConfig) -> None:
    session = SqlSession(config, config.local_member)
    published_position = None
    while True:
        time.sleep(PUBLISH_INTERVAL_SECONDS)
        with contextlib.suppress(ConnectionError):
            position = observe_confirmed_position(config, session)
            if not position or position == published_position:
                continue
            key = fetch_position_key(config)
            if not has_superseded_data(config):
                access_key(config, "PUT", key,
                           value=json.dumps([*position.switch_points, position.lsn]))
            published_position = position
