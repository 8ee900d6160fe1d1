"""A superuser session whose statements time out even if the server is frozen."""

import select
import time
from typing import Any

import psycopg2  # type: ignore[import]

from member_config import Member, MemberConfig

TIMEOUT_SECONDS = 3


class SqlSession:
    """Connects on first use and after an error. Not thread-safe."""

    def __init__(self, config: MemberConfig, member: Member) -> None:
        self._options = {"host": member.host, "port": member.postgres_port, "user": "postgres",
                         "password": config.passwords["postgres"], **config.tls_options}
        self._connection: Any = None
        self.connect_time = 0.0  # Monotonic time at which the latest connection was established.

    def execute(self, statement: str, *parameters: object) -> list[Any]:
        """Returns the rows. Raises ConnectionError after any failure."""
        try:
            if self._connection is None:
                self._connection = psycopg2.connect(async_=True, **self._options)
                self._wait_until_ready()
                self.connect_time = time.monotonic()
            cursor = self._connection.cursor()
            cursor.execute(statement, parameters)
            self._wait_until_ready()
            return list(cursor)
        except (psycopg2.Error, TimeoutError) as error:
            if self._connection is not None:
                self._connection.close()
                self._connection = None
            raise ConnectionError(str(error)) from error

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
