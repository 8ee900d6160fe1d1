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
-- current month includes later ones, where a gateway's fast clock posts usage, but not
-- what defer_excess_calls() has moved there.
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
  next_start bigint := get_month_bound(current_start, 1);
  is_current boolean := month_start >= current_start;
  month_end bigint := CASE WHEN is_current THEN 1::bigint << 62
                           ELSE get_month_bound(month_start, 1) END;
BEGIN
  RETURN QUERY
    WITH horizons AS (
      SELECT id, get_scan_horizon('grants', id) AS horizon FROM unnest(tenant_ids) AS id)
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
      SELECT id, start_time, expert_calls, expert_calls, false
      FROM unnest(tenant_ids) AS id, LATERAL (
        SELECT * FROM posted_usage_deltas WHERE tenant_id = id OFFSET 0) AS deltas
      WHERE start_time < next_start OR start_time = created_time
      UNION ALL
      SELECT id, next_start, -expert_calls, -expert_calls, false
      FROM unnest(tenant_ids) AS id, LATERAL (
        SELECT expert_calls FROM usage_adjustments
        WHERE tenant_id = id AND start_time >= next_start AND is_current OFFSET 0) AS deferred
      UNION ALL
      SELECT id, allowed.month_start, 0, call_count, false FROM horizons, LATERAL (
        SELECT * FROM allowances
        WHERE tenant_id = id AND transaction_id >= horizon OFFSET 0) AS allowed
      UNION ALL
      SELECT unbilled.*, true FROM (
        SELECT request_id, max(token_count) AS granted_tokens FROM horizons, LATERAL (
          SELECT request_id, token_count FROM grants
          WHERE tenant_id = id AND transaction_id >= horizon OFFSET 0) AS tenant_grants
        GROUP BY request_id) AS granted,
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

-- Returns the billed calls that count against this month's cap, as in sum_spending().
CREATE OR REPLACE FUNCTION count_monthly_calls(tenant bigint)
RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE WHEN expert_call_sum IS NULL THEN 0
                      ELSE expert_call_sum - coalesce(get_adjustment_calls(
                        tenant, get_month_bound(get_month_start(), 1), 1::bigint << 62), 0) END
          FROM get_usage(tenant, get_month_start(), 1::bigint << 62));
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

-- Returns those of the tenants whose deliveries may have reached their cap in the month
-- from `period_start`. Summing every running request would take most of a second. An
-- allowance shows that the grants are below the cap, and only the owner of an empty
-- grant, as under a new cap, delivers more. A tenant with a backlog of deltas is left to
-- the check that follows their roll-up.
CREATE OR REPLACE FUNCTION list_tenants_near_cap(tenant_ids bigint[], period_start bigint)
RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT id FROM (
      SELECT id FROM tenants, LATERAL (
        SELECT coalesce(sum(call_count), 0) AS allowed_calls FROM allowances
        WHERE tenant_id = tenants.id AND tenant_xmin = tenants.xmin
          AND transaction_id >= (SELECT get_scan_horizon('grants', tenants.id))) AS allowed
      WHERE id = ANY (tenant_ids) AND monthly_expert_calls >= 0 AND (
        is_cap_reached OR allowed_calls = 0
        OR id IN (SELECT tenant_id FROM grants WHERE token_count = 0 AND (
                    SELECT ended_at IS NULL FROM streams WHERE streams.id = request_id))
        OR monthly_expert_calls <= allowed_calls + (
             SELECT sum(expert_calls) FROM usage_rollups WHERE tenant_id = tenants.id
               AND span_seconds = 86400 AND start_time >= period_start))
      OFFSET 0) AS near
    WHERE NOT has_usage_backlog(id, 1000));
END $$;

