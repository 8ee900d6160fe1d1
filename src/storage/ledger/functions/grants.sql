-- The life of a grant: opened by a claim, renewed by its owner, and released by a
-- settlement, an undo or the replay of a spool.

-- Gives the owners of the streams `ids` an empty grant if their tenant has a cap,
-- which makes their checkpoints count. Returns the ids that had none.
CREATE OR REPLACE FUNCTION open_grants(ids text[])
RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
    INSERT INTO grants (request_id, epoch, tenant_id, lease_id, claim_id)
    SELECT ownership.* FROM unnest(ids) AS items (id), LATERAL (
      SELECT id, epoch, tenant_id, lease_id, claim_id
      FROM streams JOIN requests USING (id)
      WHERE id = items.id AND lease_id IS NOT NULL
        AND (SELECT monthly_expert_calls FROM tenants WHERE id = tenant_id) >= 0
      OFFSET 0) AS ownership
    ON CONFLICT DO NOTHING RETURNING request_id;
END $$;

-- A new cap counts what the running requests have delivered.
CREATE OR REPLACE FUNCTION open_grants_for_new_caps()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT id FROM new_rows WHERE monthly_expert_calls >= 0
             EXCEPT SELECT id FROM old_rows WHERE monthly_expert_calls >= 0) THEN
    PERFORM open_grants(ARRAY(
      SELECT id FROM streams WHERE ended_at IS NULL AND (
        SELECT true FROM grants
        WHERE request_id = id AND grants.epoch = streams.epoch) IS NULL));
  END IF;
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER open_grants AFTER UPDATE ON tenants
  REFERENCING OLD TABLE AS old_rows NEW TABLE AS new_rows
  EXECUTE FUNCTION open_grants_for_new_caps();

-- Returns kUnlimitedGrant if the ownership needs no grant. VOLATILE makes it see
-- the claims of the calling statement.
CREATE OR REPLACE FUNCTION get_granted_tokens(id text, owner_epoch integer)
RETURNS integer LANGUAGE plpgsql VOLATILE STRICT AS $$
BEGIN
  RETURN coalesce((SELECT token_count FROM grants
                   WHERE request_id = id AND epoch = owner_epoch), 2147483647);
END $$;

