"""Unites a restored backup with the ledger at the end of the archive; see union.sql."""

import logging
from typing import Any

import psycopg2  # type: ignore[import]

from ledger_export import LedgerExport, load_export
from ledger_migration import begin_as_owner, fetch_value, has_ledger, migrate_ledger
from member_config import SOURCE_DIRECTORY
from wal_replay import RestoreError

UNION_FILES = ["union.sql", "union_tenants.sql", "union_requests.sql", "union_bills.sql",
               "union_check.sql"]


class ExportTooShortError(Exception):
    def __init__(self, start_time: int) -> None:
        super().__init__(f"the export must start by {start_time}")
        self.start_time = start_time


def require_key_choice(problem: str, unverified_keys: str | None) -> None:
    if not unverified_keys:
        raise RestoreError(f"later revocations or usage may be unknown, because {problem}; nothing "
                           "was restored. Pass --unverified-keys=revoke or --unverified-keys=keep")
    logging.warning("later revocations or usage may be missing, because %s", problem)


def unite_with_export(cursor: Any, export: LedgerExport, unverified_keys: str | None,
                      has_revocation_records: bool) -> bool:
    """Returns false if the export is of another ledger."""
    load_export(cursor, export)
    cursor.execute("SELECT pg_temp.align_tables()")
    if not fetch_value(cursor, "pg_temp.is_same_ledger()"):
        require_key_choice("the end of the archive has another ledger, or none", unverified_keys)
        return False
    # The ledger may have cancelled or ended any request that has a stream at the target.
    start_time = fetch_value(cursor, """least(pg_temp.find_fork_time(), (
        SELECT min(created_time) FROM requests JOIN streams USING (id)))""")
    if start_time < export.start_time:
        raise ExportTooShortError(start_time)
    cursor.execute("SELECT pg_temp.unite_copies(%s, %s)",
                   [unverified_keys or "refuse", has_revocation_records])
    if count := fetch_value(cursor, "count(*) FROM usage_changes WHERE max_missing_calls > 0"):
        logging.warning("%d sums may be billed too little; the warnings above and the table "
                        "unproven_periods name their periods", count)
    return True


def finish_restore(cursor: Any, export: LedgerExport | None, unverified_keys: str | None) -> None:
    """Uses one transaction, since a later restore may end at any commit."""
    if not (cursor and has_ledger(cursor)):
        raise RestoreError("the target has no ledger; nothing was restored. Pass a --time at "
                           "which it existed")
    has_revocation_records = fetch_value(cursor, "to_regclass('revoked_api_keys') IS NOT NULL")
    try:
        begin_as_owner(cursor)
        migrate_ledger(cursor)
        for name in UNION_FILES:
            cursor.execute((SOURCE_DIRECTORY / name).read_text())
        if not (export and unite_with_export(cursor, export, unverified_keys,
                                             has_revocation_records)):
            cursor.execute("SELECT pg_temp.record_restore()")
    except psycopg2.errors.RaiseException as error:
        raise RestoreError(error.diag.message_primary) from error
    if unverified_keys == "revoke":
        cursor.execute("DELETE FROM api_keys")
        logging.warning("revoked all keys, because of --unverified-keys=revoke")
    cursor.execute("DROP SCHEMA IF EXISTS previous CASCADE; COMMIT")