-- Compares the caps of the tenants with the deliveries of this month and, until it is
-- final, of the previous one.
CREATE OR REPLACE FUNCTION compare_caps(tenant_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  month_start bigint := get_month_start();
  previous_start bigint := get_month_bound(month_start, -1);
  changed_ids bigint[];
  call_counts bigint[];
BEGIN
  IF (SELECT final_time FROM usage_detail) < month_start THEN
    -- In the order in which issue_grants() locks them.
    PERFORM close_past_months(tenant)
    FROM sum_spending(list_tenants_near_cap(ARRAY(
      SELECT id FROM unnest(tenant_ids) AS id
      WHERE (SELECT end_time >= month_start FROM capped_months WHERE tenant_id = id) IS NOT TRUE),
      previous_start), previous_start)
    WHERE (SELECT monthly_expert_calls BETWEEN 0 AND delivered_calls
           FROM tenants WHERE id = tenant)
    ORDER BY tenant;
  END IF;
  SELECT array_agg(tenant ORDER BY tenant), array_agg(delivered_calls ORDER BY tenant)
    INTO changed_ids, call_counts
    FROM sum_spending(list_tenants_near_cap(tenant_ids, month_start), month_start)
    WHERE (SELECT is_cap_reached <> (monthly_expert_calls BETWEEN 0 AND delivered_calls)
           FROM tenants WHERE id = tenant);
  IF changed_ids IS NULL THEN RETURN; END IF;
  -- One statement, because each one writes tenant_version. width_bucket() is a binary search.
  UPDATE tenants SET is_cap_reached = monthly_expert_calls
      BETWEEN 0 AND call_counts[width_bucket(id, changed_ids)]
    WHERE id = ANY (changed_ids);
END $$;

-- Sets the state of the tenants that a denial has found at `caps`. It waits for no lock,
-- and leaves a month's last seconds to update_caps(), whose lifting would miss it.
CREATE OR REPLACE FUNCTION mark_caps_reached(tenant_ids bigint[], caps bigint[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM tenants WHERE id = ANY (tenant_ids) AND NOT is_cap_reached)
     OR extract(epoch FROM now()) + 10 >= get_month_bound(get_month_start(), 1)
     OR NOT pg_try_advisory_xact_lock_shared(hashtext('moeserve tenant rows')) THEN
    RETURN;
  END IF;
  PERFORM FROM tenant_version FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN; END IF;
  UPDATE tenants SET is_cap_reached = true WHERE id = ANY (ARRAY(
    SELECT id FROM tenants WHERE id = ANY (tenant_ids) AND NOT is_cap_reached
      AND monthly_expert_calls = caps[array_position(tenant_ids, id)]
    FOR NO KEY UPDATE SKIP LOCKED));
END $$;

-- Compares the caps of up to `row_limit` tenants of each kind: those that were at their cap
-- when the month began and, at most once a second, those with new usage and the next ones
-- of all. Returns true if some of the first two kinds remain.
CREATE OR REPLACE FUNCTION update_caps(row_limit integer DEFAULT 2000)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  state tenant_maintenance := (SELECT tenant_maintenance FROM tenant_maintenance);
  lifted_ids bigint[] := '{}';
  pending_ids bigint[] := '{}';
  visited_ids bigint[] := '{}';
BEGIN
  IF NOT EXISTS (SELECT FROM tenants WHERE monthly_expert_calls >= 0) THEN RETURN false; END IF;
  IF state.lifted_month <> get_month_start() THEN state.lift_cursor := 0; END IF;
  IF state.lift_cursor IS NOT NULL THEN
    lifted_ids := ARRAY(SELECT id FROM tenants WHERE id > state.lift_cursor
                          AND monthly_expert_calls >= 0 AND is_cap_reached
                        ORDER BY id LIMIT row_limit);
  END IF;
  IF state.caps_updated_at NOT BETWEEN now() - interval '1 s' AND now() THEN
    WITH checks AS (
      DELETE FROM pending_cap_checks
        WHERE ctid = ANY (ARRAY(SELECT ctid FROM pending_cap_checks LIMIT row_limit))
        RETURNING tenant_id)
    SELECT coalesce(array_agg(tenant_id), '{}') INTO pending_ids FROM checks;
    IF cardinality(pending_ids) < row_limit THEN
      visited_ids := ARRAY(SELECT id FROM tenants
                           WHERE id > state.cap_cursor AND monthly_expert_calls >= 0
                           ORDER BY id LIMIT row_limit);
      state.cap_cursor := coalesce(visited_ids[row_limit], 0);
      state.caps_updated_at := now();
    END IF;
  ELSIF state.lift_cursor IS NULL THEN
    RETURN false;
  END IF;
  PERFORM compare_caps(lifted_ids || pending_ids || visited_ids);
  UPDATE tenant_maintenance SET caps_updated_at = state.caps_updated_at,
    cap_cursor = state.cap_cursor, lifted_month = get_month_start(),
    lift_cursor = lifted_ids[row_limit];
  RETURN row_limit IN (cardinality(lifted_ids), cardinality(pending_ids));
END $$;

-- Brings grants and the tenants' states in line with restored rows.
CREATE OR REPLACE FUNCTION rebuild_budgets() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM scan_horizons;
  DELETE FROM allowances;
  DELETE FROM grants WHERE NOT EXISTS (SELECT FROM requests WHERE id = request_id);
  UPDATE grants SET tenant_id = requests.tenant_id FROM requests
    WHERE id = request_id AND grants.tenant_id <> requests.tenant_id;
  PERFORM open_grants(ARRAY(SELECT id FROM streams WHERE ended_at IS NULL));
  UPDATE tenant_maintenance SET caps_updated_at = '-infinity';
  PERFORM compare_caps(ARRAY(SELECT id FROM tenants));
END $$;
