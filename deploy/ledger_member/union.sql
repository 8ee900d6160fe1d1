-- A restore is the union of two copies of a ledger: the backup, in the schema `public`,
-- and the ledger that it replaces, in the schema `previous`. Both kinds of restore run
-- the files union*.sql in one transaction, once both copies have the current schema. The
-- functions last until the end of the session.

-- Every table of the ledger has a rule:
--   key      The rows of both copies, and the ledger's where `key_columns` are equal.
--   request  Those of the copy whose record of the request `key_columns` is kept.
--   backup   The backup's, because running programs derive or replace them.
--   ledger   The ledger's, because they describe its host.
--   custom   A function of these files unites it.
-- Without a table that `is_required`, the union may lack a revocation, a bill or an output.
CREATE TEMPORARY TABLE union_rules (
  table_name text PRIMARY KEY, rule text, key_columns text, is_required boolean);
INSERT INTO union_rules VALUES
  ('clock_steps', 'ledger', NULL),
  ('maintenance_clock', 'ledger', NULL),
  ('leases', 'key', 'id'),
  ('ledger_identities', 'key', 'id'),
  ('notices', 'key', 'id'),
  ('replayed_leases', 'key', 'lease_id'),
  ('undone_accepts', 'key', 'id, claim_id'),
  ('unproven_periods', 'key', 'id'),
  ('grants', 'request', 'request_id'),
  ('prompt_prefixes', 'request', 'id'),
  ('superseded_owners', 'request', 'request_id'),
  ('unsettled_accepts', 'request', 'id'),
  ('allowances', 'backup', NULL),
  ('availability', 'backup', NULL),
  ('compatible_migrations', 'backup', NULL),
  ('controller_reports', 'backup', NULL),
  ('leadership', 'backup', NULL),
  ('migrations', 'backup', NULL),
  ('payload_changes', 'backup', NULL),
  ('payload_sum', 'backup', NULL),
  ('payload_totals', 'backup', NULL),
  ('pending_cap_checks', 'backup', NULL),
  ('prefix_expiry', 'backup', NULL),
  ('scan_horizons', 'backup', NULL),
  ('tenant_maintenance', 'backup', NULL),
  ('tenant_version', 'backup', NULL),
  ('archive_state', 'custom', NULL),
  ('capped_months', 'custom', NULL),
  ('discarded_records', 'custom', NULL),
  ('payloads', 'custom', NULL),
  ('retention_settings', 'custom', NULL),
  ('shared_payloads', 'custom', NULL),
  ('tenant_changes', 'custom', NULL);
INSERT INTO union_rules VALUES
  ('restores', 'key', 'id', true),
  ('archived_requests', 'request', 'id', true),
  ('requests', 'request', 'id', true),
  ('streams', 'request', 'id', true),
  ('api_keys', 'custom', NULL, true),
  ('retained_bills', 'custom', NULL, true),
  ('retained_outputs', 'custom', NULL, true),
  ('revoked_api_keys', 'custom', NULL, true),
  ('tenant_deletions', 'custom', NULL, true),
  ('tenants', 'custom', NULL, true),
  ('usage_adjustments', 'custom', NULL, true),
  ('usage_deltas', 'custom', NULL, true),
  ('usage_detail', 'custom', NULL, true),
  ('usage_rollups', 'custom', NULL, true);

