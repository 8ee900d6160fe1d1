CREATE OR REPLACE VIEW posted_usage_deltas AS
  SELECT tenant_id,
         CASE WHEN deltas.start_time >= open_time THEN deltas.start_time
              ELSE greatest(recorded_time, open_time) END AS start_time,
         requests, prompt_tokens, cached_tokens, completion_tokens,
         expert_calls, deltas.start_time AS created_time
  FROM usage_deltas AS deltas,
       LATERAL (SELECT greatest(
         (SELECT final_time FROM usage_detail),
         (SELECT end_time FROM capped_months WHERE tenant_id = deltas.tenant_id)))
         AS bounds (open_time);

CREATE OR REPLACE FUNCTION roll_up_usage() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- All parts of one statement see the same deltas.
  WITH deltas AS (SELECT * FROM posted_usage_deltas),
       deleted AS (DELETE FROM usage_deltas),
       adjusted AS (INSERT INTO usage_adjustments
                    SELECT * FROM deltas WHERE start_time <> created_time)
  INSERT INTO usage_rollups AS total
    SELECT span, tenant_id, start_time / span * span, sum(requests),
           sum(prompt_tokens), sum(cached_tokens), sum(completion_tokens),
           sum(expert_calls)
    FROM deltas, (VALUES (1), (30), (900), (10800), (86400)) AS spans (span)
    GROUP BY 1, 2, 3
  ON CONFLICT (tenant_id, span_seconds, start_time) DO UPDATE SET
    requests = total.requests + excluded.requests,
    prompt_tokens = total.prompt_tokens + excluded.prompt_tokens,
    cached_tokens = total.cached_tokens + excluded.cached_tokens,
    completion_tokens = total.completion_tokens + excluded.completion_tokens,
    expert_calls = total.expert_calls + excluded.expert_calls;
END $$;
