-- No live row of a table, or of its tenant, has a `transaction_id` below its horizon. A
-- scan from there skips the dead rows that an open snapshot keeps. The tenant's horizon of
-- `grants` also holds for `allowances`.

-- A logical copy of the ledger has other transaction ids, and ignores the horizons, whose
-- `xmin` then differs. STABLE makes it read the caller's snapshot.
CREATE OR REPLACE FUNCTION get_scan_horizon(scanned_table text, tenant bigint DEFAULT 0)
RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((
    SELECT CASE WHEN xmin = writer_id THEN transaction_id END FROM scan_horizons
    WHERE table_name = scanned_table AND tenant_id = tenant
    ORDER BY transaction_id DESC LIMIT 1), 0);
END $$;

-- Later statements see all rows with a lower `transaction_id`. Readers do not hold it back.
CREATE OR REPLACE FUNCTION get_oldest_writer_id() RETURNS bigint LANGUAGE sql STABLE
  RETURN pg_snapshot_xmin(pg_current_snapshot())::text::bigint;

CREATE OR REPLACE FUNCTION set_scan_horizon(scanned_table text, tenant bigint, horizon bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM scan_horizons WHERE ctid = (
    SELECT ctid FROM scan_horizons WHERE table_name = scanned_table AND tenant_id = tenant
    ORDER BY transaction_id DESC LIMIT 1);
  INSERT INTO scan_horizons VALUES (scanned_table, tenant, horizon, pg_current_xact_id()::xid);
END $$;