CREATE FUNCTION pg_temp.list_columns(table_name text) RETURNS name[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(table_name)
               AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
$$;

-- Gives `previous` each table of the backup, with the same columns. A missing or damaged
-- table becomes an empty one, and a required one is listed in `unreadable_tables`.
CREATE FUNCTION pg_temp.align_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  table_name text;
  shared_columns text;
BEGIN
  CREATE TEMPORARY TABLE unreadable_tables (name text);
  -- Up to 0.7.0, a point-in-time restore discarded later tenants, and kept their
  -- restrictions here, by name.
  CREATE TABLE IF NOT EXISTS discarded_records (kind text NOT NULL, item jsonb NOT NULL);
  FOR table_name IN
    SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
      AND relkind IN ('r', 'p') AND NOT relispartition
      AND pg_temp.list_columns('public.' || quote_ident(relname))
          <> pg_temp.list_columns('previous.' || quote_ident(relname))
  LOOP
    SELECT string_agg(quote_ident(name), ', ') INTO shared_columns
      FROM unnest(pg_temp.list_columns('public.' || quote_ident(table_name))) AS name
      WHERE name = ANY (pg_temp.list_columns('previous.' || quote_ident(table_name)));
    EXECUTE format('CREATE TABLE previous.aligned (LIKE public.%I INCLUDING DEFAULTS)',
                   table_name);
    BEGIN
      EXECUTE format('INSERT INTO previous.aligned (%2$s) SELECT %2$s FROM previous.%1$I',
                     table_name, coalesce(shared_columns, 'missing'));
    EXCEPTION WHEN undefined_table OR undefined_column OR not_null_violation THEN
      INSERT INTO unreadable_tables
        SELECT table_name INTERSECT SELECT rules.table_name FROM union_rules AS rules
        WHERE is_required;
    END;
    EXECUTE format('DROP TABLE IF EXISTS previous.%1$I CASCADE; '
                   'ALTER TABLE previous.aligned RENAME TO %1$I', table_name);
  END LOOP;
END $$;

-- Either table identifies a ledger that has lost the other.
CREATE FUNCTION pg_temp.is_same_ledger() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    TABLE ledger_identities INTERSECT (
      TABLE previous.ledger_identities
      UNION SELECT (extract(epoch FROM applied_at) * 1000000)::bigint
      FROM previous.migrations WHERE version = 1));
END $$;

-- Returns the time up to which the backup has the ledger's final periods. That ends at a
-- restore that only one copy has had, and where the backup lacks calls.
CREATE FUNCTION pg_temp.find_fork_time() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  final_time bigint := least((SELECT detail.final_time FROM usage_detail AS detail),
                             (SELECT detail.final_time FROM previous.usage_detail AS detail));
BEGIN
  RETURN least(final_time, (
    SELECT min(fork_time) FROM restores FULL JOIN previous.restores AS ledger
      USING (id, fork_time) WHERE restores.id IS NULL OR ledger.id IS NULL), (
    SELECT min(start_time) FROM (
      SELECT start_time FROM (
        SELECT coalesce(backup.id, tenant_id), span_seconds, start_time, expert_calls
        FROM previous.usage_rollups LEFT JOIN previous.tenants AS ledger ON id = tenant_id
          LEFT JOIN tenants AS backup USING (name)
        UNION ALL SELECT tenant_id, span_seconds, start_time, -expert_calls
        FROM usage_rollups) AS rollups (tenant_id)
      WHERE span_seconds = 900 AND start_time + 900 <= final_time
      GROUP BY tenant_id, start_time HAVING sum(expert_calls) > 0) AS quarters));
END $$;

CREATE FUNCTION pg_temp.mark_unbilled_requests() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO retained_bills
    SELECT id, tenant_id, created_time, prompt_calls, prompt_tokens, cached_tokens,
           calls_per_token FROM requests WHERE billed_tokens IS NULL
  ON CONFLICT DO NOTHING;
END $$;

