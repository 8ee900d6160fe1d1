-- What capped tenants have spent. Every figure is derived from rows.

CREATE OR REPLACE FUNCTION get_month_start() RETURNS bigint LANGUAGE sql STABLE
  RETURN extract(epoch FROM date_trunc('month', now(), 'UTC'));

-- Returns the start of the UTC month `month_offset` months after `unix_time`.
CREATE OR REPLACE FUNCTION get_month_bound(unix_time bigint, month_offset integer)
RETURNS bigint LANGUAGE sql STABLE RETURN extract(epoch FROM
  date_trunc('month', to_timestamp(unix_time) AT TIME ZONE 'UTC')
    + month_offset * interval '1 month');

-- Returns the tokens that the request is billed for if it ends now.
CREATE OR REPLACE FUNCTION count_recorded_tokens(request requests, stream streams)
RETURNS integer LANGUAGE sql IMMUTABLE RETURN greatest(
  (length(stream.tokens) + length(stream.recent_tokens)) / 4,
  request.billed_tokens, request.reported_tokens, 0);

-- Returns a row for each of the tenants, for the month from `month_start`. The
-- current month includes later ones, where a gateway's fast clock posts usage.
--
-- `delivered_calls` is the usage plus the checkpoints that would be posted there.
-- `committed_calls` adds what is reserved. In the current month, it also has all
-- that is not rolled up and would be posted to a past month, because that month
-- may be closed first. One statement, so that a settlement counts once. OFFSET 0
-- fixes the plans.
CREATE OR REPLACE FUNCTION sum_spending(tenant_ids bigint[], month_start bigint)
RETURNS TABLE (tenant bigint, delivered_calls bigint, committed_calls bigint,
               reservation_count bigint) LANGUAGE plpgsql STABLE AS $$
#variable_conflict use_variable
DECLARE
  current_start bigint := get_month_start();
  is_current boolean := month_start >= current_start;
  month_end bigint := CASE WHEN is_current THEN 1::bigint << 62
                           ELSE get_month_bound(month_start, 1) END;
BEGIN
  RETURN QUERY
    SELECT tenant_id,
           coalesce(sum(delivered) FILTER (WHERE is_in_month), 0)::bigint,
           coalesce(sum(committed) FILTER (WHERE is_in_month OR is_current), 0)::bigint,
           count(*) FILTER (WHERE is_grant AND committed > 0)
    FROM (
      SELECT id, month_start, calls, calls, false
      FROM unnest(tenant_ids) AS id, LATERAL (
        SELECT sum(expert_calls) AS calls FROM usage_rollups
        WHERE tenant_id = id AND span_seconds = 86400
          AND start_time >= month_start AND start_time < month_end) AS rollups
      UNION ALL
      SELECT tenant_id, start_time, expert_calls, expert_calls, false
      FROM posted_usage_deltas WHERE tenant_id = ANY (tenant_ids)
      UNION ALL
      SELECT tenant_id, allowances.month_start, 0, call_count, false
      FROM allowances WHERE tenant_id = ANY (tenant_ids)
      UNION ALL
      SELECT unbilled.*, true FROM (
        SELECT request_id, max(token_count) AS granted_tokens FROM grants
        WHERE tenant_id = ANY (tenant_ids) GROUP BY request_id) AS granted,
      LATERAL (
        SELECT tenant_id,
               CASE WHEN created_time < current_start AND created_time < greatest(
                      (SELECT final_time FROM usage_detail),
                      (SELECT end_time FROM capped_months
                       WHERE tenant_id = requests.tenant_id))
                    THEN current_start ELSE created_time END,
               count_expert_calls(requests, recorded_tokens) - billed_calls,
               count_expert_calls(requests, greatest(recorded_tokens, granted_tokens))
                 - billed_calls
        FROM requests LEFT JOIN streams USING (id), LATERAL (
          SELECT count_recorded_tokens(requests, streams) AS recorded_tokens,
                 count_expert_calls(requests, billed_tokens) AS billed_calls
          OFFSET 0) AS counts
        -- The bill of a completed request is final.
        WHERE id = request_id AND status <> 'completed' OFFSET 0) AS unbilled
    ) AS parts (tenant_id, posting_time, delivered, committed, is_grant),
    LATERAL (SELECT posting_time >= month_start AND posting_time < month_end)
      AS filters (is_in_month)
    GROUP BY tenant_id;
