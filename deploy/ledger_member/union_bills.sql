-- The usage that follows from the union of requests; see union.sql.
--
-- A request's bill only grows, so the union takes the maximum for each id. The usage of
-- a bucket, which is one tenant and creation time, becomes the largest of three lower
-- bounds: each copy's usage with what it certainly lacks, and the sum of the united
-- bills. What the postings lack is posted like any other late bill, so no final period
-- changes.

-- Before `detail_start`, usage has a resolution of 900 s.
CREATE FUNCTION pg_temp.get_bucket(unix_time bigint, detail_start bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN unix_time < detail_start THEN unix_time / 900 * 900 ELSE unix_time END;

-- Returns what a request with `token_count` billed tokens adds to the usage.
CREATE FUNCTION pg_temp.get_bill(prompt_tokens integer, cached_tokens integer,
                                 prompt_calls bigint, calls_per_token integer,
                                 token_count integer)
RETURNS bigint[] LANGUAGE sql IMMUTABLE RETURN CASE WHEN token_count IS NOT NULL THEN
  ARRAY[1, prompt_tokens, cached_tokens, token_count * (calls_per_token > 0)::integer,
        CASE WHEN token_count > 0 THEN prompt_calls + token_count * calls_per_token ELSE 0 END]
  END;

-- Without its adjustments, the ledger's rollups would count a late bill in the wrong
-- bucket. Then it lacks those of the backup, or has buckets above and below their bills.
CREATE FUNCTION pg_temp.has_lost_adjustments(fork_time bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM previous.usage_adjustments) THEN RETURN false; END IF;
  RETURN EXISTS (SELECT FROM usage_adjustments WHERE start_time < fork_time) OR EXISTS (
    SELECT FROM (
      SELECT tenant_id, sum(expert_calls) AS excess FROM (
        SELECT tenant_id, start_time, expert_calls FROM previous.usage_rollups
        WHERE span_seconds = 1
        UNION ALL SELECT tenant_id, start_time, expert_calls FROM previous.usage_deltas
        UNION ALL SELECT tenant_id, created_time, -prompt_calls - billed_tokens * calls_per_token
        FROM previous.requests WHERE billed_tokens > 0
        UNION ALL SELECT tenant_id, created_time, -prompt_calls - billed_tokens * calls_per_token
        FROM previous.archived_requests WHERE billed_tokens > 0) AS parts
      WHERE start_time >= (SELECT detail.start_time FROM previous.usage_detail AS detail)
      GROUP BY tenant_id, start_time) AS buckets
    GROUP BY tenant_id HAVING min(excess) < 0 AND max(excess) > 0);
END $$;

-- Takes the ledger's postings in [start_time, end_time), and the backup's elsewhere.
-- Computes the change of each bucket's rollups, and the usage that is then not posted.
--
-- Only one history bills a bucket without retaining the bills, and each copy has a prefix
-- of it. So the exact usage is that of the copy with the longer prefix, plus what it lacks
-- of the branches. Without its records, that lies between what it lacks of the requests
-- that it has as running or that exist only on a branch, and what it lacks of all that have
-- continued on one.
CREATE FUNCTION pg_temp.compare_usage(start_time bigint, end_time bigint, detail_start bigint)
RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_variable
DECLARE
  -- Only an intact copy that has missed a restore certainly lacks a retained bill.
  incomplete_copies boolean[] := ARRAY(
    SELECT NOT is_ledger FROM restore_histories
    WHERE has_own_restore AND NOT EXISTS (SELECT FROM unreadable_tables));
BEGIN
  CREATE TEMPORARY TABLE usage_changes AS
    WITH parts (kind, is_ledger, tenant_id, unix_time, usage) AS (
      SELECT 'rollup', is_ledger, tenant_id, rollups.start_time,
             ARRAY[requests, prompt_tokens, cached_tokens, completion_tokens, expert_calls]
      FROM (SELECT true AS is_ledger, * FROM previous.usage_rollups
            UNION ALL SELECT false, * FROM usage_rollups) AS rollups
      WHERE span_seconds = CASE WHEN rollups.start_time < detail_start THEN 900 ELSE 1 END
      UNION ALL SELECT 'posted', is_ledger, tenant_id, posting_time, usage FROM postings
      UNION ALL SELECT 'created', is_ledger, tenant_id, created_time, usage FROM postings
      UNION ALL SELECT 'kept', NULL, tenant_id, created_time, usage FROM postings
      WHERE is_ledger = (posting_time >= start_time AND posting_time < end_time)
      UNION ALL SELECT 'bill', true, tenant_id, created_time, pg_temp.get_bill(
        prompt_tokens, cached_tokens, prompt_calls, calls_per_token, billed_tokens)
      FROM records WHERE is_ledger AND status IS NOT NULL
      UNION ALL SELECT 'united', NULL, tenant_id, created_time, pg_temp.get_bill(
        prompt_tokens, cached_tokens, prompt_calls, calls_per_token, billed_tokens)
      FROM united_records
      UNION ALL SELECT CASE WHEN is_certain THEN 'lacking' ELSE 'uncertain' END,
        copy.is_ledger, tenant_id, created_time, ARRAY(
          SELECT united - coalesce(known, 0) FROM unnest(
            pg_temp.get_bill(prompt_tokens, cached_tokens, prompt_calls, calls_per_token,
                             billed_tokens),
            pg_temp.get_bill(prompt_tokens, cached_tokens, prompt_calls, calls_per_token,
                             greatest(known_tokens, CASE WHEN NOT is_certain THEN max_base END))
          ) AS amounts (united, known))
      FROM united_records, LATERAL (
          VALUES (true, ledger_tokens, runs_in_ledger, is_on_backup_branch),
                 (false, backup_tokens, runs_in_backup, is_on_ledger_branch))
        AS copy (is_ledger, known_tokens, is_running, is_on_other_branch), LATERAL (
          VALUES (is_running IS TRUE AND NOT EXISTS (SELECT FROM unreadable_tables)
                  OR is_only_on_branch AND copy.is_ledger = ANY (incomplete_copies)))
        AS evidence (is_certain)
      WHERE (is_certain OR is_on_other_branch) AND billed_tokens IS DISTINCT FROM known_tokens
    ), sums AS (
      SELECT parts.tenant_id, pg_temp.get_bucket(unix_time, detail_start) AS bucket, metric,
             sum(amount * (kind = 'rollup' AND is_ledger)::integer) AS ledger_rollup,
             sum(amount * (kind = 'posted' AND is_ledger)::integer) AS ledger_posted,
             sum(amount * (kind = 'created' AND is_ledger)::integer) AS ledger_created,
             sum(amount * (kind = 'rollup' AND NOT is_ledger)::integer) AS backup_rollup,
             sum(amount * (kind = 'posted' AND NOT is_ledger)::integer) AS backup_posted,
             sum(amount * (kind = 'created' AND NOT is_ledger)::integer) AS backup_created,
             sum(amount * (kind = 'lacking' AND is_ledger)::integer) AS ledger_lacking,
             sum(amount * (kind = 'uncertain' AND is_ledger)::integer) AS ledger_uncertain,
             sum(amount * (kind = 'lacking' AND NOT is_ledger)::integer) AS backup_lacking,
             sum(amount * (kind = 'uncertain' AND NOT is_ledger)::integer) AS backup_uncertain,
             sum(amount * (kind = 'kept')::integer) AS kept_adjustments,
             sum(amount * (kind = 'bill')::integer) AS ledger_bills,
             sum(amount * (kind = 'united')::integer) AS united_bills
      FROM parts LEFT JOIN changed_quarters AS changed
             ON (changed.tenant_id, quarter) = (parts.tenant_id, unix_time / 900),
           unnest(usage) WITH ORDINALITY AS amounts (amount, metric)
      WHERE unix_time >= start_time / 900 * 900 OR has_changed GROUP BY 1, 2, 3)
    SELECT tenant_id, bucket,
           bool_or(ledger_direct + ledger_created > united_bills) AS has_unknown_bills,
           array_agg(CASE WHEN is_from_ledger THEN ledger_direct + ledger_posted - backup_rollup
                          ELSE 0 END ORDER BY metric) AS rollup_change,
           max(greatest(ledger_bound + ledger_uncertain, backup_bound + backup_uncertain)
               - greatest(ledger_bound, backup_bound, united_bills))
             FILTER (WHERE metric = 5) AS max_missing_calls,
           array_agg(greatest(ledger_bound, backup_bound, united_bills) - kept_adjustments
                     - CASE WHEN is_from_ledger THEN ledger_direct ELSE backup_direct END
                     ORDER BY metric) AS unposted
    -- Direct usage is posted in its own bucket. The bills repair a damaged rollup.
    FROM sums, LATERAL (VALUES (
      bucket >= start_time AND bucket < end_time, backup_rollup - backup_posted,
      greatest(ledger_rollup - ledger_posted, ledger_bills - ledger_created, 0)))
      AS terms (is_from_ledger, backup_direct, ledger_direct), LATERAL (VALUES (
      ledger_direct + ledger_created + ledger_lacking,
      backup_direct + backup_created + backup_lacking)) AS bounds (ledger_bound, backup_bound)
    GROUP BY tenant_id, bucket;
END $$;

CREATE FUNCTION pg_temp.post_usage(column_name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('
    INSERT INTO usage_deltas
      SELECT tenant_id, bucket, %1$I[1], %1$I[2], %1$I[3], %1$I[4], %1$I[5]
      FROM usage_changes WHERE 0 <> ANY (%1$I)', column_name);
  PERFORM roll_up_usage();
END $$;

-- Both copies have the same final periods before `fork_time`. The ledger decides the
-- later ones, except those that are final only in the backup.
CREATE FUNCTION pg_temp.unite_bills(fork_time bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  backup_final_time bigint := (SELECT final_time FROM usage_detail);
  ledger_final_time bigint := (SELECT final_time FROM previous.usage_detail);
  detail_start bigint := greatest((SELECT start_time FROM usage_detail),
                                  (SELECT start_time FROM previous.usage_detail));
  first_time bigint := pg_temp.get_bucket(fork_time, detail_start);
  end_time bigint := CASE WHEN ledger_final_time >= backup_final_time THEN 1::bigint << 62
    ELSE pg_temp.get_bucket(coalesce(ledger_final_time, fork_time), detail_start) END;
BEGIN
  -- Rollups include the adjustments, so they are useless without them.
  IF 'usage_adjustments' IN (TABLE unreadable_tables) THEN
    INSERT INTO previous.usage_adjustments TABLE usage_adjustments;
  END IF;
  IF EXISTS (SELECT FROM unreadable_tables
             WHERE name IN ('usage_adjustments', 'usage_rollups')) THEN
    DELETE FROM previous.usage_rollups;
    INSERT INTO previous.usage_rollups TABLE usage_rollups;
  END IF;
  -- The usage that is not posted in its own bucket. A delta has no posting_time yet.
  CREATE TEMPORARY TABLE postings AS
    SELECT is_ledger, tenant_id, start_time AS posting_time, created_time,
           ARRAY[requests, prompt_tokens, cached_tokens, completion_tokens, expert_calls] AS usage
    FROM (SELECT true AS is_ledger, * FROM previous.usage_adjustments
          UNION ALL SELECT false, * FROM usage_adjustments
          UNION ALL SELECT true, tenant_id, NULL, requests, prompt_tokens, cached_tokens,
                           completion_tokens, expert_calls, start_time
          FROM previous.usage_deltas) AS copies;
  ANALYZE postings;
  PERFORM pg_temp.load_records(first_time);
  PERFORM pg_temp.unite_requests();
  PERFORM pg_temp.compare_usage(first_time, end_time, detail_start);
  -- The ledger has billed more than the records show, so a request that only the backup
  -- has may be billed already for the positions that a resume would deliver.
  PERFORM pg_temp.end_resume_windows(ARRAY(
    SELECT id FROM united_records AS united JOIN usage_changes AS changes
      ON (changes.tenant_id, bucket)
         = (united.tenant_id, pg_temp.get_bucket(created_time, detail_start))
    WHERE has_unknown_bills AND NOT is_ledger));

  DELETE FROM usage_adjustments WHERE start_time >= first_time AND start_time < end_time;
  INSERT INTO usage_adjustments SELECT * FROM previous.usage_adjustments
    WHERE start_time >= first_time AND start_time < end_time;
  -- Without these two bounds, each change is posted in its own bucket.
  UPDATE usage_detail SET final_time = 0;
  CREATE TEMPORARY TABLE united_months AS
    SELECT tenant_id, max(months.end_time)
    FROM (TABLE capped_months UNION TABLE previous.capped_months) AS months GROUP BY 1;
  DELETE FROM capped_months;
  PERFORM pg_temp.post_usage('rollup_change');
  UPDATE usage_detail SET start_time = detail_start,
    final_time = greatest(ledger_final_time, backup_final_time);
  INSERT INTO capped_months TABLE united_months;
  PERFORM pg_temp.post_usage('unposted');
END $$;

CREATE FUNCTION pg_temp.report_unproven_periods() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  period record;
BEGIN
  FOR period IN
    INSERT INTO unproven_periods
      SELECT tenant_id, bucket / 900 * 900, sum(max_missing_calls) FROM usage_changes
      WHERE max_missing_calls > 0 GROUP BY 1, 2 ORDER BY 1, 2
    RETURNING *
  LOOP
    RAISE WARNING 'the requests of tenant % from Unix time % to % may be billed up to % expert '
      'calls too little, because a copy no longer has their records',
      (SELECT name FROM tenants WHERE id = period.tenant_id), period.start_time,
      period.start_time + 900, period.max_missing_calls;
  END LOOP;
END $$;
