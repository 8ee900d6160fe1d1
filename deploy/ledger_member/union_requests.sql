-- The union of requests, with their streams, payloads and outputs; see union.sql.

-- Loads the requests of both copies that were created from `start_time` on, or in an
-- earlier quarter of an hour in which one of the tenant's may differ.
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
      FROM previous.requests JOIN previous.streams USING (id)
      UNION ALL SELECT tenant_id, created_time FROM (
        SELECT id, tenant_id, created_time, billed_tokens FROM previous.requests
        UNION ALL SELECT id, tenant_id, created_time, billed_tokens
        FROM previous.archived_requests) AS ledger
      -- A restore can have recovered records from before the ledger's `retained_since`.
      WHERE created_time <= start_time
        AND (created_time >= (SELECT retained_since FROM archive_state)
             OR created_time < (SELECT retained_since FROM previous.archive_state))
        AND NOT EXISTS (
          SELECT FROM (SELECT id, created_time, billed_tokens FROM requests
                       UNION ALL SELECT id, created_time, billed_tokens
                       FROM archived_requests) AS backup
          WHERE (backup.id, backup.created_time) = (ledger.id, ledger.created_time)
            AND coalesce(backup.billed_tokens, -1) >= coalesce(ledger.billed_tokens, -1))
    ) AS changes;
  ANALYZE changed_quarters;
  CREATE TEMPORARY TABLE records (
    id text COLLATE "C", tenant_id bigint, created_time bigint, prompt_tokens integer,
    cached_tokens integer, prompt_calls bigint, calls_per_token integer,
    billed_tokens integer, status text, error_code bytea, token_count integer, has_stream boolean,
    is_always_retained boolean, base_tokens integer, is_ledger boolean);
  FOREACH schema_name IN ARRAY '{previous, public}'::text[] LOOP
    EXECUTE format('
      INSERT INTO records SELECT copy.*, %1$L = ''previous'' FROM (
        SELECT %2$s, status, error_code,
               greatest(length(tokens || recent_tokens) / 4, reported_tokens),
               streams.id IS NOT NULL, false, NULL::integer
        FROM %1$I.requests LEFT JOIN %1$I.streams USING (id)
        UNION ALL SELECT %2$s, status, error_code, NULL, false, false, NULL
        FROM %1$I.archived_requests
        UNION ALL SELECT %2$s, NULL, NULL, NULL, false, is_always_retained, base_tokens
        FROM %1$I.retained_bills) AS copy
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
  PERFORM retain_outputs(ids);
  DELETE FROM streams WHERE id IN (SELECT unnest(ids));
  DELETE FROM payloads WHERE id IN (SELECT unnest(ids));
  UPDATE requests SET status = 'failed', error_code = 'gateway_lost',
      error_message = 'the gateway of this request stopped responding'
    WHERE status = 'running' AND id IN (SELECT id FROM united_records)
      AND NOT EXISTS (SELECT FROM streams WHERE streams.id = requests.id);
END $$;

-- Lists the requests that an owner has settled as failed only in the backup, and that the
-- ledger has not continued since. A later renewal shows an owner that may still deliver.
CREATE FUNCTION pg_temp.find_backup_settlements() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMPORARY TABLE backup_settlements AS
    SELECT id FROM records AS backup JOIN records AS ledger USING (id)
    WHERE NOT backup.is_ledger AND backup.status = 'failed' AND backup.error_code <> 'gateway_lost'
      AND ledger.is_ledger AND (ledger.status = 'running' OR ledger.error_code = 'gateway_lost')
      AND backup.billed_tokens >= greatest(ledger.token_count, ledger.billed_tokens, 0)
    EXCEPT SELECT owners.id FROM (
        SELECT id, epoch, lease_id, is_cancel_requested FROM previous.streams
        UNION ALL SELECT request_id, epoch, lease_id, false FROM previous.superseded_owners
      ) AS owners LEFT JOIN streams AS backup USING (id)
        LEFT JOIN previous.leases ON leases.id = owners.lease_id
      WHERE owners.is_cancel_requested OR owners.epoch > backup.epoch
         OR renewed_at > (SELECT last_renewal_time FROM availability);
  ANALYZE backup_settlements;
END $$;

-- A request keeps the ledger's record, owner and content, unless only the backup has its
-- outcome. It is billed for the tokens of both, or if it still runs, when it ends.
CREATE FUNCTION pg_temp.unite_requests() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger_start bigint := coalesce((SELECT retained_since FROM previous.archive_state), 0);
  backup_start bigint := (SELECT retained_since FROM archive_state);
BEGIN
  PERFORM pg_temp.find_backup_settlements();
  -- The other copy may have billed an expired request in full, and then deleted it.
  CREATE TEMPORARY TABLE united_records AS
    SELECT id, tenant_id, created_time, prompt_tokens, cached_tokens, prompt_calls,
           calls_per_token, is_ledger AND status IS NOT NULL AS is_ledger, is_expired,
           max_count AS token_count, ledger_tokens, backup_tokens,
           is_on_ledger_branch, is_on_backup_branch, is_only_on_branch, max_base,
           runs_in_ledger, runs_in_backup,
           CASE WHEN is_ledger AND status = 'running' AND has_stream AND NOT is_expired
                THEN max_billed ELSE greatest(max_billed, nullif(max_count, 0))
           END AS billed_tokens
    FROM (SELECT DISTINCT ON (id) *, max(billed_tokens) OVER copies AS max_billed,
                 max(token_count) OVER copies AS max_count,
                 max(billed_tokens) FILTER (WHERE is_ledger) OVER copies AS ledger_tokens,
                 max(billed_tokens) FILTER (WHERE NOT is_ledger) OVER copies AS backup_tokens,
                 bool_or(is_on_branch AND is_ledger) OVER copies AS is_on_ledger_branch,
                 bool_or(is_on_branch AND NOT is_ledger) OVER copies AS is_on_backup_branch,
                 bool_or(status = 'running' AND is_ledger) OVER copies AS runs_in_ledger,
                 bool_or(status = 'running' AND NOT is_ledger) OVER copies AS runs_in_backup,
                 max(base_tokens) OVER copies AS max_base,
                 bool_or(is_always_retained) OVER copies AS is_only_on_branch,
                 count(status) OVER copies = 1 AND created_time
                   < CASE WHEN is_ledger THEN backup_start ELSE ledger_start END AS is_expired
          FROM records LEFT JOIN restore_histories USING (is_ledger)
            LEFT JOIN (SELECT id, true FROM backup_settlements) AS settled (id, is_settled)
              USING (id),
            -- In this copy, it may have delivered tokens after a restore or an accepted loss.
            LATERAL (VALUES (coalesce(CASE
              WHEN status IS NULL THEN billed_tokens IS NOT NULL
              ELSE status = 'running' AND created_time < end_time END, false)))
              AS branches (is_on_branch)
          WINDOW copies AS (PARTITION BY id)
          ORDER BY id, status IS NULL, status = 'completed' DESC, status = 'cancelled' DESC,
                   is_ledger = (is_settled IS NULL) DESC) AS selected;
  ANALYZE united_records;

  PERFORM create_partition(min(created_time)) FROM previous.archived_requests
    GROUP BY created_time / 86400;
  -- After a loss, each copy may have used one idempotency key for another request.
  UPDATE requests AS backup SET idempotency_hash = NULL FROM previous.requests AS ledger
    WHERE (ledger.tenant_id, ledger.idempotency_hash)
          = (backup.tenant_id, backup.idempotency_hash) AND ledger.id <> backup.id;
  PERFORM retain_outputs(ARRAY(
    SELECT id FROM united_records WHERE is_ledger EXCEPT SELECT id FROM previous.streams));
  -- Tokens are deterministic, so one copy's are a prefix of the other's.
  CREATE TEMPORARY TABLE longer_outputs AS
    SELECT id, greatest(ledger.tokens || ledger.recent_tokens,
                        backup.tokens || backup.recent_tokens) AS tokens
    FROM streams AS backup JOIN previous.streams AS ledger USING (id)
    WHERE ledger.tokens || ledger.recent_tokens <> backup.tokens || backup.recent_tokens;
  -- A stream whose payload the ledger has lost keeps the backup's.
  PERFORM pg_temp.replace_rows('payloads', 'id', 'SELECT id FROM united_records WHERE is_ledger
    EXCEPT (SELECT id FROM previous.streams EXCEPT SELECT id FROM previous.payloads)');
  -- Only the deletion of a payload deletes a shared one, so each must have a payload.
  PERFORM pg_temp.replace_rows('shared_payloads', 'shared_id',
    'SELECT shared_id FROM previous.shared_payloads INTERSECT SELECT shared_id FROM payloads');
  -- Streams come first, because the triggers of their deletion add rows to the others.
  PERFORM pg_temp.replace_rows(table_name, key_columns,
                               'SELECT id FROM united_records WHERE is_ledger')
    FROM union_rules WHERE rule = 'request' ORDER BY table_name <> 'streams';
  UPDATE streams SET tokens = longer.tokens, recent_tokens = '' FROM longer_outputs AS longer
    WHERE longer.id = streams.id
      AND length(longer.tokens) > length(streams.tokens || recent_tokens);
  INSERT INTO retained_outputs AS backup TABLE previous.retained_outputs
    ON CONFLICT (id) DO UPDATE SET tokens = excluded.tokens
    WHERE length(excluded.tokens) > length(backup.tokens);
  INSERT INTO retained_bills AS backup TABLE previous.retained_bills
    ON CONFLICT (id) DO UPDATE SET
      billed_tokens = greatest(backup.billed_tokens, excluded.billed_tokens),
      base_tokens = greatest(backup.base_tokens, excluded.base_tokens),
      is_always_retained = backup.is_always_retained OR excluded.is_always_retained;
  PERFORM pg_temp.mark_unbilled_requests();

  PERFORM pg_temp.end_resume_windows(ARRAY(
    SELECT id FROM united_records WHERE is_expired
    UNION (TABLE backup_settlements EXCEPT SELECT id FROM previous.streams)));
  UPDATE requests SET billed_tokens = united.billed_tokens,
      reported_tokens = greatest(reported_tokens, token_count)
    FROM united_records AS united WHERE united.id = requests.id
      AND (united.billed_tokens IS DISTINCT FROM requests.billed_tokens OR status = 'running');
  -- That has also retained the bills of checkpoints that belong to no branch.
  UPDATE retained_bills AS retained SET billed_tokens = NULL FROM united_records AS united
    WHERE united.id = retained.id AND retained.billed_tokens IS NOT NULL
      AND NOT (is_on_ledger_branch OR is_on_backup_branch);
  UPDATE archived_requests AS archived SET billed_tokens = united.billed_tokens
    FROM united_records AS united
    WHERE (united.id, united.created_time) = (archived.id, archived.created_time)
      AND united.billed_tokens IS DISTINCT FROM archived.billed_tokens;
  UPDATE archive_state SET retained_since = greatest(backup_start, ledger_start);
END $$;
