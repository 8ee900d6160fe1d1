"""Exports the ledger at the end of the archive, and loads it beside a restored backup."""

import dataclasses
import logging
from pathlib import Path
from typing import Any

import psycopg2  # type: ignore[import]
from psycopg2 import sql

from ledger_migration import begin_as_owner, has_ledger, migrate_ledger

# Each query finds requests that may have changed since start_time, whenever they were created.
CHANGE_QUERIES = [
    "SELECT tenant_id, created_time FROM usage_adjustments WHERE start_time >= %(start_time)s",
    "SELECT tenant_id, start_time FROM usage_deltas",
    "SELECT tenant_id, created_time FROM requests JOIN streams USING (id)",
    # An earlier restore may have recovered these, so that the target lacks them.
    *(f"SELECT DISTINCT tenant_id, created_time / 900 * 900 FROM {table} "
      "WHERE created_time < (SELECT retained_since FROM archive_state)"
      for table in ("requests", "archived_requests"))]
# The large tables are exported only for those quarters of an hour, and from start_time on.
TIME_COLUMNS = {"requests": "created_time", "archived_requests": "created_time",
                "retained_outputs": "created_time", "usage_rollups": "start_time"}
# The union compares these rows at all times.
EXTRA_ROWS = {"usage_rollups": "span_seconds = 900"}
# The SQLSTATEs that stored data causes: invalid values, missing objects or files, and corruption.
DAMAGE_ERROR_PREFIXES = ("22", "23", "3F", "42", "58P01", "XX")
LIST_TABLES = """
    SELECT relname, string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)) || CASE
             WHEN attcollation = 950 THEN ' COLLATE "C"' ELSE '' END, ', ' ORDER BY attnum)
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
    WHERE relnamespace = to_regnamespace('public') AND relkind IN ('r', 'p') AND NOT relispartition
      AND attnum > 0 AND NOT attisdropped GROUP BY relname"""


@dataclasses.dataclass(frozen=True)
class LedgerExport:
    directory: Path
    start_time: int  # Suffices for a backup that has the same final periods up to this time.
    # By the name of each readable table.
    column_definitions: dict[str, str] = dataclasses.field(default_factory=dict)

    def get_path(self, table: str) -> Path:
        return self.directory / f"{table.encode().hex()}.copy"


def build_export_query(table: str, start_time: int) -> sql.Composable:
    if table not in TIME_COLUMNS:
        return sql.SQL("TABLE {}").format(sql.Identifier(table))
    return sql.SQL("""
        SELECT copy.* FROM {table} AS copy
          LEFT JOIN (SELECT DISTINCT tenant, unix_time / 900 AS quarter FROM changes) AS changed
            ON (tenant, quarter) = (tenant_id, {column} / 900)
        WHERE {column} >= {start_time} OR tenant IS NOT NULL OR {extra_rows}""").format(
        table=sql.Identifier(table), column=sql.Identifier(TIME_COLUMNS[table]),
        start_time=sql.Literal(start_time), extra_rows=sql.SQL(EXTRA_ROWS.get(table, "false")))


def export_ledger(cursor: Any, start_time: int, output_directory: Path) -> LedgerExport:
    """Skips only what is unreadable, since the restore may be meant to undo damage."""
    start_time -= start_time % 900
    if has_ledger(cursor):
        try:
            begin_as_owner(cursor)
            migrate_ledger(cursor)
            cursor.execute("COMMIT")
        except psycopg2.DatabaseError as error:
            skip_damage(error)
            cursor.execute("ROLLBACK")
    cursor.execute("CREATE TEMPORARY TABLE changes (tenant bigint, unix_time bigint)")
    for query in CHANGE_QUERIES:
        try:
            cursor.execute(f"INSERT INTO changes {query}; ANALYZE changes",
                           {"start_time": start_time})
        except psycopg2.DatabaseError as error:
            skip_damage(error)
    cursor.execute(LIST_TABLES)
    export = LedgerExport(output_directory, start_time)
    for table, definitions in cursor.fetchall():
        try:
            with open(export.get_path(table), "wb") as file:
                cursor.copy_expert(sql.SQL("COPY ({}) TO STDOUT").format(
                    build_export_query(table, start_time)), file)
            export.column_definitions[table] = definitions
        except psycopg2.DatabaseError as error:
            skip_damage(error)
    return export


def skip_damage(error: Any) -> None:
    """Raises OSError for any other error, such as a full disk or a shutdown."""
    if not (error.pgcode or "").startswith(DAMAGE_ERROR_PREFIXES):
        raise OSError(f"the export of the latest ledger failed: {error}") from error
    logging.warning("the end of the archive is damaged: %s", error.diag.message_primary)


def load_export(cursor: Any, export: LedgerExport) -> None:
    """Creates the schema `previous`."""
    cursor.execute("CREATE SCHEMA previous")
    for table, definitions in export.column_definitions.items():
        name = sql.Identifier("previous", table)
        cursor.execute(sql.SQL("CREATE UNLOGGED TABLE {} ({})").format(name, sql.SQL(definitions)))
        with open(export.get_path(table), "rb") as file:
            cursor.copy_expert(sql.SQL("COPY {} FROM STDIN").format(name), file)
        cursor.execute(sql.SQL("ANALYZE {}").format(name))