END $$;

-- Posts the further usage of the tenant's past months to the current one.
CREATE OR REPLACE FUNCTION close_past_months(tenant bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM capped_months WHERE tenant_id = tenant AND end_time >= get_month_start();
  IF FOUND THEN RETURN; END IF;
  INSERT INTO capped_months VALUES (tenant, get_month_start())
    ON CONFLICT (tenant_id) DO UPDATE SET end_time = excluded.end_time;
END $$;

-- Returns the capped tenants whose deliveries may have reached the cap in the month
-- from `period_start`. Summing every running request would take most of a second. An
-- allowance shows that the grants are below the cap, and only the owner of an empty
-- grant, as under a new cap, delivers more.
CREATE OR REPLACE FUNCTION list_tenants_near_cap(period_start bigint)
RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT id FROM tenants, LATERAL (
      SELECT coalesce(sum(call_count), 0) AS allowed_calls FROM allowances
      WHERE tenant_id = tenants.id AND tenant_xmin = tenants.xmin) AS allowed
    WHERE monthly_expert_calls >= 0 AND (
      is_cap_reached OR allowed_calls = 0
      OR id IN (SELECT tenant_id FROM grants WHERE token_count = 0 AND (
                  SELECT ended_at IS NULL FROM streams WHERE streams.id = request_id))
      OR monthly_expert_calls <= allowed_calls + (
           SELECT sum(expert_calls) FROM usage_rollups WHERE tenant_id = tenants.id
             AND span_seconds = 86400 AND start_time >= period_start)));
END $$;

-- Compares each cap with the deliveries of this month and, until it is final, of
-- the previous one, at most once a second.
CREATE OR REPLACE FUNCTION update_caps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  month_start bigint := get_month_start();
  previous_start bigint := get_month_bound(month_start, -1);
  spending record;
BEGIN
  UPDATE tenant_maintenance SET caps_updated_at = now()
    WHERE caps_updated_at NOT BETWEEN now() - interval '1 s' AND now()
      AND EXISTS (SELECT FROM tenants WHERE monthly_expert_calls >= 0);
  IF NOT FOUND THEN RETURN; END IF;
  IF (SELECT final_time FROM usage_detail) < month_start THEN
    -- In the order in which issue_grants() locks them.
    PERFORM close_past_months(tenant)
    FROM sum_spending(list_tenants_near_cap(previous_start), previous_start)
    WHERE (SELECT monthly_expert_calls BETWEEN 0 AND delivered_calls
           FROM tenants WHERE id = tenant)
    ORDER BY tenant;
  END IF;
  FOR spending IN
    SELECT * FROM sum_spending(list_tenants_near_cap(month_start), month_start)
    WHERE (SELECT is_cap_reached <> (monthly_expert_calls BETWEEN 0 AND delivered_calls)
           FROM tenants WHERE id = tenant)
  LOOP
    UPDATE tenants
      SET is_cap_reached = monthly_expert_calls BETWEEN 0 AND spending.delivered_calls
      WHERE id = spending.tenant;
  END LOOP;
END $$;

-- Brings grants and the tenants' states in line with restored rows.
CREATE OR REPLACE FUNCTION rebuild_budgets() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM allowances;
  DELETE FROM grants WHERE NOT EXISTS (SELECT FROM requests WHERE id = request_id);
  UPDATE grants SET tenant_id = requests.tenant_id FROM requests
    WHERE id = request_id AND grants.tenant_id <> requests.tenant_id;
  PERFORM open_grants(ARRAY(SELECT id FROM streams WHERE ended_at IS NULL));
  UPDATE tenant_maintenance SET caps_updated_at = '-infinity';
  PERFORM update_caps();
END $$;
