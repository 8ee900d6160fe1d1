-- Usage, by the second in which each request was created. Settlements only
-- append to usage_deltas, so gateways never wait for a busy tenant's row.

CREATE TABLE usage_deltas (
  tenant_id bigint NOT NULL,
  start_time bigint NOT NULL,  -- Unix seconds.
  requests bigint NOT NULL,
  prompt_tokens bigint NOT NULL,
  cached_tokens bigint NOT NULL,
  completion_tokens bigint NOT NULL,
  expert_calls bigint NOT NULL
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 5000);

-- Rows that span 900 seconds are kept for ever, and rows that span 1 second for
-- the retention period. Every delta is added to both.
CREATE TABLE usage_rollups (
  span_seconds integer NOT NULL,
  LIKE usage_deltas,
  PRIMARY KEY (tenant_id, span_seconds, start_time)
) WITH (fillfactor = 70);
CREATE INDEX ON usage_rollups (start_time) WHERE span_seconds = 1;

-- One row: the time before which 1-second rollups may have been deleted.
CREATE TABLE usage_detail (start_time bigint NOT NULL);
INSERT INTO usage_detail VALUES (0);

CREATE FUNCTION roll_up_usage() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH deltas AS (DELETE FROM usage_deltas RETURNING *)
  INSERT INTO usage_rollups AS total
    SELECT span, tenant_id, start_time / span * span, sum(requests),
           sum(prompt_tokens), sum(cached_tokens), sum(completion_tokens),
           sum(expert_calls)
    FROM deltas, (VALUES (1), (900)) AS spans (span) GROUP BY 1, 2, 3
  ON CONFLICT (tenant_id, span_seconds, start_time) DO UPDATE SET
    requests = total.requests + excluded.requests,
    prompt_tokens = total.prompt_tokens + excluded.prompt_tokens,
    cached_tokens = total.cached_tokens + excluded.cached_tokens,
    completion_tokens = total.completion_tokens + excluded.completion_tokens,
    expert_calls = total.expert_calls + excluded.expert_calls;
END $$;

-- Returns the usage in [period_start, period_end). STABLE makes it read one
-- snapshot, in which each delta is either rolled up or not.
CREATE FUNCTION get_usage(tenant bigint, period_start bigint, period_end bigint)
RETURNS TABLE (request_sum bigint, prompt_sum bigint, cached_sum bigint,
               completion_sum bigint, expert_call_sum bigint)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  detail_start bigint := (SELECT start_time FROM usage_detail);
  rounded_start bigint := period_start / 900 * 900;
  rounded_end bigint := period_end / 900 * 900;
BEGIN
  IF period_start < detail_start THEN period_start := rounded_start; END IF;
  IF period_end < detail_start THEN period_end := rounded_end; END IF;
  RETURN QUERY
    SELECT sum(sign * requests)::bigint, sum(sign * prompt_tokens)::bigint,
           sum(sign * cached_tokens)::bigint,
           sum(sign * completion_tokens)::bigint,
           sum(sign * expert_calls)::bigint
    FROM (
      SELECT part.sign, rollups.*
      FROM (VALUES (1, 900, rounded_start, rounded_end),
                   (1, 1, rounded_end, period_end),
                   (-1, 1, rounded_start, period_start))
             AS part (sign, span, low, high),
           LATERAL (SELECT * FROM usage_rollups
                    WHERE tenant_id = tenant AND span_seconds = part.span
                      AND start_time >= part.low AND start_time < part.high
                    OFFSET 0) AS rollups  -- OFFSET 0 fixes the join order.
      UNION ALL
      SELECT 1, 1, * FROM usage_deltas WHERE tenant_id = tenant
        AND start_time >= period_start AND start_time < period_end
    ) AS parts;
END $$;
