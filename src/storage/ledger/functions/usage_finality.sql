-- Records an ownership that ends without a settlement, until it has one.
CREATE OR REPLACE FUNCTION keep_superseded_owner()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO superseded_owners (request_id, epoch, lease_id, claim_id)
    VALUES (OLD.id, OLD.epoch, OLD.lease_id, OLD.claim_id);
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER keep_superseded_owner
  AFTER UPDATE OF epoch OR DELETE ON streams FOR EACH ROW
  WHEN (OLD.lease_id IS NOT NULL) EXECUTE FUNCTION keep_superseded_owner();

-- Returns true if nothing can raise the request's usage: no resume, and no
-- report of an owner or of its spool. A lease that was renewed after its replay
-- belongs to a live gateway, of whose spool a copy was replayed.
CREATE OR REPLACE FUNCTION is_usage_final(request text, status text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF status IN ('running', 'completed') THEN RETURN status = 'completed'; END IF;
  RETURN (status = 'cancelled' OR NOT EXISTS (SELECT FROM streams WHERE id = request))
    AND NOT EXISTS (
      SELECT FROM superseded_owners AS owners
      WHERE request_id = request AND NOT EXISTS (
        SELECT FROM replayed_leases LEFT JOIN leases ON id = lease_id
        WHERE lease_id = owners.lease_id AND NOT is_partial
          AND (renewed_at > replayed_at) IS NOT TRUE));
END $$;
