-- Leases of gateways and of the leading controller, on the server's clock.

-- One row. Every lease renewal shows that the ledger accepts writes; a pause
-- between renewals counts as an outage.
CREATE TABLE availability (
  start_time timestamptz NOT NULL,
  last_renewal_time timestamptz NOT NULL
);
INSERT INTO availability VALUES (now(), now());

CREATE TABLE leases (id bigint PRIMARY KEY, renewed_at timestamptz NOT NULL);

CREATE TABLE leadership (
  epoch bigint NOT NULL,
  address text NOT NULL,
  candidate_id bigint,  -- NULL if nobody leads.
  renewed_at timestamptz NOT NULL
);
INSERT INTO leadership VALUES (0, '', NULL, now());

CREATE FUNCTION is_outage(last_renewal_time timestamptz) RETURNS boolean
  LANGUAGE sql STABLE RETURN now() - last_renewal_time > interval '3 s';

CREATE FUNCTION record_availability() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM availability FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN; END IF;
  UPDATE availability SET last_renewal_time = now(), start_time =
    CASE WHEN is_outage(last_renewal_time) THEN now() ELSE start_time END;
END $$;

-- After an outage, every holder has a full `duration` to renew.
CREATE FUNCTION is_lease_expired(renewed_at timestamptz, duration interval)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT NOT is_outage(last_renewal_time)
                 AND now() - greatest(renewed_at, start_time) > duration
          FROM availability);
END $$;

CREATE FUNCTION renew_lease(lease_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO leases VALUES (lease_id, now())
    ON CONFLICT (id) DO UPDATE SET renewed_at = now();
  PERFORM record_availability();
END $$;

-- Epochs follow the clock so that they still grow after a backup is restored.
CREATE FUNCTION claim_leadership(new_candidate_id bigint, new_address text,
                                 duration interval)
RETURNS leadership LANGUAGE plpgsql AS $$
DECLARE
  leader leadership;
BEGIN
  SELECT * INTO leader FROM leadership FOR UPDATE;
  PERFORM record_availability();
  IF leader.candidate_id = new_candidate_id THEN
    UPDATE leadership SET renewed_at = now();
  ELSIF leader.candidate_id IS NULL OR leader.address = new_address
        OR is_lease_expired(leader.renewed_at, duration) THEN
    UPDATE leadership
      SET epoch = greatest(epoch + 1, extract(epoch FROM now())::bigint),
          address = new_address, candidate_id = new_candidate_id,
          renewed_at = now()
      RETURNING * INTO leader;
  END IF;
  RETURN leader;
END $$;
