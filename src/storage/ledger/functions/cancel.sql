-- Returns true if the owner has been silent for 3 s, not counting an outage.
CREATE OR REPLACE FUNCTION is_owner_silent(stream streams) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM leases WHERE id = stream.lease_id AND is_lease_expired(renewed_at, '3 s'));
END $$;

-- Only the owner knows what its client has read, so a live owner is asked to
-- settle. The caller repeats the call while the result has `is_cancel_requested`.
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
    result := get_request(item.number, item.id, false, false);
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
