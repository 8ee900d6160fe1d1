-- Divides the rest of a monthly cap among grants. A delivery is granted only
-- while the committed calls are below the cap, so they exceed it by less than one.
--
-- No transaction waits for an allowance or for the lock of a budget, because it
-- also has other tenants' requests. Without either, it grants nothing, and the
-- owners try again.

-- The other advisory locks have 32-bit keys.
CREATE OR REPLACE FUNCTION get_budget_lock_key(tenant bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN (1::bigint << 32) + tenant;

-- Returns false if no unlocked allowance has `calls`.
CREATE OR REPLACE FUNCTION draw_allowance(tenant bigint, calls bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_id tid;
BEGIN
  SELECT ctid INTO row_id FROM allowances
    WHERE tenant_id = tenant AND transaction_id >= (SELECT get_scan_horizon('grants', tenant))
      AND call_count >= calls AND month_start <= get_month_start()
      AND tenant_xmin = (SELECT xmin FROM tenants WHERE id = tenant)
    ORDER BY transaction_id DESC LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN false; END IF;
  UPDATE allowances SET call_count = call_count - calls, transaction_id = DEFAULT
    WHERE ctid = row_id;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION raise_grant(item grant_request, new_count integer,
                                       tenant_cap bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE grants SET token_count = greatest(token_count, new_count), cap = tenant_cap
    WHERE request_id = item.request_id AND epoch = item.epoch;
END $$;

-- Deletes the unlocked allowances, and advances the tenant's horizon once it lags by 1,000
-- transactions. Requires the lock of the tenant's budget.
CREATE OR REPLACE FUNCTION release_allowances(tenant bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  horizon bigint := get_scan_horizon('grants', tenant);
  new_horizon bigint := get_oldest_writer_id();
BEGIN
  DELETE FROM allowances WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM allowances WHERE tenant_id = tenant AND transaction_id >= horizon
    FOR UPDATE SKIP LOCKED));
  IF new_horizon < horizon + 1000 THEN RETURN; END IF;
  new_horizon := least(
    new_horizon,
    (SELECT min(transaction_id) FROM grants
     WHERE tenant_id = tenant AND transaction_id >= horizon),
    (SELECT min(transaction_id) FROM allowances
     WHERE tenant_id = tenant AND transaction_id >= horizon));
  IF new_horizon > horizon THEN PERFORM set_scan_horizon('grants', tenant, new_horizon); END IF;
END $$;

-- Requires the lock of the tenant's budget. Gives each item a share of the rest,
-- which shrinks with the first 64 reservations, so that it lasts for many. Smaller
-- shares would make each stream of a large tenant renew for every token.
-- If the rest far exceeds `request_calls`, half of it becomes 16 allowances.
-- Returns the denial of the items that it leaves below their `required_tokens`.
CREATE OR REPLACE FUNCTION allocate_budget(tenant bigint, items grant_request[],
                                           request_calls bigint)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  settings record;
  spending record;
  free_calls bigint;
  item grant_request;
  request requests;
  last_delivery_number bigint;
  is_granted boolean;
  old_count integer;
  new_count integer;
  past_months bigint[] := '{}';
  is_past_month_denied boolean := false;
BEGIN
  SELECT xmin AS version, monthly_expert_calls AS cap INTO settings
    FROM tenants WHERE id = tenant;
  -- The cap has just been removed. The owners renew their grants.
  IF settings.cap < 0 THEN RETURN NULL; END IF;
  PERFORM release_allowances(tenant);
  SELECT * INTO spending FROM sum_spending(ARRAY[tenant], get_month_start());
  free_calls := settings.cap - spending.committed_calls;
  FOR item IN SELECT * FROM unnest(items) ORDER BY delivery_number LOOP
    IF item.delivery_number IS DISTINCT FROM last_delivery_number THEN
      last_delivery_number := item.delivery_number;
      is_granted := free_calls > 0;
    END IF;
    SELECT * INTO request FROM requests WHERE id = item.request_id;
    IF NOT is_granted THEN
      is_past_month_denied := is_past_month_denied
                              OR request.created_time < get_month_start();
      CONTINUE;
    END IF;
    SELECT token_count INTO old_count FROM grants
      WHERE request_id = item.request_id AND epoch = item.epoch;
    new_count := greatest(old_count, item.required_tokens, least(
      item.max_tokens,
      (count_expert_calls(request, old_count) - request.prompt_calls
         + greatest(free_calls, 0) / (8 + least(spending.reservation_count, 64)))
        / greatest(request.calls_per_token, 1)));
    PERFORM raise_grant(item, new_count, settings.cap);
    free_calls := free_calls - count_expert_calls(request, new_count)
                             + count_expert_calls(request, old_count);
    spending.reservation_count := spending.reservation_count + (old_count = 0)::integer;
    IF request.created_time < get_month_start() THEN
      past_months := past_months || get_month_bound(request.created_time, 0);
    END IF;
  END LOOP;
  -- This month has also reserved the calls of past months' requests. It pays them
  -- if their month cannot, or if such a request would wait for its own calls.
  IF is_past_month_denied OR EXISTS (
       SELECT FROM (SELECT DISTINCT unnest(past_months)) AS months (start_time),
                   sum_spending(ARRAY[tenant], start_time)
       WHERE committed_calls > settings.cap) THEN
    PERFORM close_past_months(tenant);
    SELECT * INTO spending FROM sum_spending(ARRAY[tenant], get_month_start());
  END IF;
  INSERT INTO allowances (tenant_id, month_start, tenant_xmin, call_count)
    SELECT tenant, get_month_start(), settings.version, free_calls / 32
    FROM generate_series(1, 16) WHERE free_calls / 128 >= request_calls;
  -- Near the cap of a tenant with many reservations, accepts would hold the lock for
  -- one slow sum after another, and the others would queue for renewals.
  INSERT INTO allowances (tenant_id, month_start, tenant_xmin, call_count, exclusive_until)
    SELECT tenant, get_month_start(), settings.version, 0,
           clock_timestamp() + interval '1 s'
    WHERE spending.reservation_count > 1000
      AND free_calls < (spending.committed_calls - spending.delivered_calls) / 4;
  RETURN CASE WHEN spending.delivered_calls >= settings.cap THEN 'cap_reached'
              ELSE 'cap_reserved' END;
END $$;

-- Raises the existing grants of `items`, whose streams the caller has locked.
-- Returns the items of each tenant whose budget may have denied some.
CREATE OR REPLACE FUNCTION issue_grants(items grant_request[], is_accept boolean)
RETURNS TABLE (tenant_items grant_request[], denial text) LANGUAGE plpgsql AS $$
DECLARE
  batch record;
  item grant_request;
  has_summed_backlog boolean := false;
  reached_ids bigint[];
  reached_caps bigint[];
BEGIN
  FOR batch IN
    SELECT tenant_id, array_agg(listed) AS items, sum(max_calls)::bigint AS max_calls,
           max(max_calls) AS request_calls,
           min(created_time) >= get_month_start() AS is_current,
           (SELECT monthly_expert_calls FROM tenants WHERE id = tenant_id) AS cap
    FROM unnest(items) AS listed, LATERAL (
      SELECT tenant_id, created_time,
             count_expert_calls(requests, listed.max_tokens) AS max_calls
      FROM requests WHERE id = listed.request_id OFFSET 0) AS request
    GROUP BY tenant_id ORDER BY tenant_id
  LOOP
    IF batch.is_current AND draw_allowance(batch.tenant_id, batch.max_calls) THEN
      FOREACH item IN ARRAY batch.items LOOP
        PERFORM raise_grant(item, item.max_tokens, batch.cap);
      END LOOP;
    ELSIF is_accept AND EXISTS (
        SELECT FROM allowances WHERE tenant_id = batch.tenant_id
          AND transaction_id >= (SELECT get_scan_horizon('grants', batch.tenant_id))
          AND exclusive_until - clock_timestamp() BETWEEN '0' AND '1 s'
          AND tenant_xmin = (SELECT xmin FROM tenants WHERE id = batch.tenant_id)) THEN
      tenant_items := batch.items;
      denial := 'cap_reserved';
      RETURN NEXT;
    -- The sum of a backlog can take a second. It is left to renewals, which need the
    -- lock, and to one tenant of each call.
    ELSIF (is_accept OR has_summed_backlog) AND has_usage_backlog(batch.tenant_id, 1000) THEN
      CONTINUE;
    ELSIF pg_try_advisory_xact_lock(get_budget_lock_key(batch.tenant_id)) THEN
      IF NOT is_accept AND NOT has_summed_backlog THEN
        has_summed_backlog := has_usage_backlog(batch.tenant_id, 10000);
      END IF;
      tenant_items := batch.items;
      denial := allocate_budget(batch.tenant_id, batch.items, batch.request_calls);
      IF denial IS NOT NULL THEN RETURN NEXT; END IF;
      IF denial = 'cap_reached' THEN
        reached_ids := reached_ids || batch.tenant_id;
        reached_caps := reached_caps || batch.cap;
      END IF;
    END IF;
  END LOOP;
  IF reached_ids IS NOT NULL THEN PERFORM mark_caps_reached(reached_ids, reached_caps); END IF;
END $$;
