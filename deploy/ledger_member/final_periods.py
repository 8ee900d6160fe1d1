"""Carries the final periods at the end of the archive over to a restored ledger."""

import logging
from pathlib import Path
from typing import Any

from psycopg2 import sql  # type: ignore[import]

from member_config import SOURCE_DIRECTORY

# A bucket from before start_time changes only with an adjustment. See final_periods.sql for 900.
BUCKET_FILTER = """({column} >= {{start_time}} / 900 * 900 OR EXISTS (
    SELECT FROM adjusted_seconds
    WHERE tenant = tenant_id AND second IN ({column}, {column} / 900 * 900)))"""
REQUEST_FILTER = ("created_time < (SELECT final_time + 900 FROM usage_detail) AND "
                  + BUCKET_FILTER.format(column="created_time"))
# A subquery under OR that exceeds work_mem is run for each row, so it needs an index.
CREATE_ADJUSTED_SECONDS = """
    CREATE TEMPORARY TABLE adjusted_seconds AS
      SELECT DISTINCT tenant_id AS tenant, round_period_bound(created_time) AS second
      FROM usage_adjustments WHERE start_time >= %s / 900 * 900;
    CREATE INDEX ON adjusted_seconds (tenant, second);
    ANALYZE adjusted_seconds"""
CONTENT_FILTER = f"id IN (SELECT id FROM requests WHERE {REQUEST_FILTER})"
ROW_FILTERS = {
    **dict.fromkeys(["migrations", "tenants", "usage_detail", "capped_months", "leases",
                     "unsettled_accepts", "archive_state", "usage_adjustments"], "true"),
    "usage_rollups": "span_seconds IN (1, 900) AND " + BUCKET_FILTER.format(column="start_time"),
    "requests": REQUEST_FILTER, "archived_requests": REQUEST_FILTER,
    "streams": CONTENT_FILTER, "payloads": CONTENT_FILTER}
# Tenants are matched by name. Releases up to 0.6.0 issued an id again after a restore.
MATCH_TENANTS = """
    SELECT setval('tenants_id_seq', greatest(last_value, (SELECT max(id) FROM previous.tenants)))
      FROM tenants_id_seq;
    CREATE TEMPORARY TABLE tenant_ids AS
      SELECT later.id AS old_id, restored.id IS NULL AS is_missing, coalesce(restored.id, CASE
               WHEN later.id IN (SELECT id FROM tenants) THEN nextval('tenants_id_seq')
               ELSE later.id END) AS new_id
      FROM previous.tenants AS later LEFT JOIN tenants AS restored USING (name)"""
ADD_BILLED_TENANTS = """
    INSERT INTO tenants (id, name, max_streams, expert_calls_per_second, weight, is_suspended,
                         monthly_expert_calls, is_case_duplicate) OVERRIDING SYSTEM VALUE
      SELECT new_id, name, max_streams, expert_calls_per_second, weight, false,
             monthly_expert_calls,
             is_case_duplicate OR lower(name) IN (SELECT lower(name) FROM tenants)
      FROM previous.tenants JOIN tenant_ids ON id = old_id
      WHERE is_missing AND new_id IN (
        SELECT tenant_id FROM (
          SELECT tenant_id, start_time FROM previous.usage_rollups
          WHERE span_seconds = 1 OR start_time < (SELECT start_time FROM previous.usage_detail)
          UNION ALL SELECT tenant_id, created_time FROM previous.requests
          UNION ALL SELECT tenant_id, created_time FROM previous.archived_requests) AS records
        WHERE start_time < (SELECT final_time FROM previous.usage_detail))"""


def list_columns(cursor: Any, table: str) -> list[str]:
    """Returns [] if `table` does not exist."""
    cursor.execute("SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(%s) "
                   "AND attnum > 0 AND NOT attisdropped", [table])
    return [name for name, in cursor]


def fetch_final_time(cursor: Any) -> int:
    cursor.execute("SELECT final_time FROM usage_detail")
    return int(cursor.fetchone()[0])


def export_final_periods(cursor: Any, start_time: int, output_directory: Path) -> None:
    """The files suffice for a ledger whose periods are final up to `start_time` or later."""
    cursor.execute("SELECT roll_up_usage()")
    cursor.execute(CREATE_ADJUSTED_SECONDS, [start_time])
    for table, row_filter in ROW_FILTERS.items():
        if list_columns(cursor, table):
            with open(output_directory / f"{table}.copy", "wb") as file:
                cursor.copy_expert(f"COPY (SELECT * FROM {table} WHERE "
                                   f"{row_filter.format(start_time=start_time)}) TO STDOUT "
                                   "(HEADER)", file)


def load_table(cursor: Any, table: str, path: Path) -> None:
    """The file may be of a later schema, which has more columns, or of an earlier one."""
    cursor.execute(f"CREATE UNLOGGED TABLE previous.{table} (LIKE {table} INCLUDING DEFAULTS)")
    if not path.exists():
        return
    with open(path, "rb") as file:
        columns = file.readline().decode().split()
        extra_columns = set(columns) - set(list_columns(cursor, table))

        def alter_extra_columns(action: str) -> None:
            for name in extra_columns:
                cursor.execute(sql.SQL(f"ALTER TABLE previous.{table} {action}").format(
                    sql.Identifier(name)))

        alter_extra_columns("ADD {} text")
        cursor.copy_expert(sql.SQL(f"COPY previous.{table} ({{}}) FROM STDIN").format(
            sql.SQL(", ").join(map(sql.Identifier, columns))), file)
        alter_extra_columns("DROP {}")
    cursor.execute(f"ANALYZE previous.{table}")


def import_final_periods(cursor: Any, input_directory: Path) -> None:
    """A tenant that only those periods have is added without keys."""
    cursor.execute("CREATE SCHEMA previous; SELECT roll_up_usage()")
    tables = [table for table in ROW_FILTERS if list_columns(cursor, table)]
    for table in tables:
        load_table(cursor, table, input_directory / f"{table}.copy")
    cursor.execute(MATCH_TENANTS)
    for table in tables:
        if "tenant_id" in list_columns(cursor, table):
            cursor.execute(f"UPDATE previous.{table} SET tenant_id = new_id FROM tenant_ids "
                           "WHERE tenant_id = old_id AND old_id <> new_id")
    cursor.execute(ADD_BILLED_TENANTS)
    for name in ("final_periods.sql", "final_requests.sql"):
        cursor.execute((SOURCE_DIRECTORY / name).read_text())
    cursor.execute("""
        SELECT pg_temp.keep_final_periods(EXISTS (
          SELECT FROM migrations JOIN previous.migrations USING (version, applied_at)
          WHERE version = 1), (SELECT final_time FROM usage_detail));
        DROP SCHEMA previous CASCADE""")
    for notice in cursor.connection.notices:
        if notice.startswith("WARNING:"):
            logging.warning("%s", notice.removeprefix("WARNING:").strip())
