CREATE OR REPLACE FUNCTION keep_unsettled_accept()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO unsettled_accepts
    VALUES (OLD.id, OLD.claim_id, extract(epoch FROM OLD.ended_at));
  RETURN NULL;
END $$;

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
    DELETE FROM grants WHERE request_id = item.id AND claim_id = item.claim_id;
    IF stream.id IS NOT NULL THEN
      CONTINUE WHEN stream.claim_id <> item.claim_id OR stream.lease_id IS NULL;
      -- A cancel that is recorded stays, because a repeat may have reported it.
      IF stream.epoch > 1 OR stream.is_cancel_requested THEN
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
    INSERT INTO undone_accepts
      SELECT id, item.claim_id, created_time FROM requests WHERE id = item.id
    ON CONFLICT DO NOTHING;
    -- The request is already counted if its lease has expired.
    WITH deleted AS (
      DELETE FROM requests WHERE id = item.id
        RETURNING *, count_expert_calls(requests, billed_tokens) AS call_count,
                  count_completion_tokens(requests, billed_tokens) AS completion_count)
    INSERT INTO usage_deltas
      SELECT tenant_id, created_time, -1, -prompt_tokens, -cached_tokens,
             -completion_count, -call_count
      FROM deleted WHERE billed_tokens IS NOT NULL;
  END LOOP;
  -- An undone claim has delivered nothing.
  DELETE FROM superseded_owners
    WHERE request_id = ANY (ids) AND claim_id = ANY (claim_ids);
END $$;