-- Grants the requests that accept_requests() has just inserted. Returns a row with
-- `owner_epoch` for each that has a grant. If a tenant's budget is exhausted, it
-- deletes them and returns refusals.
CREATE OR REPLACE FUNCTION grant_accepts(ids text[], tenant_ids bigint[],
                                         max_counts integer[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  capped_ids text[] := ARRAY(
    SELECT request_id FROM unnest(ids, tenant_ids) AS items (request_id, tenant_id)
    WHERE (SELECT monthly_expert_calls FROM tenants WHERE id = tenant_id) >= 0);
  items grant_request[];
  denied record;
  denied_ids text[];
  result request_result;
BEGIN
  IF cardinality(capped_ids) = 0 THEN RETURN; END IF;
  items := ARRAY(
    SELECT ROW(id, 1, number, 1, greatest(max_counts[number], 1))::grant_request
    FROM open_grants(capped_ids) AS id, array_position(ids, id) AS number);
  FOR denied IN SELECT * FROM issue_grants(items, true) LOOP
    CONTINUE WHEN EXISTS (SELECT FROM unnest(denied.tenant_items)
                          WHERE get_granted_tokens(request_id, 1) > 0);
    denied_ids := ARRAY(SELECT request_id FROM unnest(denied.tenant_items));
    DELETE FROM grants WHERE request_id = ANY (denied_ids);
    DELETE FROM streams WHERE id = ANY (denied_ids);
    DELETE FROM payloads WHERE id = ANY (denied_ids);
    DELETE FROM requests WHERE id = ANY (denied_ids);
    RETURN QUERY SELECT refusal.* FROM unnest(denied.tenant_items),
                                       build_refusal(delivery_number, denied.denial) AS refusal;
  END LOOP;
  result.owner_epoch := 1;
  FOR result.item_number, result.id IN
    SELECT array_position(ids, request_id), request_id FROM grants
    WHERE request_id = ANY (capped_ids) AND epoch = 1
  LOOP
    RETURN NEXT result;
  END LOOP;
END $$;

-- Executes the GrantRenewal items of owner.proto. Returns a row for each whose
-- ownership is current, and only lowers the grants of the others. A repeated or
-- late call changes nothing.
CREATE OR REPLACE FUNCTION renew_grants(
  call_number bigint, ids text[], epochs integer[], delivery_numbers bigint[],
  sent_counts integer[], required_counts integer[], max_counts integer[])
RETURNS TABLE (item_number bigint, is_cap_reached boolean, granted_tokens integer)
LANGUAGE plpgsql AS $$
DECLARE
  owned_numbers bigint[];
  uncapped_numbers bigint[];
  capped_numbers bigint[];
  items grant_request[];
  reached_ids text[];
BEGIN
  PERFORM require_replication();
  PERFORM FROM streams WHERE id = ANY (ids) ORDER BY id FOR UPDATE;
  SELECT coalesce(array_agg(number), '{}'), array_agg(number) FILTER (WHERE tenant_cap < 0),
         array_agg(number) FILTER (WHERE tenant_cap >= 0)
    INTO owned_numbers, uncapped_numbers, capped_numbers
    FROM unnest(ids, epochs) WITH ORDINALITY AS listed (id, epoch, number), LATERAL (
      SELECT (SELECT monthly_expert_calls FROM tenants WHERE id = tenant_id)
      FROM streams JOIN requests USING (id)
      WHERE id = listed.id AND epoch = listed.epoch AND lease_id IS NOT NULL
      OFFSET 0) AS owned (tenant_cap);
  IF cardinality(owned_numbers) < cardinality(ids) THEN
    UPDATE grants SET renewal_number = call_number, token_count = least(token_count, sent_count)
      FROM unnest(ids, epochs, sent_counts)
             WITH ORDINALITY AS listed (id, epoch, sent_count, number), LATERAL (
        SELECT ctid AS row_id FROM grants
        WHERE request_id = listed.id AND epoch = listed.epoch OFFSET 0) AS old_row
      WHERE ctid = row_id AND renewal_number < call_number AND number <> ALL (owned_numbers);
  END IF;
  IF uncapped_numbers IS NOT NULL THEN
    DELETE FROM grants WHERE ctid = ANY (ARRAY(
      SELECT (SELECT ctid FROM grants WHERE request_id = ids[number] AND epoch = epochs[number])
      FROM unnest(uncapped_numbers) AS number));
  END IF;
  PERFORM open_grants(ARRAY(SELECT ids[number] FROM unnest(capped_numbers) AS number));
  WITH lowered AS (
    UPDATE grants SET renewal_number = call_number, renewed_at = now(), cap = tenant_cap,
        -- The request's other owners have already reserved their positions.
        token_count = greatest(sent_counts[number], recorded_count, (
          SELECT max(least(token_count, max_counts[number])) FROM grants AS other
          WHERE request_id = grants.request_id AND epoch <> grants.epoch AND cap <= tenant_cap))
      FROM unnest(capped_numbers) AS number, LATERAL (
        SELECT (SELECT ctid FROM grants WHERE request_id = id AND epoch = streams.epoch),
               count_recorded_tokens(requests, streams),
               (SELECT monthly_expert_calls FROM tenants WHERE id = tenant_id)
        FROM streams JOIN requests USING (id) WHERE id = ids[number]
        OFFSET 0) AS old_row (row_id, recorded_count, tenant_cap)
      WHERE ctid = row_id AND renewal_number < call_number
      RETURNING number, request_id, epoch)
  SELECT array_agg(ROW(request_id, epoch, delivery_numbers[number], required_counts[number],
                       greatest(max_counts[number], required_counts[number]))::grant_request)
    INTO items FROM lowered;
  reached_ids := ARRAY(SELECT request_id
                       FROM issue_grants(items, false), unnest(tenant_items)
                       WHERE denial = 'cap_reached');
  RETURN QUERY
    SELECT number, ids[number] = ANY (reached_ids),
           get_granted_tokens(ids[number], epochs[number])
    FROM unnest(owned_numbers) AS number;
END $$;

-- Releases the grants of the leases whose spool was replayed, once they have missed
-- three renewals: the replayed file may be a copy of a running gateway's. An exited
-- gateway's last renewal can arrive after the replay, by less than `lease_duration`.
-- The rows stay, because a running request's recorded tokens count only through them.
CREATE OR REPLACE FUNCTION empty_replayed_grants(lease_duration interval)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lease_ids bigint[] := ARRAY(
    SELECT id FROM leases JOIN replayed_leases ON lease_id = id
    WHERE renewed_at < replayed_at + lease_duration
      AND is_lease_expired(renewed_at, '3 s'));
BEGIN
  IF cardinality(lease_ids) = 0 THEN RETURN; END IF;
  UPDATE grants SET token_count = 0 WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM grants WHERE lease_id = ANY (lease_ids) AND token_count > 0
    LIMIT 20000 FOR UPDATE SKIP LOCKED));
END $$;

-- Requires that the counts of the lease are final.
CREATE OR REPLACE FUNCTION empty_grants(owner_lease_id bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM streams WHERE id = ANY (ARRAY(
    SELECT request_id FROM grants WHERE lease_id = owner_lease_id))
    ORDER BY id FOR UPDATE;
  UPDATE grants SET token_count = 0 WHERE lease_id = owner_lease_id;
END $$;

-- Releases the grants of lost owners, once they are `duration` old and their
-- ownership is superseded or its resume window has passed. Their request's period must be
-- final, because only then can defer_excess_calls() keep the cap. Returns their number.
CREATE OR REPLACE FUNCTION expire_grants(duration interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  row_count integer;
BEGIN
  DELETE FROM grants WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM grants WHERE renewed_at < now() - duration AND (
      SELECT lease_id FROM streams
      WHERE id = request_id AND streams.epoch = grants.epoch) IS NULL
      AND (SELECT created_time >= (SELECT final_time FROM usage_detail) FROM requests
           WHERE id = request_id) IS NOT TRUE
    LIMIT row_limit FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS row_count = ROW_COUNT;
  RETURN row_count;
END $$;
