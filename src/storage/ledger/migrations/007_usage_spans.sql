-- Adds rollups of 30 seconds, 3 hours and a day, so that a month's usage is a
-- sum of about 100 rows instead of 4,700. See journal/ledger-throughput.md.

-- No delta may be rolled up between the copy below and the commit.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

INSERT INTO usage_rollups
  SELECT span, tenants.id, sums.*
  FROM tenants, (VALUES (10800), (86400)) AS spans (span),
       LATERAL (SELECT start_time / span * span, sum(requests),
                       sum(prompt_tokens), sum(cached_tokens),
                       sum(completion_tokens), sum(expert_calls)
                FROM usage_rollups
                WHERE tenant_id = tenants.id AND span_seconds = 900
                GROUP BY 1) AS sums;

-- The 30-second rollups are complete from this multiple of 900 on. Deriving
-- earlier ones would take time in proportion to the number of requests.
ALTER TABLE usage_detail ADD half_minute_start_time bigint NOT NULL DEFAULT 0;
UPDATE usage_detail SET half_minute_start_time = coalesce(
  (SELECT max(start_time) / 900 * 900 + 900 FROM usage_rollups
   WHERE span_seconds = 1), 0);

CREATE OR REPLACE FUNCTION roll_up_usage() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH deltas AS (DELETE FROM usage_deltas RETURNING *)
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

CREATE FUNCTION round_to_span(unix_time bigint, span integer)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  (unix_time + span / 2) / span * span;

-- Returns the usage in [period_start, period_end): the days between the
-- midnights nearest to the bounds, corrected at each bound by the rollups of
-- each shorter span. STABLE makes it read one snapshot, in which each delta is
-- either rolled up or not.
CREATE OR REPLACE FUNCTION get_usage(tenant bigint, period_start bigint,
                                     period_end bigint)
RETURNS TABLE (request_sum bigint, prompt_sum bigint, cached_sum bigint,
               completion_sum bigint, expert_call_sum bigint)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  detail usage_detail := (SELECT usage_detail FROM usage_detail);
BEGIN
  IF period_start < detail.start_time THEN
    period_start := period_start / 900 * 900;
  END IF;
  IF period_end < detail.start_time THEN
    period_end := period_end / 900 * 900;
  END IF;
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
      SELECT 1, 1, * FROM usage_deltas WHERE tenant_id = tenant
        AND start_time >= period_start AND start_time < period_end
    ) AS parts;
END $$;

CREATE OR REPLACE FUNCTION delete_history(retention interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  end_time bigint := extract(epoch FROM now() - retention);
  rounded_end_time bigint := end_time / 900 * 900;
  request_count integer;
  rollup_count integer := 0;
  rollup record;
BEGIN
  DELETE FROM requests WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM requests WHERE created_time < end_time
      AND (SELECT true FROM streams WHERE streams.id = requests.id) IS NULL
    ORDER BY created_time LIMIT row_limit));
  GET DIAGNOSTICS request_count = ROW_COUNT;
  UPDATE usage_detail SET start_time = rounded_end_time
    WHERE start_time < rounded_end_time;
  -- A 30-second rollup is deleted with the first of its 1-second rollups.
  FOR rollup IN
    DELETE FROM usage_rollups WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM usage_rollups
      WHERE span_seconds = 1 AND start_time < rounded_end_time
      ORDER BY start_time LIMIT row_limit))
    RETURNING tenant_id, start_time
  LOOP
    DELETE FROM usage_rollups
      WHERE tenant_id = rollup.tenant_id AND span_seconds = 30
        AND start_time = rollup.start_time / 30 * 30;
    rollup_count := rollup_count + 1;
  END LOOP;
  RETURN greatest(request_count, rollup_count);
END $$;
