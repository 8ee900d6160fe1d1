-- Periodic work. It skips locked streams, so it never waits for a gateway. Each
-- step handles at most `row_limit` rows and returns how many it did.

CREATE FUNCTION expire_leases(duration interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  lease leases;
  stream streams;
  row_count integer := 0;
BEGIN
  FOR lease IN SELECT * FROM leases WHERE is_lease_expired(renewed_at, duration)
  LOOP
    FOR stream IN
      SELECT * FROM streams WHERE lease_id = lease.id AND ended_at IS NULL
      LIMIT row_limit - row_count FOR UPDATE SKIP LOCKED
    LOOP
      PERFORM end_without_owner(stream);
      row_count := row_count + 1;
    END LOOP;
    IF is_lease_expired(lease.renewed_at, '1 hour') AND row_count = 0 THEN
      DELETE FROM leases WHERE id = lease.id AND renewed_at = lease.renewed_at;
      DELETE FROM notices WHERE lease_id = lease.id;
    END IF;
  END LOOP;
  RETURN row_count;
END $$;

CREATE FUNCTION delete_content(resume_window interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  ids text[] := ARRAY(
    SELECT id FROM streams WHERE ended_at < now() - resume_window
    ORDER BY ended_at LIMIT row_limit FOR UPDATE SKIP LOCKED);
BEGIN
  DELETE FROM streams WHERE id = ANY (ids);
  DELETE FROM payloads WHERE id = ANY (ids);
  RETURN cardinality(ids);
END $$;

CREATE FUNCTION delete_history(retention interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  end_time bigint := extract(epoch FROM now() - retention);
  rounded_end_time bigint := end_time / 900 * 900;
  request_count integer;
  rollup_count integer;
BEGIN
  DELETE FROM requests WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM requests WHERE created_time < end_time
      AND (SELECT true FROM streams WHERE streams.id = requests.id) IS NULL
    ORDER BY created_time LIMIT row_limit));
  GET DIAGNOSTICS request_count = ROW_COUNT;
  UPDATE usage_detail SET start_time = rounded_end_time
    WHERE start_time < rounded_end_time;
  DELETE FROM usage_rollups WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM usage_rollups
    WHERE span_seconds = 1 AND start_time < rounded_end_time
    ORDER BY start_time LIMIT row_limit));
  GET DIAGNOSTICS rollup_count = ROW_COUNT;
  RETURN greatest(request_count, rollup_count);
END $$;

-- Every gateway calls this, and one at a time runs it. Returns true if work
-- remains.
CREATE FUNCTION run_maintenance(lease_duration interval, resume_window interval,
                                retention interval)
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
                        delete_history(retention, row_limit));
  PERFORM roll_up_usage();
  RETURN row_count = row_limit;
END $$;
