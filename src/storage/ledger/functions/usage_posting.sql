-- Returns the second in which a delta counts. It is a table so that PostgreSQL inlines it.
CREATE OR REPLACE FUNCTION get_posting_time(tenant bigint, created_time bigint,
                                            recorded_time bigint)
RETURNS TABLE (posting_time bigint) LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN created_time >= open_time THEN created_time
              ELSE greatest(recorded_time, open_time) END
  FROM (SELECT greatest((SELECT final_time FROM usage_detail),
                        (SELECT end_time FROM capped_months WHERE tenant_id = tenant))
        OFFSET 0) AS bounds (open_time)
$$;

-- Grouping first makes a backlog ten times cheaper to read.
CREATE OR REPLACE VIEW posted_usage_deltas AS
  SELECT tenant_id, posting_time AS start_time, requests, prompt_tokens, cached_tokens,
         completion_tokens, expert_calls, sums.start_time AS created_time
  FROM (SELECT tenant_id, start_time, recorded_time, sum(requests)::bigint AS requests,
               sum(prompt_tokens)::bigint AS prompt_tokens,
               sum(cached_tokens)::bigint AS cached_tokens,
               sum(completion_tokens)::bigint AS completion_tokens,
               sum(expert_calls)::bigint AS expert_calls
        FROM usage_deltas WHERE transaction_id >= (SELECT get_scan_horizon('usage_deltas'))
        GROUP BY 1, 2, 3) AS sums,
       get_posting_time(tenant_id, start_time, recorded_time);

-- Returns true if more than `row_count` of the tenant's deltas are not rolled up.
CREATE OR REPLACE FUNCTION has_usage_backlog(tenant bigint, row_count integer)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT count(*) > row_count FROM (
    SELECT FROM usage_deltas
    WHERE tenant_id = tenant AND transaction_id >= (SELECT get_scan_horizon('usage_deltas'))
    LIMIT row_count + 1) AS deltas);
END $$;

-- Posts the oldest `row_limit` deltas, or with NULL all, and returns their number.
CREATE OR REPLACE FUNCTION roll_up_usage(row_limit integer DEFAULT NULL)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  horizon bigint := get_scan_horizon('usage_deltas');
  oldest_writer_id bigint := get_oldest_writer_id();
  last_id bigint;
  row_count integer;
BEGIN
  WITH deleted AS (
    DELETE FROM usage_deltas WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM usage_deltas WHERE transaction_id + 0 >= horizon
      ORDER BY transaction_id + 0 LIMIT row_limit))
    RETURNING *
  ), deltas AS (
    SELECT tenant_id, posting_time, requests, prompt_tokens, cached_tokens,
           completion_tokens, expert_calls, start_time AS created_time
    FROM (SELECT tenant_id, start_time, recorded_time, sum(requests)::bigint AS requests,
                 sum(prompt_tokens)::bigint AS prompt_tokens,
                 sum(cached_tokens)::bigint AS cached_tokens,
                 sum(completion_tokens)::bigint AS completion_tokens,
                 sum(expert_calls)::bigint AS expert_calls
          FROM deleted GROUP BY 1, 2, 3) AS sums,
         get_posting_time(tenant_id, start_time, recorded_time)
  ), adjusted AS (
    INSERT INTO usage_adjustments SELECT * FROM deltas WHERE posting_time <> created_time
  ), checked AS (
    INSERT INTO pending_cap_checks
      SELECT tenant_id FROM (SELECT DISTINCT tenant_id FROM deltas OFFSET 0) AS posted
      WHERE (SELECT monthly_expert_calls >= 0 FROM tenants WHERE id = tenant_id)
    ON CONFLICT DO NOTHING
  ), totals AS (
    INSERT INTO usage_rollups AS total
      SELECT span, tenant_id, posting_time / span * span, sum(requests),
             sum(prompt_tokens), sum(cached_tokens), sum(completion_tokens),
             sum(expert_calls)
      FROM deltas, (VALUES (1), (30), (900), (10800), (86400)) AS spans (span)
      GROUP BY 1, 2, 3
    ON CONFLICT (tenant_id, span_seconds, start_time) DO UPDATE SET
      requests = total.requests + excluded.requests,
      prompt_tokens = total.prompt_tokens + excluded.prompt_tokens,
      cached_tokens = total.cached_tokens + excluded.cached_tokens,
      completion_tokens = total.completion_tokens + excluded.completion_tokens,
      expert_calls = total.expert_calls + excluded.expert_calls)
  SELECT count(*), max(transaction_id) INTO row_count, last_id FROM deleted;
  IF row_count > 0 THEN
    PERFORM set_scan_horizon('usage_deltas', 0, least(
      oldest_writer_id, CASE WHEN row_count = row_limit THEN last_id END));
  END IF;
  RETURN row_count;
END $$;
