-- Returns the number of deleted streams, or `row_limit` if their size has limited it.
CREATE OR REPLACE FUNCTION delete_content(resume_window interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  due_ids text[] := ARRAY(
    SELECT id FROM streams WHERE ended_at < now() - resume_window
      -- Only a clock that was ahead writes a later `retry_at`.
      AND (retry_at BETWEEN now() - resume_window AND now() + interval '2 min')
          IS NOT TRUE
    ORDER BY ended_at LIMIT row_limit FOR UPDATE SKIP LOCKED);
  ids text[] := limit_payload_size(due_ids);
BEGIN
  PERFORM retain_outputs(ids);
  DELETE FROM streams WHERE id = ANY (ids);
  DELETE FROM payloads WHERE id = ANY (ids);
  RETURN CASE WHEN ids = due_ids THEN cardinality(ids) ELSE row_limit END;
END $$;

-- Deletes the usage by second.
CREATE OR REPLACE FUNCTION delete_history(retention interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  end_time bigint := extract(epoch FROM now() - retention)::bigint / 900 * 900;
  rollup_count integer := 0;
  rollup record;
BEGIN
  UPDATE usage_detail SET start_time = end_time WHERE start_time < end_time;
  -- A 30-second rollup is deleted with the first of its 1-second rollups.
  FOR rollup IN
    DELETE FROM usage_rollups WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM usage_rollups
      WHERE span_seconds = 1 AND start_time < end_time
      ORDER BY start_time LIMIT row_limit))
    RETURNING tenant_id, start_time
  LOOP
    DELETE FROM usage_rollups
      WHERE tenant_id = rollup.tenant_id AND span_seconds = 30
        AND start_time = rollup.start_time / 30 * 30;
    rollup_count := rollup_count + 1;
  END LOOP;
  RETURN rollup_count;
END $$;

-- Purges deleted prompts and tokens. It scans `streams` until a scan that starts
-- 10 s after the deletion, when gateways accept nothing more, finds no running
-- request. Returns `row_limit` until the scan ends.
CREATE OR REPLACE FUNCTION purge_deleted_tenants(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  last_id text := (SELECT purge_cursor FROM tenant_maintenance);
  scanned_ids text[];
  ids text[];
  request requests;
BEGIN
  IF last_id IS NULL THEN
    UPDATE tenant_deletions SET purge_state = CASE
        WHEN deleted_at < now() - interval '10 s' THEN 'scanning' ELSE 'pending' END
      WHERE purge_state <> 'done';
    IF NOT FOUND THEN RETURN 0; END IF;
    last_id := '';
  END IF;
  IF purge_deleted_outputs(row_limit) = row_limit THEN RETURN row_limit; END IF;
  scanned_ids := ARRAY(SELECT id FROM streams WHERE id > last_id
                       ORDER BY id LIMIT row_limit);
  ids := limit_payload_size(scanned_ids);
  FOR request IN
    SELECT * FROM requests WHERE id = ANY (ids) AND is_content_deleted(requests)
  LOOP
    PERFORM FROM streams WHERE id = request.id AND ended_at IS NOT NULL
      FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
      DELETE FROM streams WHERE id = request.id;
      DELETE FROM payloads WHERE id = request.id;
    ELSE
      UPDATE tenant_deletions SET purge_state = 'pending'
        WHERE tenant_id = request.tenant_id AND purge_state <> 'pending';
    END IF;
  END LOOP;
  IF ids = scanned_ids AND cardinality(ids) < row_limit THEN
    UPDATE tenant_deletions SET purge_state = 'done' WHERE purge_state = 'scanning';
    UPDATE tenant_maintenance SET purge_cursor = NULL;
    RETURN cardinality(ids);
  END IF;
  UPDATE tenant_maintenance SET purge_cursor = ids[cardinality(ids)];
  RETURN row_limit;
END $$;

-- A resume that is refused in an outage cannot restart its window. So what has expired
-- meanwhile is kept until its client has followed the longest retry hint. After an outage of
-- over 5 minutes, is_clock_stable() keeps it.
CREATE OR REPLACE FUNCTION extend_after_outage(resume_window interval)
RETURNS interval LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN resume_window + (
    SELECT CASE WHEN is_outage(last_renewal_time)
                     OR now() - start_time < least(resume_window, '75 s')
                THEN interval '7 min' ELSE interval '0' END FROM availability);
END $$;

-- Does a bounded part of one step, unless another gateway is running that step. Steps can
-- run concurrently, and in any order. Returns true if work remains.
CREATE OR REPLACE FUNCTION run_maintenance_step(
  step text, lease_duration interval, resume_window interval, retention interval,
  finality_delay interval, gateway_time timestamptz)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  rollup_limit CONSTANT integer := 20000;
  row_count integer;
BEGIN
  resume_window := get_expiry_delay('resume_window', resume_window, gateway_time);
  retention := get_expiry_delay('retention', retention, gateway_time);
  finality_delay := get_expiry_delay('finality_delay', finality_delay, gateway_time);
  -- The exclusive lock stops all steps.
  IF NOT pg_try_advisory_xact_lock_shared(hashtext('moeserve maintenance'))
     OR NOT pg_try_advisory_xact_lock(hashtext('moeserve maintenance of ' || step)) THEN
    RETURN false;
  END IF;
  CASE step
  WHEN 'leases' THEN
    PERFORM observe_clock(row_limit);
    row_count := expire_leases(lease_duration, row_limit);
    IF is_clock_stable() THEN
      row_count := greatest(row_count, expire_grants(greatest(finality_delay, resume_window),
                                                     row_limit));
    END IF;
  WHEN 'usage' THEN
    PERFORM record_accepted_loss();
    -- Finality would turn the remaining deltas into adjustments.
    IF roll_up_usage(rollup_limit) = rollup_limit THEN RETURN true; END IF;
    IF NOT is_clock_stable() THEN RETURN false; END IF;
    row_count := delete_history(retention, row_limit);
    UPDATE usage_detail SET final_time = new_time
      FROM floor(extract(epoch FROM now() - finality_delay - get_unconfirmed_time())) AS new_time
      WHERE final_time < new_time;
  WHEN 'content' THEN
    row_count := greatest(purge_deleted_tenants(row_limit), expire_prefixes(row_limit));
    IF is_clock_stable() THEN
      row_count := greatest(row_count,
                            delete_content(extend_after_outage(resume_window), row_limit),
                            delete_expired_outputs(retention, row_limit));
    END IF;
  WHEN 'payloads' THEN
    RETURN roll_up_payload_changes(rollup_limit) = rollup_limit;
  WHEN 'caps' THEN
    RETURN update_caps(row_limit);
  END CASE;
  RETURN row_count = row_limit;
END $$;

-- Runs all steps in one transaction, for gateways of 0.8.0.
CREATE OR REPLACE FUNCTION maintain_ledger(
  lease_duration interval, resume_window interval, retention interval,
  finality_delay interval, gateway_time timestamptz DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  -- Without it, each step only stores the settings.
  PERFORM pg_try_advisory_xact_lock(hashtext('moeserve maintenance'));
  RETURN (SELECT bool_or(run_maintenance_step(step, lease_duration, resume_window, retention,
                                              finality_delay, gateway_time))
          FROM unnest('{leases, usage, content, payloads, caps}'::text[]) AS step);
END $$;
