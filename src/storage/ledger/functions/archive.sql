CREATE OR REPLACE FUNCTION convert_to_archived(request requests)
RETURNS archived_requests LANGUAGE sql IMMUTABLE AS $$
  SELECT ROW(request.tenant_id, request.created_time, request.seed,
             request.model_fingerprint, request.prompt_calls,
             request.prompt_tokens, request.cached_tokens,
             request.calls_per_token, request.billed_tokens, request.id,
             request.key_id, request.status, request.error_code,
             request.error_message)::archived_requests
$$;

CREATE OR REPLACE FUNCTION convert_from_archived(request archived_requests)
RETURNS requests LANGUAGE sql IMMUTABLE AS $$
  SELECT ROW(request.id, request.tenant_id, request.created_time, request.seed,
             request.model_fingerprint, request.prompt_tokens,
             request.cached_tokens, request.prompt_calls,
             request.calls_per_token, request.billed_tokens, request.status,
             request.error_code, request.error_message, NULL, '', NULL,
             request.key_id)::requests
$$;

-- Locks the request, if it exists, and moves it out of the archive.
CREATE OR REPLACE FUNCTION lock_request(request_id text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
BEGIN
  LOOP  -- Repeats if another transaction moves the row meanwhile.
    PERFORM FROM requests WHERE id = request_id FOR UPDATE;
    EXIT WHEN FOUND;
    request := read_request(request_id);
    EXIT WHEN request.id IS NULL;
    WITH moved AS (
      DELETE FROM archived_requests
        WHERE id = request_id AND created_time = request.created_time
        RETURNING archived_requests AS archived)
    INSERT INTO requests SELECT (convert_from_archived(archived)).* FROM moved;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION format_partition_name(unix_time bigint)
RETURNS text LANGUAGE sql STABLE RETURN 'archived_requests_'
  || to_char(to_timestamp(unix_time) AT TIME ZONE 'UTC', 'YYYYMMDD');

-- Unlike CREATE TABLE ... PARTITION OF, ATTACH PARTITION waits for no reader.
CREATE OR REPLACE FUNCTION create_partition(unix_time bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  name text := format_partition_name(unix_time);
  day_start bigint := unix_time / 86400 * 86400;
BEGIN
  IF to_regclass(name) IS NOT NULL THEN RETURN; END IF;
  EXECUTE format(
    'CREATE TABLE %1$I (LIKE archived_requests); ALTER TABLE archived_requests '
    'ATTACH PARTITION %1$I FOR VALUES FROM (%2$s) TO (%3$s)',
    name, day_start, day_start + 86400);
END $$;

-- Drops the oldest partition if it ends by `end_time`. Lookups would queue
-- behind a wait for a dump's lock, so it leaves the partition to a later call.
CREATE OR REPLACE FUNCTION drop_partition(end_time bigint)
RETURNS void LANGUAGE plpgsql SET lock_timeout = '20 ms' AS $$
DECLARE
  name text := (SELECT min(inhrelid::regclass::text) FROM pg_inherits
                WHERE inhparent = 'archived_requests'::regclass);
BEGIN
  IF name < format_partition_name(end_time) THEN
    EXECUTE format('DROP TABLE %I', name);
  END IF;
EXCEPTION WHEN lock_not_available THEN
  RETURN;
END $$;

-- Moves those of the requests `ids` to the archive that have no stream, and no
-- grant, which counts only through a row of `requests`.
CREATE OR REPLACE FUNCTION archive_requests(ids text[])
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  moved_rows archived_requests[];
BEGIN
  WITH moved AS (
    DELETE FROM requests WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM requests
      WHERE id = ANY (ids) AND abs(get_id_time(id) - created_time) <= 3600
        AND (SELECT true FROM streams WHERE streams.id = requests.id) IS NULL
        AND (SELECT true FROM grants
             WHERE request_id = requests.id AND token_count > 0 LIMIT 1) IS NULL
      FOR UPDATE SKIP LOCKED))
    RETURNING convert_to_archived(requests) AS archived)
  SELECT array_agg(archived) INTO moved_rows FROM moved;
  PERFORM create_partition(min(created_time)) FROM unnest(moved_rows)
    GROUP BY created_time / 86400;
  INSERT INTO archived_requests
    SELECT * FROM unnest(moved_rows) ORDER BY created_time, id;
  RETURN coalesce(cardinality(moved_rows), 0);
