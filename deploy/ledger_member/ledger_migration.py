"""Gives a replayed copy of the ledger the schema of this release."""

import subprocess
from typing import Any

from member_command import COMMAND


def fetch_value(cursor: Any, expression: str) -> Any:
    cursor.execute(f"SELECT {expression}")
    return cursor.fetchone()[0]


def has_ledger(cursor: Any) -> bool:
    return fetch_value(cursor, "to_regclass('migrations')") is not None


def begin_as_owner(cursor: Any) -> None:
    """The owner of the database must own the new tables, and gets the migrations' role settings."""
    cursor.execute("BEGIN; SELECT set_config('session_authorization', pg_get_userbyid(datdba), "
                   "true) FROM pg_database WHERE datname = current_database()")


def migrate_ledger(cursor: Any) -> None:
    """Follows begin_as_owner(). Fails if the copy has a newer schema."""
    cursor.execute(subprocess.check_output([*COMMAND, "print-migrations"], text=True))
