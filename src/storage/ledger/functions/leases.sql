CREATE OR REPLACE FUNCTION is_outage(last_renewal_time timestamptz)
RETURNS boolean
  LANGUAGE sql STABLE RETURN now() - last_renewal_time > interval '3 s';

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
CREATE OR REPLACE FUNCTION is_lease_expired(
  renewed_at timestamptz, duration interval)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT NOT is_outage(last_renewal_time) AND now() - CASE
                   WHEN renewed_at > last_renewal_time + interval '3 s'
                   THEN start_time ELSE greatest(renewed_at, start_time)
                 END > duration
          FROM availability);
END $$;

CREATE OR REPLACE FUNCTION renew_lease(lease_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO leases VALUES (lease_id, now())
    ON CONFLICT (id) DO UPDATE SET renewed_at = now();
  PERFORM record_availability();
END $$;

-- Returns the seconds since the latest time at which the owner of a running request had
-- committed all writes that were due, or NULL if it is known to have exited.
CREATE OR REPLACE FUNCTION get_renewal_age(request_id text, owner_lease_id bigint)
RETURNS double precision LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- No renewal is punctual for a locked request, or before a step back of the clock.
  RETURN (SELECT CASE WHEN request_id = ANY (locked_request_ids) THEN 3600
                      ELSE abs(extract(epoch FROM now() - renewed_at))
                           + extract(epoch FROM write_delay) END
          FROM leases
          WHERE id = owner_lease_id AND NOT EXISTS (
            -- If the renewals continue, only a copy of the spool was replayed.
            SELECT FROM replayed_leases
            WHERE lease_id = owner_lease_id AND renewed_at < replayed_at + interval '3 s'));
END $$;

CREATE OR REPLACE FUNCTION expire_leases(duration interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  lease leases;
  stream streams;
  row_count integer := 0;
BEGIN
  PERFORM empty_replayed_grants(duration);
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

-- Ends running streams that have the lease `owner_lease_id`, although its gateway
-- does not own them, because a restore or a loss has undone their settlements.
CREATE OR REPLACE FUNCTION end_orphaned_streams(
  owner_lease_id bigint, ids text[], epochs integer[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
BEGIN
  FOR item IN SELECT * FROM unnest(ids, epochs) AS items (id, epoch) LOOP
    SELECT * INTO stream FROM streams
      WHERE id = item.id AND epoch = item.epoch AND lease_id = owner_lease_id
        AND ended_at IS NULL
      FOR UPDATE SKIP LOCKED;
    CONTINUE WHEN NOT FOUND;
    PERFORM end_without_owner(stream);
    UPDATE streams SET lease_id = NULL WHERE id = item.id;
    DELETE FROM grants WHERE request_id = item.id AND epoch = item.epoch;
  END LOOP;
END $$;

-- Returns whether a gateway at each address can still admit requests. The session of
-- its lease ends with its process, long before the lease expires.
CREATE OR REPLACE FUNCTION list_peer_leases()
RETURNS TABLE (address text, is_live boolean) LANGUAGE plpgsql STABLE AS $$
DECLARE
  session_ids text[] := ARRAY(
    SELECT split_part(application_name, '-', 3) FROM pg_stat_activity
    WHERE application_name LIKE 'moeserve-lease-%');
BEGIN
  RETURN QUERY
    SELECT peer_address, bool_or(to_hex(id) = ANY (session_ids)
                                 AND NOT is_lease_expired(renewed_at, '3 s'))
    FROM leases WHERE peer_address IS NOT NULL GROUP BY peer_address;
END $$;
