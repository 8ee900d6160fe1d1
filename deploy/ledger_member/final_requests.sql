-- Chooses between the two copies of each request for final_periods.sql, which defines
-- the terms and loads `records`, `postings` and `backup_ids`.

-- token_count and call_count include the checkpoint of a running request.
CREATE TEMPORARY VIEW request_bills AS
  SELECT is_ledger, id, tenant_id, created_time, status, prompt_tokens, cached_tokens,
         billed_tokens, count_expert_calls(request, billed_tokens) AS billed_calls,
         token_count, count_expert_calls(request, token_count) AS call_count
  FROM (
    SELECT is_ledger, request, (request).*,
           greatest(byte_count / 4, (request).billed_tokens,
                    (request).reported_tokens, 0) AS token_count
    FROM (SELECT true, ROW(kept.*)::requests, length(tokens) + length(recent_tokens)
          FROM previous.requests AS kept LEFT JOIN previous.streams USING (id)
          UNION ALL
          SELECT true, convert_from_archived(ROW(kept.*)::archived_requests), 0
          FROM previous.archived_requests AS kept
          UNION ALL
          SELECT false, requests, length(tokens) + length(recent_tokens)
          FROM requests LEFT JOIN streams USING (id)
          UNION ALL
          SELECT false, convert_from_archived(archived_requests), 0
          FROM archived_requests) AS copies (is_ledger, request, byte_count)
  ) AS counted;

