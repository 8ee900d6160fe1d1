CREATE OR REPLACE FUNCTION round_to_span(unix_time bigint, span integer)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  (unix_time + span / 2) / span * span;

-- Rounds a bound before the retention period down to 15 minutes.
CREATE OR REPLACE FUNCTION round_period_bound(bound bigint) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN bound < (SELECT start_time FROM usage_detail)
              THEN bound / 900 * 900 ELSE bound END;
END $$;

-- Returns true if round_period_bound() may move some of the tenant's usage
-- across `bound`.
CREATE OR REPLACE FUNCTION is_bound_inexact(tenant bigint, bound bigint)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN round_period_bound(bound) <> bound AND EXISTS (
    SELECT FROM usage_rollups WHERE tenant_id = tenant AND span_seconds = 900
      AND start_time = bound / 900 * 900);
END $$;

-- Returns the usage in [period_start, period_end): the days between the
-- midnights nearest to the bounds, corrected at each bound by the rollups of
-- each shorter span. STABLE makes it read one snapshot, in which each delta is
-- either rolled up or not.
CREATE OR REPLACE FUNCTION get_usage(
  tenant bigint, period_start bigint, period_end bigint)
RETURNS TABLE (request_sum bigint, prompt_sum bigint, cached_sum bigint,
               completion_sum bigint, expert_call_sum bigint)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  detail usage_detail := (SELECT usage_detail FROM usage_detail);
BEGIN
  period_start := round_period_bound(period_start);
  period_end := round_period_bound(period_end);
  RETURN QUERY
    SELECT sum(sign * requests)::bigint, sum(sign * prompt_tokens)::bigint,
           sum(sign * cached_tokens)::bigint,
           sum(sign * completion_tokens)::bigint,
           sum(sign * expert_calls)::bigint
    FROM (
      SELECT CASE WHEN origin < target THEN sign ELSE -sign END AS sign,
             rollups.*
      FROM (
        SELECT 1, 86400, round_to_span(period_start, 86400),
               round_to_span(period_end, 86400)
        UNION ALL
        SELECT sign, steps.*
        FROM (VALUES (-1, period_start), (1, period_end)) AS bounds (sign, bound),
             LATERAL (SELECT round_to_span(bound, CASE
                        WHEN bound < detail.half_minute_start_time THEN 900
                        ELSE 30 END)) AS half_minutes (half_minute),
             LATERAL (VALUES
               (10800, round_to_span(bound, 86400), round_to_span(bound, 10800)),
               (900, round_to_span(bound, 10800), round_to_span(bound, 900)),
               (30, round_to_span(bound, 900), half_minute),
               (1, half_minute, bound)) AS steps
      ) AS ranges (sign, span, origin, target),
      LATERAL (SELECT * FROM usage_rollups
               WHERE tenant_id = tenant AND span_seconds = span
                 AND start_time >= least(origin, target)
                 AND start_time < greatest(origin, target)
               OFFSET 0) AS rollups  -- OFFSET 0 fixes the join order.
      WHERE origin <> target
      UNION ALL
      SELECT 1, 1, tenant_id, start_time, requests, prompt_tokens,
             cached_tokens, completion_tokens, expert_calls
      FROM posted_usage_deltas WHERE tenant_id = tenant
        AND start_time >= period_start AND start_time < period_end
    ) AS parts;
END $$;

CREATE OR REPLACE FUNCTION get_adjustment_calls(
  tenant bigint, period_start bigint, period_end bigint)
RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  period_start := round_period_bound(period_start);
  period_end := round_period_bound(period_end);
  RETURN (SELECT sum(expert_calls)
          FROM (TABLE usage_adjustments UNION ALL TABLE posted_usage_deltas)
            AS deltas
          WHERE tenant_id = tenant AND start_time <> created_time
            AND start_time >= period_start AND start_time < period_end);
END $$;