-- Without a `fork_time`, this copy shares all its final periods with its sources.
CREATE FUNCTION pg_temp.record_restore(fork_time bigint DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_temp.mark_unbilled_requests();
  INSERT INTO restores (fork_time, end_time, marks_unbilled)
    SELECT coalesce(fork_time, final_time), greatest(
             extract(epoch FROM now())::bigint,
             (SELECT max(created_time) FROM requests)) / 900 * 900 + 900, true
    FROM usage_detail;
END $$;

-- Replaces the backup's rows of `table_name` with the ledger's, where `key_columns` are
-- in the result of `key_query`, which by default lists all keys of the ledger.
CREATE FUNCTION pg_temp.replace_rows(table_name text, key_columns text,
                                     key_query text DEFAULT NULL)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('
    DELETE FROM %1$I WHERE (%2$s) IN (%3$s);
    INSERT INTO %1$I OVERRIDING SYSTEM VALUE
      SELECT * FROM previous.%1$I WHERE (%2$s) IN (%3$s)', table_name, key_columns,
    coalesce(key_query, format('SELECT %s FROM previous.%I', key_columns, table_name)));
END $$;

CREATE FUNCTION pg_temp.take_ledger_rows(table_name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DELETE FROM %1$I; INSERT INTO %1$I TABLE previous.%1$I', table_name);
END $$;

-- Keeps the value that was set last, or else the longer one.
CREATE FUNCTION pg_temp.unite_retention() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH backup AS (DELETE FROM retention_settings RETURNING *)
  INSERT INTO retention_settings SELECT DISTINCT ON (name) *
    FROM (TABLE backup UNION ALL TABLE previous.retention_settings) AS settings
    ORDER BY name, set_at DESC NULLS LAST, duration DESC;
END $$;

-- The usage of two ledgers has no common history, so no union could keep the final
-- periods of both.
CREATE FUNCTION pg_temp.require_no_usage() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM previous.requests UNION ALL SELECT FROM previous.archived_requests
             UNION ALL SELECT FROM previous.usage_deltas
             UNION ALL SELECT FROM previous.usage_rollups WHERE requests <> 0) THEN
    RAISE 'the dump is of another ledger, and this ledger has usage of its own; nothing '
      'was restored. Restore it into an empty database';
  END IF;
END $$;

-- Follows align_tables(). `unverified_keys` is 'refuse', 'revoke' or 'keep'.
CREATE FUNCTION pg_temp.unite_copies(unverified_keys text, has_revocation_records boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_same_ledger boolean := pg_temp.is_same_ledger();
  unreadable_names text;
  fork_time bigint;
  has_diverged boolean;
BEGIN
  IF NOT is_same_ledger THEN
    PERFORM pg_temp.require_no_usage();
    -- Its periods are empty, so the backup decides which are final or past retention.
    TRUNCATE previous.usage_detail, previous.restores, previous.archive_state;
    DELETE FROM previous.retention_settings WHERE name IN (SELECT name FROM retention_settings);
    -- It has not seen the step of a clock that may still be ahead.
    IF get_unconfirmed_time() > interval '0' THEN
      TRUNCATE previous.clock_steps, previous.maintenance_clock;
      INSERT INTO previous.clock_steps TABLE clock_steps;
      INSERT INTO previous.maintenance_clock TABLE maintenance_clock;
    END IF;
  END IF;
  fork_time := pg_temp.find_fork_time();
  IF pg_temp.has_lost_adjustments(fork_time) THEN
    INSERT INTO unreadable_tables VALUES ('usage_adjustments');
  END IF;
  unreadable_names := (SELECT string_agg(DISTINCT name, ', ') FROM unreadable_tables);
  IF unreadable_names IS NOT NULL AND unverified_keys = 'refuse' THEN
    RAISE 'later revocations or usage may be unknown, because the replaced ledger has lost '
      '%; nothing was restored. Pass --unverified-keys=revoke or --unverified-keys=keep',
      unreadable_names;
  END IF;
  has_diverged := fork_time < least((SELECT final_time FROM usage_detail),
                                    (SELECT final_time FROM previous.usage_detail));

  CREATE TEMPORARY TABLE restore_histories AS
    SELECT is_ledger, max(end_time) AS end_time, bool_or(copy_count = 1) AS has_own_restore
    FROM (SELECT *, count(*) OVER (PARTITION BY id) AS copy_count FROM (
      SELECT true AS is_ledger, * FROM previous.restores
      UNION ALL SELECT false, * FROM restores) AS copies) AS counted
    GROUP BY is_ledger;

  PERFORM pg_temp.record_inputs();
  PERFORM roll_up_usage();
  PERFORM pg_temp.renumber_tenants(is_same_ledger);
  -- The ledger's owners continue. One may still acknowledge a notice by its id.
  DELETE FROM notices;
  PERFORM setval('notices_id_seq', (extract(epoch FROM clock_timestamp()) * 1e6)::bigint);
  PERFORM pg_temp.replace_rows(table_name, key_columns) FROM union_rules WHERE rule = 'key';
  INSERT INTO previous.maintenance_clock
    SELECT now(), now() WHERE NOT EXISTS (SELECT FROM previous.maintenance_clock);
  PERFORM pg_temp.take_ledger_rows(table_name) FROM union_rules WHERE rule = 'ledger';
  PERFORM pg_temp.unite_retention();
  PERFORM pg_temp.unite_bills(fork_time);
  PERFORM release_claims(array_agg(id), array_agg(claim_id)) FROM undone_accepts
    WHERE (id, claim_id) IN (SELECT id, claim_id FROM streams
                             UNION ALL SELECT id, claim_id FROM unsettled_accepts);
  PERFORM pg_temp.unite_tenants();
  PERFORM pg_temp.unite_keys(unverified_keys, is_same_ledger, has_revocation_records);
  PERFORM pg_temp.record_restore(CASE WHEN has_diverged THEN fork_time END);
  PERFORM rebuild_budgets();
  PERFORM pg_temp.check_union(unverified_keys, is_same_ledger, has_revocation_records);
  PERFORM pg_temp.purge_deleted_content();
  PERFORM pg_temp.report_unproven_periods();
END $$;
