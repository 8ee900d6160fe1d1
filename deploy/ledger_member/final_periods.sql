-- The periods that have become final since a backup keep the usage of the replaced
-- ledger, which is in the schema `previous`, and their requests its records and
-- adjustments. Only a backup of another ledger can add usage to them. Both kinds of
-- restore run this file, on the schema of 0.6.0 or later, after roll_up_usage().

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

  DELETE FROM usage_adjustments WHERE is_same_ledger
    AND start_time >= dump_final_time AND start_time < end_time;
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
  -- What the ledger has billed in no period becomes an adjustment.
  INSERT INTO usage_deltas
    SELECT tenant_id, start_time, -sum(requests), -sum(prompt_tokens),
           -sum(cached_tokens), -sum(completion_tokens), -sum(expert_calls)
    FROM (TABLE differences UNION ALL
          SELECT tenant_id, round_period_bound(created_time), requests,
                 prompt_tokens, cached_tokens, completion_tokens, expert_calls
          FROM kept_adjustments) AS parts
    GROUP BY tenant_id, start_time
    HAVING sum(requests) < 0 AND sum(expert_calls) <= 0;

  CREATE TEMPORARY TABLE kept_ids AS SELECT id FROM (
    (SELECT id, status, billed_tokens FROM previous.requests
     WHERE created_time < end_time
     UNION ALL
     SELECT id, status, billed_tokens FROM previous.archived_requests
     WHERE created_time < end_time)
    EXCEPT SELECT id, status, billed_tokens FROM requests
    EXCEPT SELECT id, status, billed_tokens FROM archived_requests) AS changed;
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
      SELECT tenant_id, round_period_bound(created_time) FROM kept_adjustments);
  -- The next restore needs this bound, and may precede the next maintenance.
  UPDATE archive_state SET retained_since = greatest(retained_since, retention_start);
  ANALYZE kept_ids;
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
END $$;
