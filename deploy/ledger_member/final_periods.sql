-- Merges the final periods of the replaced ledger, which is in the schema `previous`,
-- into a restored backup. Both kinds of restore run final_requests.sql and this file,
-- on the schema of 0.6.0 or later, after roll_up_usage(). The invariants are:
--
-- 1. A request of those periods keeps the record with the most delivered tokens.
-- 2. Their usage stays the ledger's. Only a backup of another ledger adds to it.
-- 3. The usage of a bucket, with its adjustments, is the sum of its requests' bills.
--
-- A bucket holds the requests of one tenant and creation time, at the resolution of
-- the usage. Each temporary table has the rows of both copies: see `is_ledger`.

CREATE FUNCTION pg_temp.get_bucket(unix_time bigint, detail_start bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN unix_time < detail_start THEN unix_time / 900 * 900 ELSE unix_time END;

-- Loads the buckets in [first_time, end_time), and the earlier ones that have an
-- adjustment since first_time.
CREATE FUNCTION pg_temp.load_buckets(first_time bigint, end_time bigint,
                                     detail_start bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  min_time bigint;
BEGIN
  CREATE TEMPORARY TABLE adjustments AS
    SELECT *, pg_temp.get_bucket(created_time, detail_start) AS bucket
    FROM (SELECT true AS is_ledger, * FROM previous.usage_adjustments
          UNION ALL SELECT false, * FROM usage_adjustments) AS copies;
  -- A point-in-time restore exports only those that the ledger has adjusted.
  CREATE TEMPORARY TABLE adjusted_buckets AS
    SELECT DISTINCT copies.is_ledger, tenant_id, bucket, true AS is_adjusted
    FROM adjustments, LATERAL (VALUES (is_ledger), (false)) AS copies (is_ledger)
    WHERE start_time >= first_time AND bucket < first_time;
  ANALYZE adjustments, adjusted_buckets;
  min_time := coalesce((SELECT min(bucket) FROM adjusted_buckets), first_time);

  -- The rows with a NULL created_time are the usage that is no adjustment.
  CREATE TEMPORARY TABLE postings AS
    SELECT parts.* FROM (
      SELECT is_ledger, tenant_id, start_time, requests, prompt_tokens, cached_tokens,
             completion_tokens, expert_calls, NULL::bigint AS created_time,
             start_time AS bucket
      FROM (SELECT true AS is_ledger, * FROM previous.usage_rollups
            UNION ALL SELECT false, * FROM usage_rollups) AS copies
      WHERE span_seconds = CASE WHEN start_time < detail_start THEN 900 ELSE 1 END
      UNION ALL
      SELECT is_ledger, tenant_id, posting_time, -requests, -prompt_tokens,
             -cached_tokens, -completion_tokens, -expert_calls, NULL, posting_time
      FROM adjustments, pg_temp.get_bucket(start_time, detail_start) AS posting_time
      UNION ALL TABLE adjustments) AS parts
      LEFT JOIN adjusted_buckets USING (is_ledger, tenant_id, bucket)
    WHERE bucket >= min_time AND bucket < end_time
      AND (bucket >= first_time OR is_adjusted);

  CREATE TEMPORARY TABLE records AS
    SELECT copies.*
    FROM (SELECT *, pg_temp.get_bucket(created_time, detail_start) AS bucket
          FROM request_bills) AS copies
      LEFT JOIN adjusted_buckets USING (is_ledger, tenant_id, bucket)
    WHERE created_time >= min_time AND created_time < end_time
      AND (bucket >= first_time OR is_adjusted);
  CREATE TEMPORARY TABLE backup_ids AS SELECT id FROM records WHERE NOT is_ledger;
  ANALYZE postings, records, backup_ids;
END $$;

-- Establishes invariants 2 and 3, and sets final_time.
CREATE FUNCTION pg_temp.merge_usage(is_same_ledger boolean, first_time bigint,
                                    new_final_time bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  min_change integer := CASE WHEN NOT is_same_ledger THEN 0 END;  -- NULL is no bound.
  has_capped_months boolean := to_regclass('capped_months') IS NOT NULL;
BEGIN
  CREATE TEMPORARY TABLE usage_changes AS
    SELECT bucket, 1 AS sign, tenant_id, bucket AS start_time,
           greatest(sum(sign * requests), min_change) AS requests,
           greatest(sum(sign * prompt_tokens), min_change) AS prompt_tokens,
           greatest(sum(sign * cached_tokens), min_change) AS cached_tokens,
           greatest(sum(sign * completion_tokens), min_change) AS completion_tokens,
           greatest(sum(sign * expert_calls), min_change) AS expert_calls,
           NULL::bigint AS created_time
    FROM (SELECT *, CASE WHEN is_ledger THEN 1 ELSE -1 END AS sign FROM postings)
      AS signed
    WHERE created_time IS NULL AND bucket >= first_time GROUP BY tenant_id, bucket;
  DELETE FROM usage_changes WHERE 0 = ALL (ARRAY[
    requests, prompt_tokens, cached_tokens, completion_tokens, expert_calls]);
  WITH removed AS (
    DELETE FROM usage_adjustments AS dumped USING postings
      WHERE is_same_ledger AND dumped.start_time >= first_time
        AND (dumped.tenant_id, dumped.created_time)
            = (postings.tenant_id, postings.created_time)
      RETURNING bucket, -1, dumped.*)
  INSERT INTO usage_changes TABLE removed;
  INSERT INTO usage_changes
    SELECT bucket, 1, tenant_id, start_time, requests, prompt_tokens, cached_tokens,
           completion_tokens, expert_calls, created_time
    FROM postings
    WHERE is_ledger AND created_time IS NOT NULL AND start_time >= first_time
    EXCEPT ALL
    SELECT bucket, 1, tenant_id, start_time, requests, prompt_tokens, cached_tokens,
           completion_tokens, expert_calls, created_time
    FROM adjustments WHERE NOT is_ledger AND NOT is_same_ledger;
  INSERT INTO usage_adjustments
    SELECT tenant_id, start_time, requests, prompt_tokens, cached_tokens,
           completion_tokens, expert_calls, created_time
    FROM usage_changes WHERE sign = 1 AND created_time IS NOT NULL;

  CREATE TEMPORARY VIEW unposted_usage AS
    SELECT tenant_id, bucket, sum(sign * requests) AS requests,
           sum(sign * prompt_tokens) AS prompt_tokens,
           sum(sign * cached_tokens) AS cached_tokens,
           sum(sign * completion_tokens) AS completion_tokens,
           sum(sign * expert_calls) AS expert_calls
    FROM (SELECT 1 AS sign, * FROM merged_bills
          UNION ALL
          SELECT -1, tenant_id, bucket, requests, prompt_tokens, cached_tokens,
                 completion_tokens, expert_calls FROM postings WHERE NOT is_ledger
          UNION ALL
          SELECT -sign, tenant_id, bucket, requests, prompt_tokens, cached_tokens,
                 completion_tokens, expert_calls FROM usage_changes) AS parts
    GROUP BY tenant_id, bucket;
  IF NOT is_same_ledger THEN
    INSERT INTO usage_changes
      SELECT bucket, 1, tenant_id, bucket, greatest(requests, 0),
             greatest(prompt_tokens, 0), greatest(cached_tokens, 0),
             greatest(completion_tokens, 0), greatest(expert_calls, 0)
      FROM unposted_usage WHERE 0 < ANY (ARRAY[
        requests, prompt_tokens, cached_tokens, completion_tokens, expert_calls]);
  END IF;

  -- Posts each change at its start_time.
  UPDATE usage_detail SET final_time = 0;
  IF has_capped_months THEN DELETE FROM capped_months; END IF;
  INSERT INTO usage_deltas
    SELECT tenant_id, start_time, sign * requests, sign * prompt_tokens,
           sign * cached_tokens, sign * completion_tokens, sign * expert_calls
    FROM usage_changes;
  PERFORM roll_up_usage();
  UPDATE usage_detail SET final_time = new_final_time;
  IF has_capped_months THEN
    INSERT INTO capped_months TABLE previous.capped_months;
  END IF;
  -- These become adjustments.
  INSERT INTO usage_deltas SELECT * FROM unposted_usage WHERE 0 <> ANY (ARRAY[
    requests, prompt_tokens, cached_tokens, completion_tokens, expert_calls]);
END $$;

-- The usage before `merge_start` stays the backup's.
CREATE FUNCTION pg_temp.keep_final_periods(is_same_ledger boolean, merge_start bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger previous.usage_detail := (SELECT detail FROM previous.usage_detail AS detail);
  backup usage_detail := (SELECT usage_detail FROM usage_detail);
  detail_start bigint := greatest(ledger.start_time, backup.start_time);
  first_time bigint := pg_temp.get_bucket(merge_start, detail_start);
  end_time bigint := greatest(ledger.final_time, least(
    detail_start, (ledger.final_time + 899) / 900 * 900));
  retention_start bigint := (
    SELECT least(retained_since, end_time) FROM previous.archive_state);
BEGIN
  IF ledger.final_time = 0 OR ledger.final_time < merge_start THEN RETURN; END IF;
  PERFORM pg_temp.load_buckets(first_time, end_time, detail_start);
  PERFORM pg_temp.resolve_incomplete_buckets(is_same_ledger);
  -- Past retention, this would bring back an accept that the ledger has undone.
  DELETE FROM records WHERE is_same_ledger AND NOT is_ledger
    AND created_time < retention_start AND billed_tokens IS NULL AND token_count = 0;
  PERFORM pg_temp.merge_requests();
  PERFORM pg_temp.merge_usage(is_same_ledger, first_time,
                              greatest(ledger.final_time, backup.final_time));
  UPDATE usage_detail SET start_time = detail_start;
  UPDATE archive_state SET retained_since = greatest(retained_since, retention_start);
END $$;
