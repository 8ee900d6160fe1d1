-- Records the counts and settlements of a spool, and returns a row for each item
-- whose request exists. An epoch can be issued again after a backup is restored,
-- so a settlement keeps its epoch only if the lease matches too. No stream has
-- epoch -1, which therefore only raises the count.
CREATE OR REPLACE FUNCTION replay_deliveries(
  ids text[], lease_ids bigint[], epochs integer[], token_counts integer[],
  statuses text[], codes bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  dimensions integer[] := ARRAY[cardinality(ids)];
  message bytea := 'the gateway of this request exited after the error';
BEGIN
  -- No takeover may come between the checks of the lease and of the epoch.
  PERFORM FROM streams WHERE id = ANY (ids) ORDER BY id FOR UPDATE;
  epochs := ARRAY(
    SELECT CASE WHEN epoch = 0 OR status <> 'running' AND lease_id =
                  (SELECT lease_id FROM streams WHERE streams.id = items.id)
                THEN epoch ELSE -1 END
    FROM unnest(ids, lease_ids, epochs, statuses)
      WITH ORDINALITY AS items (id, lease_id, epoch, status, number)
    ORDER BY number);
  PERFORM record_progress(
    ids, epochs, token_counts, array_fill(''::bytea, dimensions),
    array_replace(statuses, 'running', NULL), codes,
    array_fill(message, dimensions));
  RETURN QUERY
    SELECT result.* FROM unnest(ids) WITH ORDINALITY AS items (id, number),
                         get_request(number, items.id, false, false) AS result
    WHERE result.id IS NOT NULL;
END $$;
