-- The periods that have become final since a backup keep the usage of the replaced
-- ledger, which is in the schema `previous`, and their requests its adjustments, and
-- the record with the larger bill. Only a backup of another ledger can add usage to
-- them. Both kinds of restore run this file, on the schema of 0.6.0 or later, after
-- roll_up_usage().

-- Adds `sign` times the bills of the requests in `kept_ids` to `bill_changes`.
CREATE FUNCTION pg_temp.add_bill_changes(sign integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO bill_changes
    SELECT tenant_id, round_period_bound(created_time), sum(sign),
           sign * sum(prompt_tokens), sign * sum(cached_tokens),
           sign * sum(billed_tokens),
           sign * sum(count_expert_calls(records, billed_tokens))
    FROM (SELECT * FROM requests WHERE id IN (TABLE kept_ids)
          UNION ALL
          SELECT (convert_from_archived(archived_requests)).*
          FROM archived_requests WHERE id IN (TABLE kept_ids)) AS records
    WHERE billed_tokens IS NOT NULL GROUP BY tenant_id, created_time;
END $$;

-- Where the merge has changed the bills of a tenant and creation time by another
-- amount than their usage, posts the rest as an adjustment. It is negative if both
-- copies have billed a request, which only complete records can show.
CREATE FUNCTION pg_temp.reconcile_usage(end_time bigint, retention_start bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO usage_deltas
    WITH adjustments AS (SELECT -1 AS sign, * FROM kept_adjustments
                         UNION ALL SELECT 1, * FROM removed_adjustments),
    parts AS (
      SELECT 1 AS sign, * FROM bill_changes
      UNION ALL
      SELECT -1, * FROM differences
      UNION ALL
      -- `differences` has an adjustment at the time of its posting.
      SELECT sign * direction, tenant_id, round_period_bound(unix_time), requests,
             prompt_tokens, cached_tokens, completion_tokens, expert_calls
      FROM adjustments, LATERAL (VALUES (1, created_time), (-1, start_time))
                          AS times (direction, unix_time)
      WHERE unix_time < end_time)
    SELECT tenant_id, start_time, sum(sign * requests), sum(sign * prompt_tokens),
           sum(sign * cached_tokens), sum(sign * completion_tokens),
           sum(sign * expert_calls)
    FROM parts LEFT JOIN adjusted_times USING (tenant_id, start_time)
    GROUP BY tenant_id, start_time, is_adjusted
    HAVING (sum(sign * requests), sum(sign * expert_calls)) <> (0, 0)
      AND (least(sum(sign * requests), sum(sign * expert_calls)) >= 0
           OR is_adjusted AND start_time >= retention_start);
END $$;

CREATE FUNCTION pg_temp.keep_final_periods(is_same_ledger boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ledger previous.usage_detail := (SELECT detail FROM previous.usage_detail AS detail);
  has_schema_16 boolean := to_regclass('capped_months') IS NOT NULL;
  dump_final_time bigint := (SELECT final_time FROM usage_detail);
  -- Before ledger.start_time, the usage has a resolution of 900 seconds.
  end_time bigint := greatest(ledger.final_time, least(
    ledger.start_time, (ledger.final_time + 899) / 900 * 900));
  retention_start bigint := (
    SELECT least(retained_since, end_time) FROM previous.archive_state);
BEGIN
  IF ledger.final_time <= dump_final_time THEN RETURN; END IF;

  CREATE TEMPORARY TABLE removed_adjustments AS
    WITH removed AS (
      DELETE FROM usage_adjustments WHERE is_same_ledger
        AND start_time >= dump_final_time AND start_time < end_time RETURNING *)
    TABLE removed;
  CREATE TEMPORARY TABLE kept_adjustments AS
    SELECT * FROM previous.usage_adjustments
    WHERE created_time < end_time AND start_time >= dump_final_time
    EXCEPT ALL TABLE usage_adjustments;
  INSERT INTO usage_adjustments TABLE kept_adjustments;
  CREATE TEMPORARY TABLE differences AS
    SELECT tenant_id, start_time,
           coalesce(kept.requests, 0) - coalesce(dumped.requests, 0) AS requests,
           coalesce(kept.prompt_tokens, 0) - coalesce(dumped.prompt_tokens, 0)
             AS prompt_tokens,
           coalesce(kept.cached_tokens, 0) - coalesce(dumped.cached_tokens, 0)
             AS cached_tokens,
           coalesce(kept.completion_tokens, 0)
             - coalesce(dumped.completion_tokens, 0) AS completion_tokens,
           coalesce(kept.expert_calls, 0) - coalesce(dumped.expert_calls, 0)
             AS expert_calls
    FROM previous.usage_rollups AS kept
      FULL JOIN usage_rollups AS dumped USING (tenant_id, span_seconds, start_time)
    WHERE span_seconds = CASE WHEN start_time < ledger.start_time THEN 900 ELSE 1 END
      AND start_time + span_seconds > dump_final_time AND start_time < end_time
      AND (is_same_ledger OR kept.requests IS NOT NULL);
  INSERT INTO usage_deltas
    TABLE differences UNION ALL
    SELECT tenant_id, start_time, requests, prompt_tokens, cached_tokens,
           completion_tokens, expert_calls
    FROM kept_adjustments WHERE start_time >= end_time;
  -- Posts each delta at its start_time.
  UPDATE usage_detail SET final_time = 0;
  IF has_schema_16 THEN DELETE FROM capped_months; END IF;
  PERFORM roll_up_usage();
  IF has_schema_16 THEN
    INSERT INTO capped_months TABLE previous.capped_months;
  END IF;
  UPDATE usage_detail SET final_time = ledger.final_time,
    start_time = greatest(start_time, ledger.start_time);

  -- round_period_bound() depends on that start_time.
  CREATE TEMPORARY TABLE adjusted_times AS
    SELECT DISTINCT tenant_id, round_period_bound(created_time) AS start_time,
           true AS is_adjusted
    FROM kept_adjustments;
  CREATE TEMPORARY TABLE kept_ids AS SELECT id FROM (
    (SELECT id, status, billed_tokens FROM previous.requests
     WHERE created_time < end_time
     UNION ALL
     SELECT id, status, billed_tokens FROM previous.archived_requests
     WHERE created_time < end_time)
    EXCEPT SELECT id, status, billed_tokens FROM requests
    EXCEPT SELECT id, status, billed_tokens FROM archived_requests) AS changed;
  ANALYZE kept_ids;
  -- The backup's record is the later one if an earlier restore has discarded it.
  -- In the backup's own final periods, only an adjustment changes a bill.
  DELETE FROM kept_ids
    USING (SELECT id, status, billed_tokens, tenant_id, created_time
           FROM previous.requests
           UNION ALL SELECT id, status, billed_tokens, tenant_id, created_time
           FROM previous.archived_requests) AS kept
      LEFT JOIN (SELECT id, status, billed_tokens FROM requests
                 UNION ALL SELECT id, status, billed_tokens
                 FROM archived_requests) AS dumped ON dumped.id = kept.id
      LEFT JOIN adjusted_times ON adjusted_times.tenant_id = kept.tenant_id
        AND start_time = round_period_bound(created_time)
    WHERE kept.id = kept_ids.id AND (
      (coalesce(dumped.billed_tokens, -1), dumped.status IN ('completed', 'cancelled'))
        > (coalesce(kept.billed_tokens, -1), kept.status IN ('completed', 'cancelled'))
      OR created_time < round_period_bound(dump_final_time) AND is_adjusted IS NULL
        AND kept.billed_tokens IS DISTINCT FROM dumped.billed_tokens);
  -- The kept usage has the bill of a request whose record is past retention.
  -- Another ledger has it only after an earlier restore of that request.
  INSERT INTO kept_ids
    WITH expired AS (SELECT * FROM requests
                     WHERE status = 'running' AND created_time < retention_start)
    SELECT id FROM expired WHERE is_same_ledger
    UNION
    SELECT id FROM expired WHERE (tenant_id, round_period_bound(created_time)) IN (
      SELECT tenant_id, start_time FROM differences
      WHERE requests > 0 OR expert_calls > 0
      UNION ALL
      SELECT tenant_id, start_time FROM adjusted_times);
  -- The next restore needs this bound, and may precede the next maintenance.
  UPDATE archive_state SET retained_since = greatest(retained_since, retention_start);
  CREATE TEMPORARY TABLE bill_changes (LIKE differences);
  PERFORM pg_temp.add_bill_changes(-1);
  DELETE FROM requests WHERE id IN (TABLE kept_ids);
  DELETE FROM archived_requests WHERE id IN (TABLE kept_ids);
  DELETE FROM streams WHERE id IN (TABLE kept_ids);
  DELETE FROM payloads WHERE id IN (TABLE kept_ids);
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
  IF has_schema_16 THEN
    DELETE FROM unsettled_accepts WHERE id IN (TABLE kept_ids);
    INSERT INTO unsettled_accepts
      SELECT * FROM previous.unsettled_accepts WHERE id IN (TABLE kept_ids);
  END IF;
  INSERT INTO leases TABLE previous.leases ON CONFLICT DO NOTHING;
  PERFORM pg_temp.add_bill_changes(1);
  PERFORM pg_temp.reconcile_usage(end_time, retention_start);
END $$;
