"""What a point-in-time restore keeps of the time after its target: revocations, suspensions,
deletions and final periods."""

import dataclasses
import logging
from pathlib import Path
from typing import Any

import psycopg2  # type: ignore[import]

from final_periods import export_final_periods, fetch_final_time, import_final_periods, list_columns
from member_config import SOURCE_DIRECTORY
from wal_replay import RestoreError


@dataclasses.dataclass
class LaterChanges:
    restrictions: str | None = None  # A result of export_restrictions().
    key_ids: str = "[]"  # A result of export_key_ids().
    periods_directory: Path | None = None  # Of export_final_periods(), like the next.
    periods_start_time: int = 0
    problem: str = ""  # Why the restrictions may be incomplete.
    periods_problem: str = ""  # Why the final periods were not exported.


def load_restriction_functions(cursor: Any) -> bool:
    """Returns false if the schema is too old for them."""
    if not list_columns(cursor, "revoked_api_keys"):
        return False
    cursor.execute((SOURCE_DIRECTORY / "restrictions.sql").read_text())
    return True


def export_later_changes(cursor: Any, periods_start_time: int,
                         output_directory: Path) -> LaterChanges:
    """Returns as much as is readable, since the restore may be meant to undo damage."""
    changes = LaterChanges()
    try:
        if not load_restriction_functions(cursor):
            return LaterChanges(problem="the archive has no record of revocations")
        cursor.execute(
            "SELECT pg_temp.export_restrictions()::text, pg_temp.export_key_ids()::text")
        changes.restrictions, changes.key_ids = cursor.fetchone()
    except psycopg2.Error as error:
        changes.problem = f"the end of the archive cannot be read: {error.diag.message_primary}"
    try:
        export_final_periods(cursor, periods_start_time, output_directory)
        changes.periods_directory, changes.periods_start_time = output_directory, periods_start_time
    except psycopg2.Error as error:
        changes.periods_problem = f"the later final periods cannot be read: {error}"
    return changes


def find_earlier_start_time(cursor: Any, changes: LaterChanges) -> int | None:
    """Returns the `periods_start_time` that the restored ledger needs, if `changes` lack it."""
    if not changes.periods_directory or not list_columns(cursor, "revoked_api_keys"):
        return None
    final_time = fetch_final_time(cursor)
    return final_time if final_time < changes.periods_start_time else None


def require_key_choice(problem: str, unverified_keys: str | None) -> None:
    if problem and not unverified_keys:
        raise RestoreError(
            "revocations and suspensions since the target may be unknown, and so may final "
            f"periods, because {problem}; nothing was restored. Pass --unverified-keys=revoke or "
            "--unverified-keys=keep")


def discard_final_periods(problem: str, may_discard_periods: bool) -> None:
    if not may_discard_periods:
        raise RestoreError(f"{problem}; nothing was restored. To restore without their usage "
                           "and requests, pass --discard-unmerged-periods")
    logging.warning("%s; discarding their usage and requests", problem)


def merge_final_periods(cursor: Any, input_directory: Path, may_discard_periods: bool) -> None:
    cursor.execute("SAVEPOINT final_periods")
    try:
        import_final_periods(cursor, input_directory)
    except psycopg2.Error as error:
        discard_final_periods("the later final periods cannot be merged: "
                              f"{error.diag.message_primary or error}", may_discard_periods)
        cursor.execute("ROLLBACK TO final_periods")


def merge_changes(cursor: Any, changes: LaterChanges, may_discard_periods: bool) -> str:
    """Returns why the result may lack a change, or ""."""
    if not load_restriction_functions(cursor):
        return changes.problem or ("the restored schema has no record of revocations"
                                   if changes.restrictions else "")
    problem = changes.problem
    if changes.periods_directory:
        merge_final_periods(cursor, changes.periods_directory, may_discard_periods)
    if changes.restrictions:
        cursor.execute("SELECT pg_temp.apply_restrictions(%s)", [changes.restrictions])
    if changes.restrictions or problem:
        cursor.execute("SELECT pg_temp.verify_keys(%s)",
                       ["[]" if changes.problem else changes.key_ids])
        if unverified_count := cursor.fetchone()[0]:
            return problem or f"the end of the archive has no record of {unverified_count} keys"
    return problem


def apply_later_changes(cursor: Any, changes: LaterChanges, unverified_keys: str | None,
                        may_discard_periods: bool) -> None:
    """Uses one transaction, since a later restore may end at any commit."""
    if not list_columns(cursor, "api_keys"):
        return
    # The owner of the database must own the new tables.
    cursor.execute("BEGIN; SELECT set_config('role', pg_get_userbyid(datdba), true) "
                   "FROM pg_database WHERE datname = current_database()")
    problem = merge_changes(cursor, changes, may_discard_periods)
    require_key_choice(problem, unverified_keys)
    if changes.periods_problem:
        discard_final_periods(changes.periods_problem, may_discard_periods)
    if unverified_keys == "revoke":
        if changes.restrictions and list_columns(cursor, "revoked_api_keys"):
            cursor.execute("SELECT pg_temp.revoke_keys(%s)", [changes.key_ids])
        cursor.execute("DELETE FROM api_keys")
        logging.warning("revoked all %d keys, because %s", cursor.rowcount,
                        problem or "of --unverified-keys=revoke")
    elif problem:
        logging.warning("repeat the later revocations and suspensions, because %s", problem)
    cursor.execute("COMMIT")
