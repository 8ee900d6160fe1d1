-- Each row also counts as 1 KiB, for its stream and its index entries.
CREATE OR REPLACE FUNCTION record_payload_change()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'INSERT' THEN
    INSERT INTO payload_changes
      VALUES (NEW.tenant_id, length(NEW.payload) + 1024, NULL);
  ELSE
    INSERT INTO payload_changes
      VALUES (OLD.tenant_id, -length(OLD.payload) - 1024, OLD.shared_id);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER count_insert AFTER INSERT ON payloads FOR EACH ROW
  WHEN (NEW.tenant_id IS NOT NULL) EXECUTE FUNCTION record_payload_change();
CREATE OR REPLACE TRIGGER count_delete AFTER DELETE ON payloads FOR EACH ROW
  WHEN (OLD.tenant_id IS NOT NULL) EXECUTE FUNCTION record_payload_change();
CREATE OR REPLACE TRIGGER count_change AFTER INSERT OR DELETE ON shared_payloads
  FOR EACH ROW EXECUTE FUNCTION record_payload_change();

-- Updates payload_totals, and deletes the shared payloads that have lost their
-- last request.
CREATE OR REPLACE FUNCTION roll_up_payload_changes()
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH changes AS (DELETE FROM payload_changes RETURNING *),
       totals AS (
         INSERT INTO payload_totals AS total
           SELECT tenant_id, sum(byte_count) FROM changes GROUP BY tenant_id
         ON CONFLICT (tenant_id) DO UPDATE
           SET byte_count = total.byte_count + excluded.byte_count)
  DELETE FROM shared_payloads AS shared
    WHERE shared_id = ANY (ARRAY(SELECT DISTINCT shared_id FROM changes))
      AND (SELECT true FROM payloads WHERE id = ANY (shared.request_ids)
             AND payloads.shared_id = shared.shared_id LIMIT 1) IS NULL;
END $$;

-- Returns an error code if the tenant's payloads had at least `max_byte_count`
-- bytes at the last roll-up.
CREATE OR REPLACE FUNCTION find_payload_limit_error(
  tenant bigint, max_byte_count bigint)
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT 'payload_limit' FROM payload_totals
          WHERE tenant_id = tenant AND byte_count >= max_byte_count);
END $$;

CREATE OR REPLACE FUNCTION read_payload(request_id text)
RETURNS bytea LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT CASE WHEN shared_id IS NULL THEN payload ELSE payload || (
             SELECT shared.payload FROM shared_payloads AS shared
             WHERE shared.shared_id = payloads.shared_id) END
    FROM payloads WHERE id = request_id);
END $$;