END $$;

-- Visits each request before `end_time` once, in whole seconds. One that has a
-- stream, a grant or an idempotency key stays until the retention period ends. So
-- the visits stay 5 minutes behind the deletion of streams, which can have a backlog.
-- Returns true if work remains.
CREATE OR REPLACE FUNCTION archive_recent_requests(
  end_time bigint, row_limit integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  batch_start bigint := (SELECT next_created_time FROM archive_state);
  batch_end bigint;
BEGIN
  end_time := least(end_time, (
    SELECT extract(epoch FROM min(ended_at) - interval '5 min') FROM streams));
  batch_end := least(end_time, (
    SELECT created_time + 1 FROM requests
    WHERE created_time >= batch_start AND created_time < end_time
    ORDER BY created_time OFFSET row_limit LIMIT 1));
  IF batch_end <= batch_start THEN RETURN false; END IF;
  PERFORM archive_requests(ARRAY(
    SELECT id FROM requests WHERE idempotency_hash IS NULL
      AND created_time >= batch_start AND created_time < batch_end));
  UPDATE archive_state SET next_created_time = batch_end;
  RETURN batch_end < end_time;
END $$;

-- A request is kept for `retention`, and with a positive `dispute_period` also
-- until that long after the end of its UTC month.
CREATE OR REPLACE FUNCTION get_retention_start(
  current_moment timestamptz, retention interval, dispute_period interval)
RETURNS bigint LANGUAGE sql STABLE RETURN floor(extract(epoch FROM least(
  current_moment - retention,
  CASE WHEN dispute_period > interval '0'
       THEN date_trunc('month', current_moment - dispute_period, 'UTC') END)));

-- Archives and deletes old requests. It is a transaction of its own, so that it
-- delays no other maintenance. Returns true if work remains.
CREATE OR REPLACE FUNCTION maintain_archive(
  resume_window interval, retention interval, dispute_period interval,
  gateway_time timestamptz DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  retention_start bigint;
  key_start bigint;
  deleted_count integer;
  archived_count integer;
BEGIN
  resume_window := get_expiry_delay('resume_window', resume_window, gateway_time);
  retention := get_expiry_delay('retention', retention, gateway_time);
  dispute_period := get_expiry_delay('dispute_period', dispute_period, gateway_time);
  retention_start := get_retention_start(now(), retention, dispute_period);
  key_start := floor(extract(epoch FROM now() - retention));
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve archive'))
     OR NOT is_clock_stable() THEN
    RETURN false;
  END IF;
  DELETE FROM superseded_owners WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM superseded_owners
    WHERE superseded_at < to_timestamp(retention_start)
    ORDER BY superseded_at LIMIT row_limit FOR UPDATE SKIP LOCKED));
  DELETE FROM unsettled_accepts WHERE id = ANY (ARRAY(
    SELECT id FROM unsettled_accepts WHERE ended_time < retention_start
    ORDER BY ended_time LIMIT row_limit FOR UPDATE SKIP LOCKED));
  DELETE FROM undone_accepts WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM undone_accepts WHERE created_time < retention_start
    ORDER BY created_time LIMIT row_limit));
  DELETE FROM requests WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM requests WHERE created_time < retention_start
      AND (SELECT true FROM streams WHERE streams.id = requests.id) IS NULL
    ORDER BY created_time LIMIT row_limit FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS deleted_count = ROW_COUNT;
  archived_count := archive_requests(ARRAY(
    SELECT id FROM requests
    WHERE created_time >= retention_start AND created_time < key_start
      AND (SELECT true FROM streams WHERE streams.id = requests.id) IS NULL
    ORDER BY created_time LIMIT row_limit));
  UPDATE archive_state SET retained_since = retention_start
    WHERE retained_since < retention_start;
  -- Nearly all requests end within the 5 minutes.
  IF archive_recent_requests(
       extract(epoch FROM now() - resume_window - interval '5 min')::bigint,
       row_limit) THEN
    RETURN true;
  END IF;
  PERFORM drop_partition(retention_start);  -- Last, as it locks out readers.
  RETURN row_limit IN (deleted_count, archived_count);
END $$;