-- Where retention has deleted records of a bucket, its requests cannot be matched, so
-- one copy of the whole bucket is kept. Raises an error unless that copy can be taken
-- to contain the other, and otherwise a warning, since sums cannot prove that.
CREATE FUNCTION pg_temp.resolve_incomplete_buckets(is_same_ledger boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  conflict record;
  summary record;
BEGIN
  CREATE TEMPORARY TABLE unrecorded_usage AS
    SELECT is_ledger, tenant_id, bucket, sum(requests) AS requests,
           sum(prompt_tokens) AS prompt_tokens, sum(cached_tokens) AS cached_tokens,
           sum(completion_tokens) AS completion_tokens,
           sum(expert_calls) AS expert_calls
    FROM (SELECT is_ledger, tenant_id, bucket, requests, prompt_tokens, cached_tokens,
                 completion_tokens, expert_calls FROM postings
          UNION ALL
          SELECT is_ledger, tenant_id, bucket, -1, -prompt_tokens, -cached_tokens,
                 -billed_tokens, -billed_calls
          FROM records WHERE billed_tokens IS NOT NULL) AS parts
    GROUP BY is_ledger, tenant_id, bucket
    HAVING (sum(requests), sum(expert_calls)) <> (0, 0);
  ANALYZE unrecorded_usage;
  CREATE TEMPORARY TABLE discarded_buckets AS
    WITH totals AS (
      SELECT is_ledger, tenant_id, bucket, sum(expert_calls) AS call_count,
             ARRAY[sum(requests), sum(prompt_tokens), sum(cached_tokens)] AS fingerprint
      FROM (TABLE unrecorded_usage
            UNION ALL
            SELECT is_ledger, tenant_id, bucket, 1, prompt_tokens, cached_tokens,
                   token_count, call_count
            FROM records WHERE (tenant_id, bucket) IN (
              SELECT tenant_id, bucket FROM unrecorded_usage)) AS parts
      GROUP BY is_ledger, tenant_id, bucket)
    SELECT (array_agg(is_ledger ORDER BY call_count, is_ledger))[1] AS is_ledger,
           tenant_id, bucket, min(fingerprint) = max(fingerprint) AS has_same_requests
    FROM totals GROUP BY tenant_id, bucket HAVING count(*) = 2;
  ANALYZE discarded_buckets;
  SELECT name, bucket INTO conflict
    FROM discarded_buckets JOIN tenants ON id = tenant_id
    WHERE NOT has_same_requests AND (is_ledger OR NOT is_same_ledger)
    ORDER BY bucket, name LIMIT 1;
  IF FOUND THEN
    RAISE 'the ledger and the backup bill tenant % for different requests at % UTC, '
      'whose records are past retention. Such a dump can only be restored into an '
      'empty ledger', conflict.name, to_timestamp(conflict.bucket) AT TIME ZONE 'UTC';
  END IF;
  SELECT count(DISTINCT tenant_id) AS tenant_count,
         to_timestamp(min(bucket)) AT TIME ZONE 'UTC' AS first_time,
         to_timestamp(max(bucket) / 900 * 900 + 900) AT TIME ZONE 'UTC' AS end_time
    INTO summary FROM discarded_buckets;
  IF summary.tenant_count > 0 THEN
    RAISE WARNING 'requests of % tenants from % to % UTC are past retention, so only '
      'the larger of the ledger''s and the backup''s sums is billed. If an earlier '
      'restore or loss discarded calls of that time, they may stay unbilled',
      summary.tenant_count, summary.first_time, summary.end_time;
  END IF;
  DELETE FROM records WHERE (is_ledger, tenant_id, bucket) IN (
    SELECT is_ledger, tenant_id, bucket FROM discarded_buckets);
  DELETE FROM unrecorded_usage WHERE (is_ledger, tenant_id, bucket) IN (
    SELECT is_ledger, tenant_id, bucket FROM discarded_buckets);
END $$;

-- Replaces the requests in `backup_ids` with the most advanced of `records`, and
-- creates `merged_bills`. Neither copy's bill decreases.
CREATE FUNCTION pg_temp.merge_requests() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMPORARY TABLE merged_records AS
    SELECT DISTINCT ON (id) *, max(billed_tokens) OVER copies AS merged_tokens,
           max(billed_calls) OVER copies AS merged_calls
    FROM records WINDOW copies AS (PARTITION BY id)
    ORDER BY id, token_count DESC, status IN ('completed', 'cancelled') DESC,
             is_ledger DESC;
  CREATE TEMPORARY VIEW merged_bills AS
    SELECT tenant_id, bucket, requests, prompt_tokens, cached_tokens,
           completion_tokens, expert_calls FROM unrecorded_usage
    UNION ALL
    SELECT tenant_id, bucket, 1, prompt_tokens, cached_tokens, merged_tokens,
           merged_calls FROM merged_records WHERE merged_tokens IS NOT NULL;
  CREATE TEMPORARY TABLE kept_ids AS SELECT id FROM merged_records WHERE is_ledger;
  CREATE TEMPORARY TABLE removed_ids AS
    TABLE backup_ids EXCEPT SELECT id FROM merged_records WHERE NOT is_ledger;
  ANALYZE merged_records, kept_ids, removed_ids;

  DELETE FROM requests WHERE id IN (TABLE removed_ids);
  DELETE FROM archived_requests WHERE id IN (TABLE removed_ids);
  DELETE FROM streams WHERE id IN (TABLE removed_ids);
  DELETE FROM payloads WHERE id IN (TABLE removed_ids);
  UPDATE requests SET idempotency_hash = NULL
    WHERE (tenant_id, idempotency_hash) IN (
      SELECT tenant_id, idempotency_hash FROM previous.requests
      WHERE id IN (TABLE kept_ids));
  INSERT INTO requests
    SELECT * FROM previous.requests WHERE id IN (TABLE kept_ids);
  PERFORM create_partition(min(created_time)) FROM previous.archived_requests
    WHERE id IN (TABLE kept_ids) GROUP BY created_time / 86400;
  INSERT INTO archived_requests
    SELECT * FROM previous.archived_requests WHERE id IN (TABLE kept_ids);
  INSERT INTO streams
    SELECT * FROM previous.streams WHERE id IN (TABLE kept_ids);
  INSERT INTO payloads
    SELECT * FROM previous.payloads WHERE id IN (TABLE kept_ids);
  IF to_regclass('unsettled_accepts') IS NOT NULL THEN
    DELETE FROM unsettled_accepts
      WHERE id IN (TABLE removed_ids UNION ALL TABLE kept_ids);
    INSERT INTO unsettled_accepts
      SELECT * FROM previous.unsettled_accepts WHERE id IN (TABLE kept_ids);
  END IF;
  INSERT INTO leases TABLE previous.leases ON CONFLICT DO NOTHING;
  -- As after a resume, a running request is billed for the rest when it ends.
  UPDATE requests SET billed_tokens = merged_tokens FROM merged_records AS merged
    WHERE merged.id = requests.id
      AND merged.billed_tokens IS DISTINCT FROM merged_tokens;
END $$;
