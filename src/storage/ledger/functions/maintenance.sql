CREATE OR REPLACE FUNCTION delete_content(resume_window interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  ids text[] := ARRAY(
    SELECT id FROM streams WHERE ended_at < now() - resume_window
      -- Only a clock that was ahead writes a later `retry_at`.
      AND (retry_at BETWEEN now() - resume_window AND now() + interval '2 min')
          IS NOT TRUE
    ORDER BY ended_at LIMIT row_limit FOR UPDATE SKIP LOCKED);
BEGIN
  PERFORM retain_outputs(ids);
  DELETE FROM streams WHERE id = ANY (ids);
  DELETE FROM payloads WHERE id = ANY (ids);
  RETURN cardinality(ids);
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
-- request. Returns the number of streams that it has read.
CREATE OR REPLACE FUNCTION purge_deleted_tenants(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  last_id text := (SELECT purge_cursor FROM tenant_maintenance);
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
  ids := ARRAY(SELECT id FROM streams WHERE id > last_id
               ORDER BY id LIMIT row_limit);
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
  IF ids[row_limit] IS NULL THEN
    UPDATE tenant_deletions SET purge_state = 'done'
      WHERE purge_state = 'scanning';
  END IF;
  UPDATE tenant_maintenance SET purge_cursor = ids[row_limit];
  RETURN cardinality(ids);
END $$;

-- Every gateway calls this, and one at a time runs it. Returns true if work
-- remains.
CREATE OR REPLACE FUNCTION maintain_ledger(
  lease_duration interval, resume_window interval, retention interval,
  finality_delay interval, gateway_time timestamptz DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  row_count integer;
BEGIN
  resume_window := get_expiry_delay('resume_window', resume_window, gateway_time);
  retention := get_expiry_delay('retention', retention, gateway_time);
  finality_delay := get_expiry_delay('finality_delay', finality_delay, gateway_time);
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve maintenance')) THEN
    RETURN false;
  END IF;
  PERFORM observe_clock(row_limit);
  PERFORM record_accepted_loss();
  row_count := greatest(expire_leases(lease_duration, row_limit),
                        purge_deleted_tenants(row_limit), expire_prefixes(row_limit));
  PERFORM roll_up_usage();
  PERFORM roll_up_payload_changes();
  IF is_clock_stable() THEN
    row_count := greatest(row_count, delete_content(resume_window, row_limit),
                          delete_history(retention, row_limit),
                          delete_expired_outputs(retention, row_limit));
    PERFORM expire_grants(greatest(finality_delay, resume_window), row_limit);
    UPDATE usage_detail SET final_time = greatest(final_time, floor(
      extract(epoch FROM now() - finality_delay - get_unconfirmed_time())));
  END IF;
  PERFORM update_caps();
  RETURN row_count = row_limit;
END $$;
