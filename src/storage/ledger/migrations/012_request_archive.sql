-- Ended requests move to an archive with one partition for each UTC day, which
-- retention drops whole. See journal/request-archive.md.

-- Maintenance locks the altered tables in another order.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- With a fill factor of 10, a row that outgrew its page took a whole new one. The
-- rows of these tables are replaced within minutes, so vacuum must keep pace.
ALTER TABLE streams SET (fillfactor = 25, autovacuum_vacuum_cost_limit = 1000);
ALTER TABLE payloads SET (autovacuum_vacuum_cost_limit = 1000);

-- Of the key that created the request. NULL if 0.5.0 or earlier accepted it.
ALTER TABLE requests ADD key_id text COLLATE "C";

-- A request is in exactly one of `requests` and `archived_requests`.
CREATE TABLE archived_requests (
  tenant_id bigint NOT NULL,
  created_time bigint NOT NULL,
  seed bigint NOT NULL,
  model_fingerprint bigint NOT NULL,
  prompt_calls bigint NOT NULL,
  prompt_tokens integer NOT NULL,
  cached_tokens integer NOT NULL,
  calls_per_token integer NOT NULL,
  billed_tokens integer,
  id text COLLATE "C" NOT NULL,
  key_id text COLLATE "C",
  status text NOT NULL,
  error_code bytea,
  error_message bytea
) PARTITION BY RANGE (created_time);
CREATE INDEX ON archived_requests (id);
CREATE INDEX ON archived_requests (tenant_id, created_time);
CREATE INDEX ON archived_requests (tenant_id, key_id, created_time);

-- One row.
CREATE TABLE archive_state (
  -- Requests that were created before this time may have been deleted.
  retained_since bigint NOT NULL,
  -- Where archive_recent_requests() continues.
  next_created_time bigint NOT NULL,
  -- A gateway of 0.5.0 lists only `requests`, so each one postpones archiving.
  paused_until timestamptz NOT NULL
);
INSERT INTO archive_state
  SELECT CASE WHEN start_time > 0 THEN start_time + 900 ELSE 0 END, 0,
         coalesce((SELECT max(renewed_at) FROM leases) + interval '1 hour',
                  '-infinity')
  FROM usage_detail;

CREATE FUNCTION convert_to_archived(request requests)
RETURNS archived_requests LANGUAGE sql IMMUTABLE AS $$
  SELECT ROW(request.tenant_id, request.created_time, request.seed,
             request.model_fingerprint, request.prompt_calls,
             request.prompt_tokens, request.cached_tokens,
             request.calls_per_token, request.billed_tokens, request.id,
             request.key_id, request.status, request.error_code,
             request.error_message)::archived_requests
$$;

CREATE FUNCTION convert_from_archived(request archived_requests)
RETURNS requests LANGUAGE sql IMMUTABLE AS $$
  SELECT ROW(request.id, request.tenant_id, request.created_time, request.seed,
             request.model_fingerprint, request.prompt_tokens,
             request.cached_tokens, request.prompt_calls,
             request.calls_per_token, request.billed_tokens, request.status,
             request.error_code, request.error_message, NULL, '', NULL,
             request.key_id)::requests
$$;

-- Returns the Unix time in an id from GenerateRequestId(), or NULL. A request is
-- archived only if that is within an hour of its created_time, so a lookup reads
-- at most two partitions.
CREATE FUNCTION get_id_time(id text) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN left(right(id, 32), 12) ~ '^[0-9a-f]{12}$'
       THEN ('x' || left(right(id, 32), 12))::bit(48)::bigint / 1000 END;

-- Returns the request from either table. STABLE makes it read one snapshot.
CREATE FUNCTION read_request(request_id text)
RETURNS requests LANGUAGE plpgsql STABLE AS $$
DECLARE
  request requests;
  id_time bigint;
BEGIN
  SELECT * INTO request FROM requests WHERE id = request_id;
  IF FOUND THEN RETURN request; END IF;
  id_time := get_id_time(request_id);
  IF id_time IS NULL THEN RETURN NULL; END IF;
  RETURN (SELECT convert_from_archived(archived_requests) FROM archived_requests
          WHERE id = request_id
            AND created_time BETWEEN id_time - 3600 AND id_time + 3600);
END $$;

CREATE FUNCTION build_request_result(
  item_number bigint, request requests, has_content boolean,
  is_cancel_requested boolean, tokens bytea, payload bytea)
RETURNS request_result LANGUAGE sql IMMUTABLE AS $$
  SELECT ROW(item_number, NULL, request.id, request.tenant_id,
             request.created_time, request.body_hash, request.seed,
             request.model_fingerprint, request.prompt_tokens,
             request.cached_tokens, request.status, request.error_code,
             request.error_message, request.billed_tokens,
             count_expert_calls(request, request.billed_tokens), has_content,
             is_cancel_requested AND request.status = 'running', tokens,
             payload)::request_result
$$;

CREATE OR REPLACE FUNCTION get_request(
  item_number bigint, request_id text, with_tokens boolean,
  with_payload boolean)
