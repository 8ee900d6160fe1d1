-- Each model has its own leader. Epochs follow the clock so that they still grow
-- after a backup is restored.
CREATE OR REPLACE FUNCTION claim_leadership(
  new_candidate_id bigint, new_address text, duration interval,
  fingerprint bigint)
RETURNS leadership LANGUAGE plpgsql AS $$
DECLARE
  leader leadership;
BEGIN
  INSERT INTO leadership VALUES (0, '', NULL, now(), fingerprint)
    ON CONFLICT DO NOTHING;
  SELECT * INTO leader FROM leadership WHERE model_fingerprint = fingerprint
    FOR UPDATE;
  PERFORM record_availability();
  IF leader.candidate_id = new_candidate_id THEN
    UPDATE leadership SET renewed_at = now()
      WHERE candidate_id = new_candidate_id;
  ELSIF leader.candidate_id IS NULL OR leader.address = new_address
        OR is_lease_expired(leader.renewed_at, duration) THEN
    UPDATE leadership
      SET epoch = greatest((SELECT max(epoch) FROM leadership) + 1,
                           extract(epoch FROM now())::bigint),
          address = new_address, candidate_id = new_candidate_id,
          renewed_at = now()
      WHERE model_fingerprint = fingerprint
      RETURNING * INTO leader;
  END IF;
  RETURN leader;
END $$;
