CREATE OR REPLACE FUNCTION get_month_start() RETURNS bigint LANGUAGE sql STABLE
  RETURN extract(epoch FROM date_trunc('month', now(), 'UTC'));

-- Returns, at least for each tenant with a cap, the usage between two midnights
-- plus the checkpoints of the running requests that would be posted there. One
-- statement, so that a settlement counts once. OFFSET 0 fixes the plans.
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

-- Compares each cap with the spending of this month and, until it is final, of
-- the previous one, at most once a second.
CREATE OR REPLACE FUNCTION update_caps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  month_start bigint := get_month_start();
  spending record;
BEGIN
  UPDATE tenant_maintenance SET caps_updated_at = now()
    WHERE caps_updated_at NOT BETWEEN now() - interval '1 s' AND now()
      AND EXISTS (SELECT FROM tenants WHERE monthly_expert_calls >= 0);
  IF NOT FOUND THEN RETURN; END IF;
  IF (SELECT final_time FROM usage_detail) < month_start THEN
    INSERT INTO capped_months
      SELECT tenant, month_start FROM sum_spending(
        extract(epoch FROM date_trunc('month', to_timestamp(month_start - 1),
                                      'UTC'))::bigint, month_start)
      WHERE (SELECT monthly_expert_calls BETWEEN 0 AND call_count
             FROM tenants WHERE id = tenant)
    ON CONFLICT (tenant_id) DO UPDATE SET end_time = month_start
      WHERE capped_months.end_time <> month_start;
  END IF;
  FOR spending IN
    SELECT * FROM sum_spending(month_start, 1::bigint << 62)
    WHERE (SELECT is_cap_reached <> (monthly_expert_calls BETWEEN 0 AND call_count)
           FROM tenants WHERE id = tenant)
  LOOP
    UPDATE tenants
      SET is_cap_reached = monthly_expert_calls BETWEEN 0 AND spending.call_count
      WHERE id = spending.tenant;
  END LOOP;
END $$;
