-- Bounds the work of each statement, whatever the backlog or the number of dead rows.

-- An open snapshot keeps deleted rows and their index entries. So the rows of these
-- tables are ordered by their writer, and scans start at a horizon; see horizons.sql.
CREATE TABLE scan_horizons (
  table_name text NOT NULL,
  tenant_id bigint NOT NULL,  -- 0 for all tenants.
  transaction_id bigint NOT NULL,
  writer_id xid NOT NULL
);
CREATE INDEX ON scan_horizons (table_name, tenant_id, transaction_id);

-- The indexes of a table share no column, so no plan can scan one in place of the other.
ALTER TABLE usage_deltas
  ADD transaction_id bigint NOT NULL DEFAULT pg_current_xact_id()::text::bigint;
CREATE INDEX ON usage_deltas ((transaction_id + 0));
CREATE INDEX ON usage_deltas (tenant_id, transaction_id);
ALTER TABLE payload_changes
  ADD transaction_id bigint NOT NULL DEFAULT pg_current_xact_id()::text::bigint;
CREATE INDEX ON payload_changes ((transaction_id + 0));
CREATE INDEX ON payload_changes (tenant_id, transaction_id) WHERE byte_count > 0;
ALTER TABLE grants
  ADD transaction_id bigint NOT NULL DEFAULT pg_current_xact_id()::text::bigint;
DROP INDEX grants_tenant_id_idx;
CREATE INDEX ON grants (tenant_id, transaction_id);
-- A draw sets `transaction_id`, so that the next one meets live rows first.
ALTER TABLE allowances DROP id, RESET (fillfactor),
  ADD transaction_id bigint NOT NULL DEFAULT pg_current_xact_id()::text::bigint;
CREATE INDEX ON allowances (tenant_id, transaction_id);

-- The capped tenants whose usage was rolled up since update_caps() has compared it.
CREATE TABLE pending_cap_checks (tenant_id bigint PRIMARY KEY);
-- The last tenant that update_caps() has visited: of all capped ones, and of those at
-- their cap since the start of `lifted_month`. The latter is NULL after the last one.
ALTER TABLE tenant_maintenance ADD cap_cursor bigint NOT NULL DEFAULT 0,
  ADD lifted_month bigint NOT NULL DEFAULT 0, ADD lift_cursor bigint;

DROP FUNCTION IF EXISTS roll_up_usage;
DROP FUNCTION IF EXISTS roll_up_payload_changes;
DROP FUNCTION IF EXISTS find_payload_limit_error;
DROP FUNCTION IF EXISTS update_caps;
DROP FUNCTION IF EXISTS list_tenants_near_cap;
DROP FUNCTION IF EXISTS expire_grants;
DROP FUNCTION IF EXISTS accept_requests;

-- One row: the sum of payload_totals.
CREATE TABLE payload_sum AS
  SELECT coalesce(sum(byte_count), 0)::bigint AS byte_count FROM payload_totals;
DROP FUNCTION IF EXISTS find_requests;

-- Where other gateways connect to the holder; NULL for a gateway of 0.8.0.
ALTER TABLE leases ADD peer_address text;
-- The holder had committed the writes that were due this long before its renewal.
ALTER TABLE leases ADD write_delay interval NOT NULL DEFAULT '0';
DROP FUNCTION IF EXISTS poll_notices;
