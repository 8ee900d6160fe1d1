-- Epochs follow the clock so that they still grow after a backup is restored. A
-- NULL `fingerprint` selects the original row.
CREATE OR REPLACE FUNCTION claim_leadership(
  new_candidate_id bigint, new_address text, duration interval,
  fingerprint bigint)
RETURNS leadership LANGUAGE plpgsql AS $$
DECLARE
  leader leadership;
BEGIN
  -- This lock serializes all claims.
  SELECT * INTO leader FROM leadership WHERE is_original FOR UPDATE;
  fingerprint := coalesce(fingerprint, leader.model_fingerprint);
  IF leader.model_fingerprint IS NULL THEN
    UPDATE leadership SET model_fingerprint = fingerprint WHERE is_original;
  ELSIF leader.model_fingerprint <> fingerprint THEN
    INSERT INTO leadership VALUES (0, '', NULL, now(), fingerprint)
      ON CONFLICT DO NOTHING;
    SELECT * INTO leader FROM leadership WHERE model_fingerprint = fingerprint
      FOR UPDATE;
  END IF;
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
      WHERE model_fingerprint IS NOT DISTINCT FROM fingerprint
      RETURNING * INTO leader;
  END IF;
  RETURN leader;
END $$;
