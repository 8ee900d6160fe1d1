"""A superuser session whose statements time out even if the server is frozen."""

import contextlib
import select
import time
from typing import Any

import psycopg2  # type: ignore[import]

from member_config import Member, MemberConfig

TIMEOUT_SECONDS = 3


class SqlSession:
    """Connects on first use and after an error. Not thread-safe."""

    def __init__(self, config: MemberConfig, member: Member, **options: str) -> None:
        self._config, self._member = config, member
        self._options = {"host": member.host, "port": member.postgres_port, "user": "postgres",
                         "password": config.passwords["postgres"], **config.tls_options,
                         **options}
        self._connection: Any = None
        self.connect_time = 0.0  # Monotonic time at which the latest connection was established.
        self._replayed_timeline = 0  # As last fetched during this connection.

    def execute(self, statement: str, *parameters: object) -> list[Any]:
        """Returns the rows. Raises ConnectionError after any failure."""
        try:
            if self._connection is None:
                self._connection = psycopg2.connect(async_=True, **self._options)
                self._wait_until_ready()
                self.connect_time, self._replayed_timeline = time.monotonic(), 0
            cursor = self._connection.cursor()
            cursor.execute(statement, parameters)
            self._wait_until_ready()
            return list(cursor) if cursor.description is not None else []
        except (psycopg2.Error, TimeoutError) as error:
            self.close()
            raise ConnectionError(str(error)) from error

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def fetch_replayed_timeline(self, latest_timeline: int) -> int:
        """Only the replication protocol tells it. `latest_timeline` is the last one for which the
        server has a history file; once it has reached that, the answer stays the same."""
        if self._replayed_timeline != latest_timeline:
            session = SqlSession(self._config, self._member, replication="database")
            with contextlib.closing(session):
                self._replayed_timeline = int(session.execute("IDENTIFY_SYSTEM")[0][1])
        return self._replayed_timeline

    def set_marker(self, marker: str) -> None:
        """Shows `marker` in pg_stat_activity. It ends with the session, so no disk can carry it."""
        self.execute("SELECT set_config('application_name', %s, false)", marker)

    def _wait_until_ready(self) -> None:
        while (state := self._connection.poll()) != psycopg2.extensions.POLL_OK:
            poller = select.poll()
            is_reading = state == psycopg2.extensions.POLL_READ
            poller.register(self._connection, select.POLLIN if is_reading else select.POLLOUT)
            if not poller.poll(1000 * TIMEOUT_SECONDS):
                raise TimeoutError(f"PostgreSQL did not answer within {TIMEOUT_SECONDS} s")
