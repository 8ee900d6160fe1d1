-- Claims that race with an undo, cancels that follow a takeover, undos after the
-- resume window, caps across a month's end, and steps of the wall clock.

SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- Returns the earlier request for an item whose idempotency key is in use.
CREATE OR REPLACE FUNCTION accept_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  created_times bigint[], seeds bigint[], fingerprints bigint[],
  prompt_counts integer[], cached_counts integer[], prompt_call_counts bigint[],
  token_call_counts bigint[], idempotency_hashes bytea[], body_hashes bytea[],
  new_payloads bytea[], key_ids text[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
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
      -- The row is not locked, so one statement must both find and read it.
      RETURN QUERY SELECT result.*
        FROM requests, get_request(item.number, requests.id, true, true) AS result
        WHERE requests.tenant_id = item.tenant_id
          AND requests.idempotency_hash = item.hash;
      EXIT WHEN FOUND;
    END LOOP;
  END LOOP;
END $$;

-- The ownerships that a takeover has ended, until they settle. Their clients may
-- have acknowledged tokens that are not recorded yet.
CREATE TABLE superseded_owners (
  request_id text COLLATE "C" NOT NULL,
  epoch integer NOT NULL,
  lease_id bigint NOT NULL,
  superseded_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON superseded_owners (request_id);

CREATE OR REPLACE FUNCTION take_over_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
  result request_result;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT * FROM unnest(ids, claim_ids, tenant_ids)
      WITH ORDINALITY AS items (id, claim_id, tenant_id, number)
    ORDER BY id COLLATE "C", number
  LOOP
    CONTINUE WHEN item.tenant_id IS DISTINCT FROM
      (read_request(item.id)).tenant_id;
    SELECT * INTO stream FROM streams WHERE id = item.id FOR UPDATE;
    result := get_request(item.number, item.id, true, false);
    CONTINUE WHEN result.id IS NULL;  -- Undone before the lock was granted.
    IF stream.claim_id = item.claim_id AND stream.lease_id IS NOT NULL THEN
      result.owner_epoch := stream.epoch;
    ELSIF result.status IN ('running', 'failed')
          AND NOT stream.is_cancel_requested THEN
      PERFORM notify_owner(stream, true);
      INSERT INTO superseded_owners SELECT item.id, stream.epoch, stream.lease_id
        WHERE stream.lease_id IS NOT NULL;
      UPDATE streams SET epoch = epoch + 1, lease_id = owner_lease_id,
        claim_id = item.claim_id, ended_at = NULL WHERE id = item.id;
      UPDATE requests SET status = 'running', error_code = NULL,
        error_message = NULL WHERE id = item.id;
      result := get_request(item.number, item.id, true, false);
      result.owner_epoch := stream.epoch + 1;
    END IF;
    RETURN NEXT result;
  END LOOP;
END $$;

-- The caller repeats the call while the result has `is_cancel_requested`.
CREATE OR REPLACE FUNCTION cancel_requests(
  ids text[], tenant_ids bigint[], supersede_flags boolean[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
  result request_result;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT * FROM unnest(ids, tenant_ids, supersede_flags)
      WITH ORDINALITY AS items (id, tenant_id, can_supersede, number)
    ORDER BY id COLLATE "C"
  LOOP
    CONTINUE WHEN item.tenant_id IS DISTINCT FROM
      (read_request(item.id)).tenant_id;
    -- A repeat that only waits takes no lock, which expire_leases() would skip.
    SELECT * INTO stream FROM streams WHERE id = item.id
      AND (NOT is_cancel_requested OR ended_at IS NOT NULL
           OR (item.can_supersede AND is_owner_silent(streams))) FOR UPDATE;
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
    result := get_request(item.number, item.id, true, false);
    CONTINUE WHEN result.id IS NULL;  -- Undone before the lock was granted.
    IF result.status = 'cancelled' AND NOT item.can_supersede THEN
      -- A stall that is too short to count as an outage ages a lease by 4 s.
      result.is_cancel_requested := EXISTS (
        SELECT FROM superseded_owners JOIN leases ON leases.id = lease_id
        WHERE request_id = item.id AND NOT is_lease_expired(renewed_at, '5 s'));
    END IF;
    RETURN NEXT result;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION record_progress(
  ids text[], epochs integer[], start_positions integer[], suffixes bytea[],
  statuses text[], codes bytea[], messages bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
  token_count integer;
BEGIN
  PERFORM require_replication();
  FOR item IN
    WITH locked AS MATERIALIZED (
      SELECT * FROM (
        SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses,
                             codes, messages)
          WITH ORDINALITY AS items (id, epoch, start_position, suffix, status,
                                    code, message, number)
        ORDER BY id COLLATE "C", epoch, number) AS items
      LEFT JOIN LATERAL (
        SELECT ctid AS row_id,
               length(tokens) + length(recent_tokens)
                 < 4 * items.start_position AS has_gap,
               items.status IS NULL AND epoch = items.epoch
                 AND lease_id IS NOT NULL AND ended_at IS NULL
                 AND length(recent_tokens) < 192 AS is_plain_append
        FROM streams WHERE id = items.id FOR UPDATE) AS locked_row ON true
    ), appended AS (
      UPDATE streams SET recent_tokens = append_tokens(
          recent_tokens, start_position - length(tokens) / 4, suffix)
        FROM locked
        WHERE streams.ctid = row_id AND is_plain_append AND NOT has_gap
        RETURNING number)
    SELECT * FROM locked WHERE number NOT IN (SELECT number FROM appended)
    ORDER BY id COLLATE "C", epoch, number
  LOOP
    token_count := item.start_position + length(item.suffix) / 4;
    IF item.row_id IS NULL THEN
      PERFORM bill_after_resume_window(item.id, token_count, item.epoch,
                                       item.status);
      CONTINUE;
    END IF;
    -- Epoch 0 is a resume that delivered nothing itself, and so must not change
    -- the bill that a cancel has reported.
    IF item.epoch = 0 THEN
      CONTINUE WHEN (SELECT is_cancel_requested FROM streams WHERE id = item.id);
    END IF;
    IF item.has_gap THEN
      UPDATE requests SET reported_tokens = token_count
        WHERE id = item.id AND coalesce(reported_tokens, 0) < token_count;
    END IF;
    UPDATE streams SET recent_tokens = '',
        tokens = append_tokens(tokens || recent_tokens, item.start_position,
                               item.suffix),
        lease_id = CASE WHEN item.status IS NULL THEN lease_id END,
        ended_at = CASE WHEN item.status IS NOT NULL OR ended_at IS NOT NULL
                        THEN now() END
      WHERE id = item.id AND epoch = item.epoch AND lease_id IS NOT NULL
      RETURNING * INTO stream;
    IF NOT FOUND THEN
      PERFORM raise_position(item.id, item.start_position, item.suffix);
      DELETE FROM superseded_owners WHERE request_id = item.id
        AND epoch = item.epoch AND item.status IS NOT NULL;
      CONTINUE WHEN NOT EXISTS (SELECT FROM streams
                                WHERE id = item.id AND epoch = item.epoch);
    ELSIF item.status IS NOT NULL THEN
      PERFORM bill_request(stream, item.status, item.code, item.message);
    ELSIF stream.ended_at IS NOT NULL THEN
      -- After its lease has expired, a request stays failed until it settles.
      PERFORM end_without_owner(stream);
    END IF;
    IF item.status IS NOT NULL THEN
      RETURN NEXT get_request(item.number, item.id, false, false);
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION replay_deliveries(
  ids text[], lease_ids bigint[], epochs integer[], token_counts integer[],
  statuses text[], codes bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  dimensions integer[] := ARRAY[cardinality(ids)];
  message bytea := 'the gateway of this request exited after the error';
BEGIN
  -- No takeover may come between the checks of the lease and of the epoch.
  PERFORM FROM streams WHERE id = ANY (ids) ORDER BY id FOR UPDATE;
  epochs := ARRAY(
    SELECT CASE WHEN epoch = 0 OR status <> 'running' AND lease_id =
                  (SELECT lease_id FROM streams WHERE streams.id = items.id)
                THEN epoch ELSE -1 END
    FROM unnest(ids, lease_ids, epochs, statuses)
      WITH ORDINALITY AS items (id, lease_id, epoch, status, number)
    ORDER BY number);
  PERFORM record_progress(
    ids, epochs, token_counts, array_fill(''::bytea, dimensions),
    array_replace(statuses, 'running', NULL), codes,
    array_fill(message, dimensions));
  RETURN QUERY
    SELECT result.* FROM unnest(ids) WITH ORDINALITY AS items (id, number),
                         get_request(number, items.id, false, false) AS result
    WHERE result.id IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION expire_leases(duration interval, row_limit integer)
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
        -- The lease may have been renewed since the outer loop read it.
        AND (SELECT renewed_at FROM leases WHERE id = lease.id) = lease.renewed_at
      LIMIT row_limit - row_count FOR UPDATE SKIP LOCKED
    LOOP
      PERFORM end_without_owner(stream);
      row_count := row_count + 1;
    END LOOP;
    IF is_lease_expired(lease.renewed_at, '1 hour') AND row_count = 0 THEN
      DELETE FROM leases WHERE id = lease.id AND renewed_at = lease.renewed_at;
      IF FOUND THEN DELETE FROM notices WHERE lease_id = lease.id; END IF;
    END IF;
  END LOOP;
  RETURN row_count;
END $$;

-- The accepts whose stream was deleted although their gateway never settled.
-- Its spool may still ask to undo them. Kept as long as their requests.
CREATE TABLE unsettled_accepts (
  id text COLLATE "C" PRIMARY KEY,
  claim_id bigint NOT NULL,
  ended_time bigint NOT NULL  -- Unix seconds.
);
CREATE INDEX ON unsettled_accepts (ended_time);

CREATE FUNCTION keep_unsettled_accept() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO unsettled_accepts
    VALUES (OLD.id, OLD.claim_id, extract(epoch FROM OLD.ended_at));
  RETURN NULL;
END $$;
CREATE TRIGGER keep_unsettled_accept AFTER DELETE ON streams FOR EACH ROW
  WHEN (OLD.epoch = 1 AND OLD.lease_id IS NOT NULL AND OLD.ended_at IS NOT NULL)
  EXECUTE FUNCTION keep_unsettled_accept();

-- Undoes the accepts and takeovers that were reported to clients as errors.
CREATE OR REPLACE FUNCTION release_claims(ids text[], claim_ids bigint[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT * FROM unnest(ids, claim_ids) AS items (id, claim_id)
    ORDER BY id COLLATE "C"
  LOOP
    SELECT * INTO stream FROM streams WHERE id = item.id FOR UPDATE;
    IF FOUND THEN
      CONTINUE WHEN stream.claim_id <> item.claim_id OR stream.lease_id IS NULL;
      IF stream.epoch > 1 THEN
        PERFORM end_without_owner(stream);
        UPDATE streams SET lease_id = NULL WHERE id = item.id;
        CONTINUE;
      END IF;
      DELETE FROM streams WHERE id = item.id;
      DELETE FROM payloads WHERE id = item.id;
    END IF;
    DELETE FROM unsettled_accepts WHERE id = item.id AND claim_id = item.claim_id;
    CONTINUE WHEN NOT FOUND AND stream.id IS NULL;
    PERFORM lock_request(item.id);
    -- The request is already counted if its lease has expired.
    WITH deleted AS (
      DELETE FROM requests WHERE id = item.id
        RETURNING *, count_expert_calls(requests, billed_tokens) AS call_count)
    INSERT INTO usage_deltas
      SELECT tenant_id, created_time, -1, -prompt_tokens, -cached_tokens,
             -billed_tokens, -call_count
      FROM deleted WHERE billed_tokens IS NOT NULL;
  END LOOP;
END $$;

-- The end of the tenant's last past month that reached its cap. As with
-- `final_time`, usage before it is posted when it is recorded, and only
-- maintenance advances it, after it has rolled up the deltas.
CREATE TABLE capped_months (
  tenant_id bigint PRIMARY KEY,
  end_time bigint NOT NULL
);

CREATE OR REPLACE VIEW posted_usage_deltas AS
  SELECT tenant_id,
         CASE WHEN deltas.start_time >= open_time THEN deltas.start_time
              ELSE greatest(recorded_time, open_time) END AS start_time,
         requests, prompt_tokens, cached_tokens, completion_tokens,
         expert_calls, deltas.start_time AS created_time
  FROM usage_deltas AS deltas,
       LATERAL (SELECT greatest(
         (SELECT final_time FROM usage_detail),
         (SELECT end_time FROM capped_months WHERE tenant_id = deltas.tenant_id)))
         AS bounds (open_time);

-- Returns, at least for each tenant with a cap, the usage between two midnights
-- plus the checkpoints of the running requests that would be posted there. One
-- statement, so that a settlement counts once. OFFSET 0 fixes the plans.
CREATE FUNCTION sum_spending(period_start bigint, period_end bigint)
RETURNS TABLE (tenant bigint, call_count numeric) LANGUAGE plpgsql STABLE AS $$
DECLARE
  month_start bigint := get_month_start();
BEGIN
  RETURN QUERY
    SELECT tenant_id, coalesce(sum(calls), 0) FROM (
      SELECT id, period_start,
             (SELECT sum(expert_calls) FROM usage_rollups
              WHERE tenant_id = id AND span_seconds = 86400
                AND start_time >= period_start AND start_time < period_end)
      FROM tenants WHERE monthly_expert_calls >= 0
      UNION ALL
      SELECT tenant_id, start_time, expert_calls FROM posted_usage_deltas
      UNION ALL
      SELECT unbilled.* FROM streams, LATERAL (
        SELECT tenant_id,
               CASE WHEN created_time < month_start AND created_time < greatest(
                      (SELECT final_time FROM usage_detail),
                      (SELECT end_time FROM capped_months
                       WHERE tenant_id = requests.tenant_id))
                    THEN month_start ELSE created_time END,
               count_expert_calls(requests, greatest(
                 (length(tokens) + length(recent_tokens)) / 4, billed_tokens))
                 - count_expert_calls(requests, billed_tokens)
        FROM requests WHERE id = streams.id OFFSET 0) AS unbilled
      WHERE ended_at IS NULL
    ) AS parts (tenant_id, posting_time, calls)
    WHERE posting_time >= period_start AND posting_time < period_end
    GROUP BY tenant_id;
END $$;

-- Compares each cap with the spending of this month and, until it is final, of
-- the previous one, at most once a second.
CREATE OR REPLACE FUNCTION update_caps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  month_start bigint := get_month_start();
  spending record;
BEGIN
  UPDATE tenant_maintenance SET caps_updated_at = now()
    WHERE caps_updated_at NOT BETWEEN now() - interval '1 s' AND now()
      AND EXISTS (SELECT FROM tenants WHERE monthly_expert_calls >= 0);
  IF NOT FOUND THEN RETURN; END IF;
  IF (SELECT final_time FROM usage_detail) < month_start THEN
    INSERT INTO capped_months
      SELECT tenant, month_start FROM sum_spending(
        extract(epoch FROM date_trunc('month', to_timestamp(month_start - 1),
                                      'UTC'))::bigint, month_start)
      WHERE (SELECT monthly_expert_calls BETWEEN 0 AND call_count
             FROM tenants WHERE id = tenant)
    ON CONFLICT (tenant_id) DO UPDATE SET end_time = month_start
      WHERE capped_months.end_time <> month_start;
  END IF;
  FOR spending IN
    SELECT * FROM sum_spending(month_start, 1::bigint << 62)
    WHERE (SELECT is_cap_reached <> (monthly_expert_calls BETWEEN 0 AND call_count)
           FROM tenants WHERE id = tenant)
  LOOP
    UPDATE tenants
      SET is_cap_reached = monthly_expert_calls BETWEEN 0 AND spending.call_count
      WHERE id = spending.tenant;
  END LOOP;
END $$;

-- A step back of the clock counts as an outage, so leases count from the step.
CREATE OR REPLACE FUNCTION record_availability()
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM availability FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN; END IF;
  UPDATE availability SET last_renewal_time = now(), start_time =
    CASE WHEN is_outage(last_renewal_time)
              OR last_renewal_time > clock_timestamp() + interval '1 s'
         THEN now() ELSE start_time END;
END $$;

-- After an outage, every holder has a full `duration` to renew. A renewal that
-- is later than the last one preceded a step back of the clock.
CREATE OR REPLACE FUNCTION is_lease_expired(renewed_at timestamptz,
                                            duration interval)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT NOT is_outage(last_renewal_time) AND now() - CASE
                   WHEN renewed_at > last_renewal_time + interval '3 s'
                   THEN start_time ELSE greatest(renewed_at, start_time)
                 END > duration
          FROM availability);
END $$;

-- One row. Finalization and deletion cannot be undone, so they pause after the
-- clock has moved by over 5 minutes between two runs of maintenance.
CREATE TABLE maintenance_clock (
  observed_at timestamptz NOT NULL,
  paused_until timestamptz NOT NULL
);
INSERT INTO maintenance_clock VALUES (now(), '-infinity');

CREATE FUNCTION is_clock_step(observed_at timestamptz) RETURNS boolean
  LANGUAGE sql STABLE RETURN abs(extract(epoch FROM now() - observed_at)) > 300;

CREATE FUNCTION is_clock_stable() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT NOT is_clock_step(observed_at) AND now() >= paused_until
          FROM maintenance_clock);
END $$;

-- Records the time, and corrects what a clock that was ahead has written.
CREATE FUNCTION observe_clock(row_limit integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE maintenance_clock SET observed_at = now(), paused_until =
    CASE WHEN is_clock_step(observed_at) THEN now() + interval '15 min'
         ELSE paused_until END;
  IF is_clock_stable() THEN RETURN; END IF;
  DELETE FROM capped_months WHERE end_time > get_month_start();
  UPDATE streams SET ended_at = now() WHERE id = ANY (ARRAY(
    SELECT id FROM streams WHERE ended_at > now() + interval '1 min'
    LIMIT row_limit FOR UPDATE SKIP LOCKED));
END $$;

-- Every gateway calls this, and one at a time runs it. Returns true if work
-- remains.
CREATE OR REPLACE FUNCTION maintain_ledger(
  lease_duration interval, resume_window interval, retention interval,
  finality_delay interval)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  row_count integer;
BEGIN
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve maintenance')) THEN
    RETURN false;
  END IF;
  PERFORM observe_clock(row_limit);
  row_count := greatest(expire_leases(lease_duration, row_limit),
                        purge_deleted_tenants(row_limit));
  DELETE FROM superseded_owners WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM superseded_owners WHERE superseded_at < now() - resume_window
    LIMIT row_limit FOR UPDATE SKIP LOCKED));
  PERFORM roll_up_usage();
  IF is_clock_stable() THEN
    row_count := greatest(row_count, delete_content(resume_window, row_limit),
                          delete_history(retention, row_limit));
    UPDATE usage_detail SET final_time =
      greatest(final_time, floor(extract(epoch FROM now() - finality_delay)));
  END IF;
  PERFORM update_caps();
  RETURN row_count = row_limit;
END $$;

-- Archives and deletes old requests. It is a transaction of its own, so that it
-- delays no other maintenance. Returns true if work remains.
CREATE OR REPLACE FUNCTION maintain_archive(
  resume_window interval, retention interval, dispute_period interval)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  retention_start bigint := get_retention_start(now(), retention, dispute_period);
  key_start bigint := floor(extract(epoch FROM now() - retention));
  deleted_count integer;
  archived_count integer;
BEGIN
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve archive'))
     OR now() < (SELECT paused_until FROM archive_state)
     OR NOT is_clock_stable() THEN
    RETURN false;
  END IF;
  DELETE FROM unsettled_accepts WHERE id = ANY (ARRAY(
    SELECT id FROM unsettled_accepts WHERE ended_time < retention_start
    ORDER BY ended_time LIMIT row_limit FOR UPDATE SKIP LOCKED));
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

-- How many nodes each controller reaches. A leader resigns for one that reaches
-- more.
CREATE TABLE controller_reports (
  model_fingerprint bigint NOT NULL,
  address text NOT NULL,
  node_count integer NOT NULL,
  reported_at timestamptz NOT NULL,
  PRIMARY KEY (model_fingerprint, address)
);
