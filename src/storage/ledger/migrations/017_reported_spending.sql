-- A cap also counts what a spool has reported for a running request.

CREATE OR REPLACE FUNCTION sum_spending(period_start bigint, period_end bigint)
RETURNS TABLE (tenant bigint, call_count numeric) LANGUAGE plpgsql STABLE AS $$
DECLARE
  month_start bigint := get_month_start();
BEGIN
  RETURN QUERY
    SELECT tenant_id, coalesce(sum(calls), 0) FROM (
      SELECT id, period_start,
             (SELECT sum(expert_calls) FROM usage_rollups
              WHERE tenant_id = id AND span_seconds = 86400
                AND start_time >= period_start AND start_time < period_end)
      FROM tenants WHERE monthly_expert_calls >= 0
      UNION ALL
      SELECT tenant_id, start_time, expert_calls FROM posted_usage_deltas
      UNION ALL
      SELECT unbilled.* FROM streams, LATERAL (
        SELECT tenant_id,
               CASE WHEN created_time < month_start AND created_time < greatest(
                      (SELECT final_time FROM usage_detail),
                      (SELECT end_time FROM capped_months
                       WHERE tenant_id = requests.tenant_id))
                    THEN month_start ELSE created_time END,
               count_expert_calls(requests, greatest(
                 (length(tokens) + length(recent_tokens)) / 4, billed_tokens,
                 reported_tokens))
                 - count_expert_calls(requests, billed_tokens)
        FROM requests WHERE id = streams.id OFFSET 0) AS unbilled
      WHERE ended_at IS NULL
    ) AS parts (tenant_id, posting_time, calls)
    WHERE posting_time >= period_start AND posting_time < period_end
    GROUP BY tenant_id;
END $$;
