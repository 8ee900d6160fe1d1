CREATE OR REPLACE FUNCTION notify_owner(stream streams, is_superseded boolean)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF stream.lease_id IS NULL THEN RETURN; END IF;
  INSERT INTO notices (lease_id, request_id, epoch, is_superseded)
    VALUES (stream.lease_id, stream.id, stream.epoch, is_superseded);
END $$;

-- Deletes the handled notices, renews the lease if asked to, and returns the
-- other notices.
CREATE OR REPLACE FUNCTION poll_notices(
  owner_lease_id bigint, handled_ids bigint[], should_renew boolean,
  address text DEFAULT '', delay_seconds double precision DEFAULT NULL,
  locked_ids text[] DEFAULT NULL)
RETURNS SETOF notices LANGUAGE plpgsql AS $$
BEGIN
  IF should_renew THEN
    -- A peer of 0.8.0 relays a renewal without its delay, so no write counts as done.
    IF delay_seconds IS NULL THEN
      UPDATE leases SET write_delay = write_delay + greatest(now() - renewed_at, '0')
        WHERE id = owner_lease_id AND peer_address <> '';
    END IF;
    PERFORM renew_lease(owner_lease_id);
    UPDATE leases SET peer_address = coalesce(nullif(address, ''), peer_address),
        write_delay = coalesce(delay_seconds * interval '1 s', write_delay),
        locked_request_ids = coalesce(locked_ids, locked_request_ids)
      WHERE id = owner_lease_id;
  END IF;
  DELETE FROM notices WHERE lease_id = owner_lease_id AND id = ANY (handled_ids);
  RETURN QUERY SELECT * FROM notices WHERE lease_id = owner_lease_id ORDER BY id;
END $$;
