-- Records the counts and settlements of a spool, and returns a row for each item
-- whose request exists. An epoch can be issued again after a backup is restored,
-- so a settlement is the owner's only if the lease matches too.
CREATE OR REPLACE FUNCTION replay_deliveries(
  ids text[], lease_ids bigint[], epochs integer[], token_counts integer[],
  statuses text[], codes bytea[], token_hashes bigint[] DEFAULT NULL)
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  result request_result;
  late_requests requests[];
BEGIN
  PERFORM require_replication();
  -- No takeover may come between the checks of the lease and of the epoch.
  PERFORM FROM streams WHERE id = ANY (ids) ORDER BY id FOR UPDATE;
  late_requests := list_late_requests(ids, token_counts);
  FOR item IN
    SELECT * FROM unnest(ids, lease_ids, epochs, token_counts, statuses, codes)
      WITH ORDINALITY AS items (id, lease_id, epoch, token_count, status, code,
                                number)
    ORDER BY id COLLATE "C", epoch, number
  LOOP
    IF item.epoch = 0 THEN
      -- Spools before 0.8.0 have the position from which a client has tried to resume.
      -- That has delivered nothing, and must not change the bill that a cancel has reported.
      IF (read_request(item.id)).status <> 'cancelled' AND
         (SELECT is_cancel_requested FROM streams WHERE id = item.id) IS NOT TRUE THEN
        PERFORM record_delivery(item.id, item.token_count, '', false);
      END IF;
    ELSIF item.status = 'running' THEN
      PERFORM record_delivery(item.id, item.token_count, '', false);
    ELSIF EXISTS (SELECT FROM streams WHERE id = item.id AND epoch = item.epoch
                    AND lease_id <> item.lease_id) THEN
      PERFORM record_delivery(item.id, item.token_count, '',
                              item.status = 'completed');
    ELSE
      PERFORM record_settlement(
        item.id, item.epoch, item.token_count, '', item.status, item.code,
        'the gateway of this request exited after the error');
    END IF;
    UPDATE prompt_prefixes
      SET spooled_tokens = item.token_count, spooled_hash = token_hashes[item.number]
      WHERE id = item.id AND stem IS NOT NULL AND token_hashes[item.number] <> 0
        AND item.token_count > coalesce(spooled_tokens, 0);
    result := get_request(item.number, item.id, false, false);
    IF result.id IS NOT NULL THEN RETURN NEXT result; END IF;
  END LOOP;
  PERFORM defer_excess_calls(late_requests);
END $$;

-- Follows the replay of a spool file that no process has locked. Only then are its
-- counts final: a record that another gateway has adopted may have a live owner.
-- While the lease has a row, empty_replayed_grants() releases its grants.
CREATE OR REPLACE FUNCTION record_replayed_lease(
  writer_lease_id bigint, has_unknown_deliveries boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM leases WHERE id = writer_lease_id) THEN
    PERFORM empty_grants(writer_lease_id);
  END IF;
  INSERT INTO replayed_leases VALUES (writer_lease_id, now(), has_unknown_deliveries)
    ON CONFLICT (lease_id) DO UPDATE
      SET replayed_at = now(), is_partial = has_unknown_deliveries;
END $$;
