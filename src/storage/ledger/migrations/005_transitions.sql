-- The state changes of requests. Each function can be repeated after a commit
-- of unknown outcome.

-- A repeat may find its work done by a commit that is not yet replicated. A WAL
-- record makes its own commit wait for the replicas, and so for that one too.
CREATE FUNCTION require_replication() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_logical_emit_message(true, 'moeserve', '');
END $$;

CREATE FUNCTION notify_owner(stream streams, is_superseded boolean)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF stream.lease_id IS NULL THEN RETURN; END IF;
  INSERT INTO notices (lease_id, request_id, epoch, is_superseded)
    VALUES (stream.lease_id, stream.id, stream.epoch, is_superseded);
END $$;

-- Sets the outcome of a request whose stream the caller has locked, and bills
-- the delivered tokens that are not billed yet.
CREATE FUNCTION bill_request(stream streams, new_status text, code bytea,
                             message bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  token_count integer := length(stream.tokens) / 4;
  new_count integer;
BEGIN
  IF new_status = 'failed' AND stream.is_cancel_requested THEN
    new_status := 'cancelled';
  END IF;
  SELECT * INTO request FROM requests WHERE id = stream.id;
  UPDATE requests SET status = new_status, billed_tokens = token_count,
      error_code = CASE WHEN new_status = 'failed' THEN code END,
      error_message = CASE WHEN new_status = 'failed' THEN message END
    WHERE id = stream.id;
  IF request.billed_tokens = token_count THEN RETURN; END IF;
  new_count := (request.billed_tokens IS NULL)::integer;
  INSERT INTO usage_deltas VALUES (
    request.tenant_id, request.created_time, new_count,
    new_count * request.prompt_tokens, new_count * request.cached_tokens,
    token_count - coalesce(request.billed_tokens, 0),
    count_expert_calls(request, token_count)
      - count_expert_calls(request, request.billed_tokens));
END $$;

-- Ends a locked stream whose owner is absent. Unless it is cancelled, the epoch
-- stays, so an owner that was only cut off can still settle.
CREATE FUNCTION end_without_owner(stream streams) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE streams SET ended_at = now() WHERE id = stream.id;
  IF stream.is_cancel_requested THEN
    PERFORM notify_owner(stream, true);
    UPDATE streams SET epoch = epoch + 1, lease_id = NULL WHERE id = stream.id;
  END IF;
  PERFORM bill_request(stream, 'failed', 'gateway_lost',
                       'the gateway of this request stopped responding');
END $$;

-- Returns the earlier request for an item whose idempotency key is in use.
CREATE FUNCTION accept_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  created_times bigint[], seeds bigint[], fingerprints bigint[],
  prompt_counts integer[], cached_counts integer[], prompt_call_counts bigint[],
  token_call_counts bigint[], idempotency_hashes bytea[], body_hashes bytea[],
  new_payloads bytea[])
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
                         idempotency_hashes, body_hashes, new_payloads)
      WITH ORDINALITY AS items (id, claim_id, tenant_id, created_time, seed,
                                fingerprint, prompt_count, cached_count,
                                prompt_calls, token_calls, hash, body_hash,
                                payload, number)
    ORDER BY tenant_id, hash, number
  LOOP
    LOOP  -- Repeats only if the conflicting row has just been deleted.
      INSERT INTO requests (id, tenant_id, created_time, seed,
                            model_fingerprint, prompt_tokens, cached_tokens,
                            prompt_calls, calls_per_token, idempotency_hash,
                            body_hash)
        VALUES (item.id, item.tenant_id, item.created_time, item.seed,
                item.fingerprint, item.prompt_count, item.cached_count,
                item.prompt_calls, item.token_calls, item.hash, item.body_hash)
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

CREATE FUNCTION take_over_requests(owner_lease_id bigint, ids text[],
                                   claim_ids bigint[], tenant_ids bigint[])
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
      (SELECT tenant_id FROM requests WHERE id = item.id);
    SELECT * INTO stream FROM streams WHERE id = item.id FOR UPDATE;
    result := get_request(item.number, item.id, true, false);
    IF stream.claim_id = item.claim_id AND stream.lease_id IS NOT NULL THEN
      result.owner_epoch := stream.epoch;
    ELSIF result.status IN ('running', 'failed')
          AND NOT stream.is_cancel_requested THEN
      PERFORM notify_owner(stream, true);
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

