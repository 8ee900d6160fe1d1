"""Unites a restored backup with the ledger at the end of the archive; see union.sql."""

import logging
from typing import Any

import psycopg2  # type: ignore[import]

from ledger_export import LedgerExport, load_export
from member_config import SOURCE_DIRECTORY
from wal_replay import RestoreError

UNION_FILES = ["union.sql", "union_tenants.sql", "union_bills.sql"]


class ExportTooShortError(Exception):
    def __init__(self, start_time: int) -> None:
        super().__init__(f"the export must start by {start_time}")
        self.start_time = start_time


def require_key_choice(problem: str, unverified_keys: str | None) -> None:
    if not unverified_keys:
        raise RestoreError(f"later revocations or usage may be unknown, because {problem}; nothing "
                           "was restored. Pass --unverified-keys=revoke or --unverified-keys=keep")
    logging.warning("later revocations or usage may be missing, because %s", problem)


def fetch_value(cursor: Any, expression: str) -> Any:
    cursor.execute(f"SELECT {expression}")
    return cursor.fetchone()[0]


def unite_with_export(cursor: Any, export: LedgerExport, unverified_keys: str | None) -> bool:
    """Returns false if the copies cannot be united."""
    if not fetch_value(cursor, "to_regclass('revoked_api_keys')"):
        require_key_choice("the target has no ledger of 0.6.0 or later", unverified_keys)
        return False
    load_export(cursor, export)
    cursor.execute("SELECT pg_temp.align_tables()")
    if not fetch_value(cursor, "pg_temp.is_same_ledger()"):
        require_key_choice("the end of the archive has another ledger, or none", unverified_keys)
        return False
    if (fork_time := fetch_value(cursor, "pg_temp.find_fork_time()")) < export.start_time:
        raise ExportTooShortError(fork_time)
    cursor.execute("SELECT pg_temp.unite_copies(%s, true)", [unverified_keys or "refuse"])
    return True


def finish_restore(cursor: Any, export: LedgerExport | None, unverified_keys: str | None) -> None:
    """Uses one transaction, since a later restore may end at any commit."""
    # The owner of the database must own the new tables.
    cursor.execute("BEGIN; SELECT set_config('role', pg_get_userbyid(datdba), true) "
                   "FROM pg_database WHERE datname = current_database()")
    for name in UNION_FILES:
        cursor.execute((SOURCE_DIRECTORY / name).read_text())
    try:
        if not (export and unite_with_export(cursor, export, unverified_keys)):
            cursor.execute("SELECT pg_temp.record_restore()")
    except psycopg2.errors.RaiseException as error:
        raise RestoreError(error.diag.message_primary) from error
    if unverified_keys == "revoke" and fetch_value(cursor, "to_regclass('api_keys')"):
        cursor.execute("DELETE FROM api_keys")
        logging.warning("revoked all keys, because of --unverified-keys=revoke")
    cursor.execute("DROP SCHEMA IF EXISTS previous CASCADE; COMMIT")