RETURNS request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  request requests := read_request(request_id);
  stream streams;
  content bytea;
BEGIN
  IF request.id IS NULL THEN RETURN NULL; END IF;
  SELECT * INTO stream FROM streams WHERE id = request_id;
  IF with_payload THEN
    SELECT payload INTO content FROM payloads WHERE id = request_id;
  END IF;
  RETURN build_request_result(
    item_number, request, stream.id IS NOT NULL, stream.is_cancel_requested,
    CASE WHEN with_tokens THEN stream.tokens || stream.recent_tokens END,
    content);
END $$;

-- Returns the tenant's newest requests from `period_start` on that precede
-- (cursor_time, cursor_id). A NULL `key` selects all keys. Without enable_sort,
-- the generic plan could sort the whole period for one page.
CREATE FUNCTION list_requests(tenant bigint, key text, period_start bigint,
                              cursor_time bigint, cursor_id text,
                              row_limit integer)
RETURNS SETOF requests LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
BEGIN
  RETURN QUERY
    WITH archived AS NOT MATERIALIZED (
      SELECT (convert_from_archived(archived_requests)).* FROM archived_requests
      WHERE tenant_id = tenant
        AND created_time BETWEEN period_start AND cursor_time
        AND (created_time, id) < (cursor_time, cursor_id))
    SELECT * FROM (
      (SELECT * FROM requests
       WHERE tenant_id = tenant AND (key IS NULL OR key_id = key)
         AND created_time BETWEEN period_start AND cursor_time
         AND (created_time, id) < (cursor_time, cursor_id)
       ORDER BY created_time DESC, id DESC LIMIT row_limit)
      UNION ALL
      (SELECT * FROM archived WHERE key IS NULL
       ORDER BY created_time DESC, id DESC LIMIT row_limit)
      UNION ALL
      (SELECT * FROM archived WHERE key IS NOT NULL AND key_id = key
       ORDER BY created_time DESC, id DESC LIMIT row_limit)) AS pages
    ORDER BY created_time DESC, id DESC LIMIT row_limit;
END $$;

-- Locks the request, if it exists, and moves it out of the archive.
CREATE FUNCTION lock_request(request_id text) RETURNS void LANGUAGE plpgsql AS $$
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