-- Undoes the accepts and takeovers that were reported to clients as errors.
CREATE FUNCTION release_claims(ids text[], claim_ids bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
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
    CONTINUE WHEN stream.claim_id IS DISTINCT FROM item.claim_id
      OR stream.lease_id IS NULL;
    IF stream.epoch > 1 THEN
      PERFORM end_without_owner(stream);
      UPDATE streams SET lease_id = NULL WHERE id = item.id;
      CONTINUE;
    END IF;
    -- The request is already counted if its lease has expired.
    WITH deleted AS (DELETE FROM requests WHERE id = item.id RETURNING *)
    INSERT INTO usage_deltas
      SELECT tenant_id, created_time, -1, -prompt_tokens, -cached_tokens, 0, 0
      FROM deleted WHERE billed_tokens IS NOT NULL;
    DELETE FROM streams WHERE id = item.id;
    DELETE FROM payloads WHERE id = item.id;
  END LOOP;
END $$;

-- Records checkpoints, and settlements where `statuses` is not NULL. Each item
-- holds the tokens from its start position on. Returns a row for each
-- settlement that was not superseded.
CREATE FUNCTION record_progress(ids text[], epochs integer[],
                                start_positions integer[], suffixes bytea[],
                                statuses text[], codes bytea[],
                                messages bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses,
                         codes, messages)
      WITH ORDINALITY AS items (id, epoch, start_position, suffix, status, code,
                                message, number)
    ORDER BY id COLLATE "C"
  LOOP
    UPDATE streams SET
        tokens = CASE WHEN length(tokens) < 4 * item.start_position THEN tokens
          ELSE tokens || substr(item.suffix,
                                length(tokens) - 4 * item.start_position + 1)
          END,
        lease_id = CASE WHEN item.status IS NULL THEN lease_id END,
        ended_at = CASE WHEN item.status IS NOT NULL OR ended_at IS NOT NULL
                        THEN now() END
      WHERE id = item.id AND epoch = item.epoch AND lease_id IS NOT NULL
      RETURNING * INTO stream;
    IF item.status IS NULL THEN
      -- After its lease has expired, a request stays failed until it settles.
      IF stream.ended_at IS NOT NULL THEN
        PERFORM end_without_owner(stream);
      END IF;
      CONTINUE;
    END IF;
    IF FOUND THEN
      PERFORM bill_request(stream, item.status, item.code, item.message);
    ELSIF NOT EXISTS (SELECT FROM streams
                      WHERE id = item.id AND epoch = item.epoch) THEN
      CONTINUE;
    END IF;
    RETURN NEXT get_request(item.number, item.id, false, false);
  END LOOP;
END $$;

-- Returns true if the owner has been silent for 3 s. An owner that has not
-- renewed since an outage may still be reconnecting, and keeps the request
-- until its lease expires.
CREATE FUNCTION is_owner_silent(stream streams) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM leases, availability
    WHERE id = stream.lease_id AND renewed_at >= start_time
      AND is_lease_expired(renewed_at, '3 s'));
END $$;

-- Only the owner knows what its client has read, so a live owner is asked to
-- settle. The caller repeats the call while the request is running.
CREATE FUNCTION cancel_requests(ids text[], tenant_ids bigint[],
                                supersede_flags boolean[])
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
      (SELECT tenant_id FROM requests WHERE id = item.id);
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

-- Deletes the handled notices, renews the lease if asked to, and returns the
-- other notices.
CREATE FUNCTION poll_notices(owner_lease_id bigint, handled_ids bigint[],
                             should_renew boolean)
RETURNS SETOF notices LANGUAGE plpgsql AS $$
BEGIN
  IF should_renew THEN PERFORM renew_lease(owner_lease_id); END IF;
  DELETE FROM notices WHERE lease_id = owner_lease_id AND id = ANY (handled_ids);
  RETURN QUERY SELECT * FROM notices WHERE lease_id = owner_lease_id ORDER BY id;
END $$;
