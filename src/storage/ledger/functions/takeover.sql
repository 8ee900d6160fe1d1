CREATE OR REPLACE FUNCTION take_over_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  key_ids text[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
  result request_result;
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT *, find_access_error(tenant_id, key_id) AS access_error
    FROM unnest(ids, claim_ids, tenant_ids, key_ids)
      WITH ORDINALITY AS items (id, claim_id, tenant_id, key_id, number)
    ORDER BY id COLLATE "C", number
  LOOP
    CONTINUE WHEN item.tenant_id IS DISTINCT FROM
      (read_request(item.id)).tenant_id;
    SELECT * INTO stream FROM streams WHERE id = item.id FOR UPDATE;
    result := get_request(item.number, item.id, true, false);
    CONTINUE WHEN result.id IS NULL;  -- Undone before the lock was granted.
    IF stream.claim_id = item.claim_id AND stream.lease_id IS NOT NULL THEN
      result.owner_epoch := stream.epoch;
    ELSIF item.access_error IS NOT NULL THEN
      result := build_refusal(item.number, item.access_error);
    ELSIF result.status IN ('running', 'failed')
          AND NOT stream.is_cancel_requested THEN
      PERFORM notify_owner(stream, true);
      UPDATE streams SET epoch = epoch + 1, lease_id = owner_lease_id,
        claim_id = item.claim_id, ended_at = NULL WHERE id = item.id;
      UPDATE requests SET status = 'running', error_code = NULL,
        error_message = NULL WHERE id = item.id;
      PERFORM open_grants(ARRAY[item.id]);
      result := get_request(item.number, item.id, true, false);
      result.owner_epoch := stream.epoch + 1;
    END IF;
    RETURN NEXT result;
  END LOOP;
END $$;
