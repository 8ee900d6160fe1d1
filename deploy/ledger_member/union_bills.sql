-- The union of requests, and the usage that follows from it; see union.sql.
--
-- A request's bill only grows, so the union takes the maximum for each id. The usage of
-- a bucket, which is one tenant and creation time, becomes the largest of three lower
-- bounds: each copy's usage, and the sum of the united bills. What the postings lack is
-- posted like any other late bill, so no final period changes.

-- Before `detail_start`, usage has a resolution of 900 s.
CREATE FUNCTION pg_temp.get_bucket(unix_time bigint, detail_start bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN unix_time < detail_start THEN unix_time / 900 * 900 ELSE unix_time END;

-- Loads the requests of both copies that were created from `start_time` on, or in an
-- earlier quarter of an hour in which one of the tenant's may have changed since.
CREATE FUNCTION pg_temp.load_records(start_time bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  columns CONSTANT text := 'id, tenant_id, created_time, prompt_tokens, cached_tokens, '
                           'prompt_calls, calls_per_token, billed_tokens';
  schema_name text;
BEGIN
  CREATE TEMPORARY TABLE changed_quarters AS
    SELECT DISTINCT tenant_id, created_time / 900 AS quarter, true AS has_changed FROM (
      SELECT tenant_id, created_time FROM postings
      WHERE coalesce(posting_time >= start_time, true)
      UNION ALL SELECT tenant_id, created_time FROM requests JOIN streams USING (id)
      UNION ALL SELECT tenant_id, created_time
      FROM previous.requests JOIN previous.streams USING (id)) AS changes;
  ANALYZE changed_quarters;
  CREATE TEMPORARY TABLE records (
    id text COLLATE "C", tenant_id bigint, created_time bigint, prompt_tokens integer,
    cached_tokens integer, prompt_calls bigint, calls_per_token integer,
    billed_tokens integer, status text, token_count integer, has_stream boolean,
    is_ledger boolean);
  FOREACH schema_name IN ARRAY '{previous, public}'::text[] LOOP
    EXECUTE format('
      INSERT INTO records SELECT copy.*, %1$L = ''previous'' FROM (
        SELECT %2$s, status, greatest(length(tokens || recent_tokens) / 4, reported_tokens),
               streams.id IS NOT NULL
        FROM %1$I.requests LEFT JOIN %1$I.streams USING (id)
        UNION ALL SELECT %2$s, status, NULL, false FROM %1$I.archived_requests
        UNION ALL SELECT %2$s, NULL, NULL, false FROM %1$I.retained_bills) AS copy
        LEFT JOIN changed_quarters AS changed
          ON (changed.tenant_id, quarter) = (copy.tenant_id, created_time / 900)
      WHERE created_time >= $1 / 900 * 900 OR has_changed', schema_name, columns)
      USING start_time;
  END LOOP;
  ANALYZE records;
END $$;

-- Deletes the content of the requests `ids`, and fails each request that has no stream.
CREATE FUNCTION pg_temp.end_resume_windows(ids text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM streams WHERE id IN (SELECT unnest(ids));
  DELETE FROM payloads WHERE id IN (SELECT unnest(ids));
  UPDATE requests SET status = 'failed', error_code = 'gateway_lost',
      error_message = 'the gateway of this request stopped responding'
    WHERE status = 'running' AND id IN (SELECT id FROM united_records)
      AND NOT EXISTS (SELECT FROM streams WHERE streams.id = requests.id);
END $$;

-- A request keeps the ledger's record, owner and content, unless only the backup has its
-- outcome. It is billed for the tokens of both, or if it still runs, when it ends.
CREATE FUNCTION pg_temp.unite_requests() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger_start bigint := coalesce((SELECT retained_since FROM previous.archive_state), 0);
  backup_start bigint := (SELECT retained_since FROM archive_state);
BEGIN
  -- The other copy may have billed an expired request in full, and then deleted it.
  CREATE TEMPORARY TABLE united_records AS
    SELECT id, tenant_id, created_time, prompt_tokens, cached_tokens, prompt_calls,
           calls_per_token, is_ledger AND status IS NOT NULL AS is_ledger, is_expired,
           max_count AS token_count,
           CASE WHEN is_ledger AND status = 'running' AND has_stream AND NOT is_expired
                THEN max_billed ELSE greatest(max_billed, nullif(max_count, 0))
           END AS billed_tokens
    FROM (SELECT DISTINCT ON (id) *, max(billed_tokens) OVER copies AS max_billed,
                 max(token_count) OVER copies AS max_count,
                 count(status) OVER copies = 1 AND created_time
                   < CASE WHEN is_ledger THEN backup_start ELSE ledger_start END AS is_expired
          FROM records WINDOW copies AS (PARTITION BY id)
          ORDER BY id, status IS NULL, status = 'completed' DESC, status = 'cancelled' DESC,
                   is_ledger DESC) AS selected;
  ANALYZE united_records;

  PERFORM create_partition(min(created_time)) FROM previous.archived_requests
    GROUP BY created_time / 86400;
  -- After a loss, each copy may have used one idempotency key for another request.
  UPDATE requests AS backup SET idempotency_hash = NULL FROM previous.requests AS ledger
    WHERE (ledger.tenant_id, ledger.idempotency_hash)
          = (backup.tenant_id, backup.idempotency_hash) AND ledger.id <> backup.id;
  -- A stream whose payload the ledger has lost keeps the backup's.
  PERFORM pg_temp.replace_rows('payloads', 'id', 'SELECT id FROM united_records WHERE is_ledger
    EXCEPT (SELECT id FROM previous.streams EXCEPT SELECT id FROM previous.payloads)');
  -- Only the deletion of a payload deletes a shared one, so each must have a payload.
  PERFORM pg_temp.replace_rows('shared_payloads', 'shared_id',
    'SELECT shared_id FROM previous.shared_payloads INTERSECT SELECT shared_id FROM payloads');
  PERFORM pg_temp.replace_rows(table_name, key_columns,
                               'SELECT id FROM united_records WHERE is_ledger')
    FROM union_rules WHERE rule = 'request';
  PERFORM pg_temp.replace_rows('retained_outputs', 'id');
  PERFORM pg_temp.replace_rows('retained_bills', 'id');

  PERFORM pg_temp.end_resume_windows(ARRAY(SELECT id FROM united_records WHERE is_expired));
  UPDATE requests SET billed_tokens = united.billed_tokens,
      reported_tokens = greatest(reported_tokens, token_count)
    FROM united_records AS united WHERE united.id = requests.id
      AND (united.billed_tokens IS DISTINCT FROM requests.billed_tokens OR status = 'running');
  UPDATE archived_requests AS archived SET billed_tokens = united.billed_tokens
    FROM united_records AS united
    WHERE (united.id, united.created_time) = (archived.id, archived.created_time)
      AND united.billed_tokens IS DISTINCT FROM archived.billed_tokens;
  UPDATE archive_state SET retained_since = greatest(backup_start, ledger_start);
END $$;

-- Returns what a request with `token_count` billed tokens adds to the usage.
CREATE FUNCTION pg_temp.get_bill(prompt_tokens integer, cached_tokens integer,
                                 prompt_calls bigint, calls_per_token integer,
                                 token_count integer)
RETURNS bigint[] LANGUAGE sql IMMUTABLE RETURN CASE WHEN token_count IS NOT NULL THEN
  ARRAY[1, prompt_tokens, cached_tokens, token_count * (calls_per_token > 0)::integer,
        CASE WHEN token_count > 0 THEN prompt_calls + token_count * calls_per_token ELSE 0 END]
  END;

-- Takes the ledger's postings in [start_time, end_time), and the backup's elsewhere.
-- Computes the change of each bucket's rollups, and the usage that is then not posted.
CREATE FUNCTION pg_temp.compare_usage(start_time bigint, end_time bigint, detail_start bigint)
RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_variable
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
    ), sums AS (
      SELECT parts.tenant_id, pg_temp.get_bucket(unix_time, detail_start) AS bucket, metric,
             sum(amount * (kind = 'rollup' AND is_ledger)::integer) AS ledger_rollup,
             sum(amount * (kind = 'posted' AND is_ledger)::integer) AS ledger_posted,
             sum(amount * (kind = 'created' AND is_ledger)::integer) AS ledger_created,
             sum(amount * (kind = 'rollup' AND NOT is_ledger)::integer) AS backup_rollup,
             sum(amount * (kind = 'posted' AND NOT is_ledger)::integer) AS backup_posted,
             sum(amount * (kind = 'created' AND NOT is_ledger)::integer) AS backup_created,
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
           array_agg(greatest(ledger_direct + ledger_created, backup_direct + backup_created,
                              united_bills) - kept_adjustments
                     - CASE WHEN is_from_ledger THEN ledger_direct ELSE backup_direct END
                     ORDER BY metric) AS unposted
    -- Direct usage is posted in its own bucket. The bills repair a damaged rollup.
    FROM sums, LATERAL (VALUES (
      bucket >= start_time AND bucket < end_time, backup_rollup - backup_posted,
      greatest(ledger_rollup - ledger_posted, ledger_bills - ledger_created, 0)))
      AS terms (is_from_ledger, backup_direct, ledger_direct)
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
