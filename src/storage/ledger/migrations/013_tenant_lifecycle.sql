-- Monthly caps, deleted tenants, revoked keys, and a log of changed tenants. See
-- journal/tenant-lifecycle.md.

SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

ALTER TABLE tenants
  ADD monthly_expert_calls bigint NOT NULL DEFAULT -1,  -- -1 means no cap.
  ADD is_cap_reached boolean NOT NULL DEFAULT false,
  ADD deleted_at timestamptz;  -- Implies is_suspended.
CREATE INDEX ON tenants (id) WHERE monthly_expert_calls >= 0;
CREATE INDEX ON tenants (deleted_at) WHERE deleted_at IS NOT NULL;

-- Kept permanently.
CREATE TABLE revoked_api_keys (
  key_id text NOT NULL,
  tenant_id bigint NOT NULL,
  created_at timestamptz NOT NULL,
  revoked_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON revoked_api_keys (tenant_id);

CREATE FUNCTION get_key_id(hash bytea) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN left(encode(hash, 'hex'), 12);

-- The latest changes, each with the tenant_version that it led to. The lock on
-- tenant_version makes `number` follow the order of commits. A reader whose
-- version is missing, as after a restore, loads all tenants.
CREATE TABLE tenant_changes (
  number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  version uuid NOT NULL,
  tenant_id bigint
);
CREATE INDEX ON tenant_changes (version, number);

CREATE FUNCTION log_tenant_change(tenant bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tenant_changes (version, tenant_id)
    SELECT version, tenant FROM tenant_version;
END $$;
SELECT log_tenant_change(NULL);

CREATE OR REPLACE FUNCTION change_tenant_version()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tenant_version SET version = gen_random_uuid();
  PERFORM log_tenant_change(NULL);
  DELETE FROM tenant_changes
    WHERE number < (SELECT max(number) - 10000 FROM tenant_changes);
  RETURN NULL;
END $$;

CREATE FUNCTION record_key_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'DELETE' THEN
    INSERT INTO revoked_api_keys
      VALUES (get_key_id(OLD.hash), OLD.tenant_id, OLD.created_at);
  END IF;
  IF TG_OP <> 'INSERT' THEN PERFORM log_tenant_change(OLD.tenant_id); END IF;
  IF TG_OP <> 'DELETE' THEN PERFORM log_tenant_change(NEW.tenant_id); END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON api_keys
  FOR EACH ROW EXECUTE FUNCTION record_key_change();

CREATE FUNCTION get_month_start() RETURNS bigint LANGUAGE sql STABLE
  RETURN extract(epoch FROM date_trunc('month', now(), 'UTC'));

-- A new cap applies at once, without waiting for update_caps().
CREATE FUNCTION record_tenant_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.monthly_expert_calls < 0 THEN
    NEW.is_cap_reached := false;
  ELSIF NEW.monthly_expert_calls IS DISTINCT FROM OLD.monthly_expert_calls THEN
    NEW.is_cap_reached := NEW.monthly_expert_calls <= (
      SELECT coalesce(expert_call_sum, 0)
      FROM get_usage(NEW.id, get_month_start(), 1::bigint << 62));
  END IF;
  IF NOT NEW.is_suspended THEN NEW.deleted_at := NULL; END IF;
  PERFORM log_tenant_change(NEW.id);
  RETURN NEW;
END $$;
CREATE TRIGGER record_change BEFORE INSERT OR UPDATE ON tenants
  FOR EACH ROW EXECUTE FUNCTION record_tenant_change();

-- One row, which only maintenance writes.
CREATE TABLE tenant_maintenance (
  caps_updated_at timestamptz NOT NULL,
  -- No tenant that was deleted before this time has content left.
  purged_until timestamptz NOT NULL,
  -- The scan of `streams` in progress: its next `purged_until`, and its cursor.
  purge_target timestamptz,
  purge_cursor text COLLATE "C"
);
INSERT INTO tenant_maintenance VALUES ('-infinity', '-infinity');

-- Compares each cap with the month's usage plus the checkpoints of the running
-- requests, at most once a second.
CREATE FUNCTION update_caps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  month_start bigint := get_month_start();
  spending record;
BEGIN
  UPDATE tenant_maintenance SET caps_updated_at = now()
    WHERE caps_updated_at NOT BETWEEN now() - interval '1 s' AND now()
      AND EXISTS (SELECT FROM tenants WHERE monthly_expert_calls >= 0);
  IF NOT FOUND THEN RETURN; END IF;
  -- One statement, so that a settlement counts once. OFFSET 0 fixes the plans.
  FOR spending IN
    SELECT tenant_id, call_count FROM (
      SELECT tenant_id, coalesce(sum(call_count), 0) AS call_count FROM (
        SELECT id, (SELECT sum(expert_calls) FROM usage_rollups
                    WHERE tenant_id = id AND span_seconds = 86400
                      AND start_time >= month_start)
        FROM tenants WHERE monthly_expert_calls >= 0
        UNION ALL
        SELECT tenant_id, expert_calls FROM posted_usage_deltas
        WHERE start_time >= month_start
        UNION ALL
        SELECT unbilled.* FROM streams, LATERAL (
          SELECT tenant_id, count_expert_calls(requests, greatest(
                   (length(tokens) + length(recent_tokens)) / 4, billed_tokens))
                   - count_expert_calls(requests, billed_tokens)
          FROM requests WHERE id = streams.id OFFSET 0) AS unbilled
        WHERE ended_at IS NULL
      ) AS parts (tenant_id, call_count) GROUP BY tenant_id) AS totals
    WHERE (SELECT is_cap_reached <> (monthly_expert_calls BETWEEN 0 AND call_count)
           FROM tenants WHERE id = tenant_id)
  LOOP
    UPDATE tenants
      SET is_cap_reached = monthly_expert_calls BETWEEN 0 AND spending.call_count
      WHERE id = spending.tenant_id;
  END LOOP;
END $$;

-- Deletes the prompts and tokens of deleted tenants. It scans `streams` until a
-- scan that starts 10 s after the deletion, when gateways accept nothing more,
-- finds no running request. Returns the number of streams that it has read.
CREATE FUNCTION purge_deleted_tenants(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  state tenant_maintenance := (SELECT tenant_maintenance FROM tenant_maintenance);
  ids text[];
  request_id text;
BEGIN
  IF state.purge_cursor IS NULL THEN
    IF NOT EXISTS (SELECT FROM tenants WHERE deleted_at >= state.purged_until) THEN
      RETURN 0;
    END IF;
    state.purge_target := now() - interval '10 s';
    state.purge_cursor := '';
  END IF;
  ids := ARRAY(SELECT id FROM streams WHERE id > state.purge_cursor
               ORDER BY id LIMIT row_limit);
  FOR request_id IN
    SELECT id FROM requests WHERE id = ANY (ids)
      AND (SELECT deleted_at FROM tenants WHERE id = tenant_id) IS NOT NULL
  LOOP
    PERFORM FROM streams WHERE id = request_id AND ended_at IS NOT NULL
      FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
      DELETE FROM streams WHERE id = request_id;
      DELETE FROM payloads WHERE id = request_id;
    ELSE
      state.purge_target := state.purged_until;
    END IF;
  END LOOP;
  IF ids[row_limit] IS NULL THEN state.purged_until := state.purge_target; END IF;
  UPDATE tenant_maintenance SET purged_until = state.purged_until,
    purge_target = state.purge_target, purge_cursor = ids[row_limit];
  RETURN cardinality(ids);
END $$;

-- Every gateway calls this, and one at a time runs it. Returns true if work
-- remains.
CREATE FUNCTION maintain_ledger(lease_duration interval, resume_window interval,
                                retention interval, finality_delay interval)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  row_count integer;
BEGIN
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve maintenance')) THEN
    RETURN false;
  END IF;
  row_count := greatest(expire_leases(lease_duration, row_limit),
                        delete_content(resume_window, row_limit),
                        purge_deleted_tenants(row_limit),
                        delete_history(retention, row_limit));
  PERFORM roll_up_usage();
  UPDATE usage_detail SET final_time =
    greatest(final_time, floor(extract(epoch FROM now() - finality_delay)));
  PERFORM update_caps();
  RETURN row_count = row_limit;
END $$;

-- The function that 0.5.0 calls.
CREATE OR REPLACE FUNCTION run_maintenance(
  lease_duration interval, resume_window interval, retention interval,
  finality_delay interval DEFAULT '1 hour')
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  UPDATE archive_state SET paused_until = now() + interval '1 hour'
    WHERE paused_until < now() + interval '59 min';
  RETURN maintain_ledger(lease_duration, resume_window, retention,
                         finality_delay);
END $$;