CREATE OR REPLACE FUNCTION bill_after_resume_window(
  request_id text, token_count integer, epoch integer, new_status text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  stream streams;
BEGIN
  PERFORM lock_request(request_id);
  UPDATE requests SET reported_tokens = greatest(reported_tokens, token_count)
    WHERE id = request_id AND NOT (epoch = 0 AND status = 'cancelled')
    RETURNING * INTO request;
  IF NOT FOUND THEN RETURN; END IF;
  IF request.status = 'failed' AND new_status = 'completed' THEN
    request.status := new_status;
  END IF;
  stream.id := request_id;
  PERFORM bill_request(stream, request.status, request.error_code,
                       request.error_message);
END $$;

-- Returns the earlier request for an item whose idempotency key is in use.
CREATE FUNCTION accept_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  created_times bigint[], seeds bigint[], fingerprints bigint[],
  prompt_counts integer[], cached_counts integer[], prompt_call_counts bigint[],
  token_call_counts bigint[], idempotency_hashes bytea[], body_hashes bytea[],
  new_payloads bytea[], key_ids text[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  earlier_id text;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT * FROM unnest(ids, claim_ids, tenant_ids, created_times, seeds,
                         fingerprints, prompt_counts, cached_counts,
                         prompt_call_counts, token_call_counts,
                         idempotency_hashes, body_hashes, new_payloads, key_ids)
      WITH ORDINALITY AS items (id, claim_id, tenant_id, created_time, seed,
                                fingerprint, prompt_count, cached_count,
                                prompt_calls, token_calls, hash, body_hash,
                                payload, key_id, number)
    ORDER BY tenant_id, hash, number
  LOOP
    LOOP  -- Repeats only if the conflicting row has just been deleted.
      INSERT INTO requests (id, tenant_id, created_time, seed,
                            model_fingerprint, prompt_tokens, cached_tokens,
                            prompt_calls, calls_per_token, idempotency_hash,
                            body_hash, key_id)
        VALUES (item.id, item.tenant_id, item.created_time, item.seed,
                item.fingerprint, item.prompt_count, item.cached_count,
                item.prompt_calls, item.token_calls, item.hash, item.body_hash,
                item.key_id)
        ON CONFLICT DO NOTHING;
      IF FOUND THEN
        INSERT INTO streams (id, lease_id, claim_id)
          VALUES (item.id, owner_lease_id, item.claim_id);
        INSERT INTO payloads VALUES (item.id, item.payload);
        EXIT;
      END IF;
      EXIT WHEN EXISTS (SELECT FROM requests WHERE id = item.id);
      SELECT id INTO earlier_id FROM requests
        WHERE tenant_id = item.tenant_id AND idempotency_hash = item.hash;
      IF FOUND THEN
        RETURN NEXT get_request(item.number, earlier_id, true, true);
        EXIT;
      END IF;
    END LOOP;
  END LOOP;
END $$;

-- The signature that 0.5.0 calls.
CREATE OR REPLACE FUNCTION accept_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  created_times bigint[], seeds bigint[], fingerprints bigint[],
  prompt_counts integer[], cached_counts integer[], prompt_call_counts bigint[],
  token_call_counts bigint[], idempotency_hashes bytea[], body_hashes bytea[],
  new_payloads bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT * FROM accept_requests(
    owner_lease_id, ids, claim_ids, tenant_ids, created_times, seeds,
    fingerprints, prompt_counts, cached_counts, prompt_call_counts,
    token_call_counts, idempotency_hashes, body_hashes, new_payloads, NULL);
END $$;

CREATE OR REPLACE FUNCTION cancel_requests(
  ids text[], tenant_ids bigint[], supersede_flags boolean[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT * FROM unnest(ids, tenant_ids, supersede_flags)
      WITH ORDINALITY AS items (id, tenant_id, can_supersede, number)
    ORDER BY id COLLATE "C"
  LOOP
    CONTINUE WHEN item.tenant_id IS DISTINCT FROM
      (read_request(item.id)).tenant_id;
    SELECT * INTO stream FROM streams WHERE id = item.id FOR UPDATE;
    IF FOUND AND (SELECT status FROM requests WHERE id = item.id)
                 IN ('running', 'failed') THEN
      -- An owner that has come back after its lease expired can still settle.
      IF stream.ended_at IS NOT NULL AND EXISTS (
           SELECT FROM leases WHERE id = stream.lease_id
             AND renewed_at > now() - interval '3 s') THEN
        UPDATE streams SET ended_at = NULL WHERE id = item.id;
        UPDATE requests SET status = 'running', error_code = NULL,
          error_message = NULL WHERE id = item.id;
      END IF;
      IF NOT stream.is_cancel_requested THEN
        UPDATE streams SET is_cancel_requested = true WHERE id = item.id
          RETURNING * INTO stream;
        PERFORM notify_owner(stream, false);
      END IF;
      IF stream.ended_at IS NOT NULL
         OR (item.can_supersede AND is_owner_silent(stream)) THEN
        PERFORM end_without_owner(stream);
      END IF;
    END IF;
    RETURN NEXT get_request(item.number, item.id, true, false);
  END LOOP;
END $$;

CREATE FUNCTION format_partition_name(unix_time bigint)
RETURNS text LANGUAGE sql STABLE RETURN 'archived_requests_'
  || to_char(to_timestamp(unix_time) AT TIME ZONE 'UTC', 'YYYYMMDD');

-- Unlike CREATE TABLE ... PARTITION OF, ATTACH PARTITION waits for no reader.
CREATE FUNCTION create_partition(unix_time bigint)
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
CREATE FUNCTION drop_partition(end_time bigint)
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

-- Moves those of the requests `ids` to the archive that have no stream.
CREATE FUNCTION archive_requests(ids text[])
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  moved_rows archived_requests[];
BEGIN
  WITH moved AS (
    DELETE FROM requests WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM requests
      WHERE id = ANY (ids) AND abs(get_id_time(id) - created_time) <= 3600
        AND (SELECT true FROM streams WHERE streams.id = requests.id) IS NULL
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
-- stream or an idempotency key stays until the retention period ends. Returns
-- true if work remains.
CREATE FUNCTION archive_recent_requests(end_time bigint, row_limit integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  batch_start bigint := (SELECT next_created_time FROM archive_state);
  batch_end bigint := least(end_time, (
    SELECT created_time + 1 FROM requests
    WHERE created_time >= batch_start AND created_time < end_time
    ORDER BY created_time OFFSET row_limit LIMIT 1));
BEGIN
  IF batch_end <= batch_start THEN RETURN false; END IF;
  PERFORM archive_requests(ARRAY(
    SELECT id FROM requests WHERE idempotency_hash IS NULL
      AND created_time >= batch_start AND created_time < batch_end));
  UPDATE archive_state SET next_created_time = batch_end;
  RETURN batch_end < end_time;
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

-- A request is kept for `retention`, and with a positive `dispute_period` also
-- until that long after the end of its UTC month.
CREATE FUNCTION get_retention_start(current_moment timestamptz,
                                    retention interval, dispute_period interval)
RETURNS bigint LANGUAGE sql STABLE RETURN floor(extract(epoch FROM least(
  current_moment - retention,
  CASE WHEN dispute_period > interval '0'
       THEN date_trunc('month', current_moment - dispute_period, 'UTC') END)));

-- Archives and deletes old requests. It is a transaction of its own, so that it
-- delays no other maintenance. Returns true if work remains.
CREATE FUNCTION maintain_archive(resume_window interval, retention interval,
                                 dispute_period interval)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  retention_start bigint := get_retention_start(now(), retention, dispute_period);
  key_start bigint := floor(extract(epoch FROM now() - retention));
  deleted_count integer;
  archived_count integer;
BEGIN
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve archive'))
     OR now() < (SELECT paused_until FROM archive_state) THEN
    RETURN false;
  END IF;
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
