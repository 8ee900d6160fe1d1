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

-- Adds the oldest `row_limit` changes, or with NULL all, to payload_totals, and returns
-- their number. Deletes the shared payloads that have lost their last request.
CREATE OR REPLACE FUNCTION roll_up_payload_changes(row_limit integer DEFAULT NULL)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  horizon bigint := get_scan_horizon('payload_changes');
  oldest_writer_id bigint := get_oldest_writer_id();
  last_id bigint;
  row_count integer;
BEGIN
  WITH changes AS (
    DELETE FROM payload_changes WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM payload_changes WHERE transaction_id + 0 >= horizon
      ORDER BY transaction_id + 0 LIMIT row_limit))
    RETURNING *
  ), totals AS (
    INSERT INTO payload_totals AS total
      SELECT tenant_id, sum(byte_count) FROM changes GROUP BY tenant_id
    ON CONFLICT (tenant_id) DO UPDATE SET byte_count = total.byte_count + excluded.byte_count
  ), summed AS (
    UPDATE payload_sum SET byte_count = byte_count + change
      FROM (SELECT sum(byte_count) FROM changes) AS sums (change) WHERE change <> 0
  ), unshared AS (
    DELETE FROM shared_payloads AS shared
      WHERE shared_id = ANY (ARRAY(SELECT DISTINCT shared_id FROM changes))
        AND (SELECT true FROM payloads WHERE id = ANY (shared.request_ids)
               AND payloads.shared_id = shared.shared_id LIMIT 1) IS NULL)
  SELECT count(*), max(transaction_id) INTO row_count, last_id FROM changes;
  IF row_count > 0 THEN
    PERFORM set_scan_horizon('payload_changes', 0, least(
      oldest_writer_id, CASE WHEN row_count = row_limit THEN last_id END));
  END IF;
  RETURN row_count;
END $$;

-- Returns the bytes that the tenant may still store. It counts the payloads since the last
-- roll-up only within 1 GiB of the limit, which is more than a ledger accepts in that time.
CREATE OR REPLACE FUNCTION count_free_payload_bytes(tenant bigint, max_byte_count bigint)
RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
  free_bytes bigint := max_byte_count - coalesce(
    (SELECT byte_count FROM payload_totals WHERE tenant_id = tenant), 0);
BEGIN
  IF free_bytes BETWEEN 1 AND 1 << 30 THEN
    RETURN free_bytes - (SELECT coalesce(sum(byte_count), 0) FROM (
      SELECT byte_count FROM payload_changes WHERE tenant_id = tenant AND byte_count > 0
        AND transaction_id >= (SELECT get_scan_horizon('payload_changes'))
      LIMIT 5000) AS pending);
  END IF;
  RETURN free_bytes;
END $$;

-- Returns the leading `ids` whose payloads have at most 64 MiB, and at least one.
CREATE OR REPLACE FUNCTION limit_payload_size(ids text[])
RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ids[:coalesce((
    SELECT greatest(number - 1, 1) FROM (
      SELECT number, sum(byte_count) OVER (ORDER BY number) AS total_bytes
      FROM unnest(ids) WITH ORDINALITY AS items (request_id, number), LATERAL (
        SELECT length(payload) + CASE WHEN shared_id IS NULL THEN 0 ELSE (
                 SELECT length(shared.payload) / cardinality(request_ids)
                 FROM shared_payloads AS shared WHERE shared.shared_id = payloads.shared_id) END
        FROM payloads WHERE id = request_id OFFSET 0) AS sizes (byte_count)) AS totals
    WHERE total_bytes > 64 << 20 ORDER BY number LIMIT 1), cardinality(ids))];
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
