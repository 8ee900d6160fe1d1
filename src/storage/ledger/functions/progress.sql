CREATE OR REPLACE FUNCTION append_tokens(
  tokens bytea, start_position integer, suffix bytea)
RETURNS bytea LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN length(tokens) < 4 * start_position THEN tokens
       ELSE tokens || substr(suffix, length(tokens) - 4 * start_position + 1)
       END;

-- Records a delivered count that exceeds the tokens of the locked `stream`.
CREATE OR REPLACE FUNCTION record_token_count(stream streams, token_count integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF length(stream.tokens) >= 4 * token_count THEN RETURN; END IF;
  UPDATE requests SET reported_tokens = token_count
    WHERE id = stream.id AND coalesce(reported_tokens, 0) < token_count;
END $$;

-- Records a delivery by anyone but the request's owner. A request that has ended
-- is billed at once, and a running one when it ends. If `is_complete`, a client
-- has the last token, which completes the request unless it is cancelled.
CREATE OR REPLACE FUNCTION record_delivery(
  request_id text, start_position integer, suffix bytea, is_complete boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stream streams;
BEGIN
  UPDATE streams SET recent_tokens = '',
      tokens = append_tokens(tokens || recent_tokens, start_position, suffix)
    WHERE id = request_id RETURNING * INTO stream;
  IF NOT FOUND THEN
    PERFORM bill_after_resume_window(
      request_id, start_position + length(suffix) / 4, is_complete);
    RETURN;
  END IF;
  PERFORM record_token_count(stream, start_position + length(suffix) / 4);
  IF is_complete AND NOT stream.is_cancel_requested
     AND (read_request(request_id)).status <> 'cancelled' THEN
    PERFORM bill_request(stream, 'completed', NULL, NULL);
  ELSIF stream.ended_at IS NOT NULL THEN
    PERFORM bill_request(stream, status, error_code, error_message)
      FROM requests WHERE id = request_id;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION record_checkpoint(
  request_id text, owner_epoch integer, start_position integer, suffix bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stream streams;
BEGIN
  UPDATE streams SET recent_tokens = '',
      tokens = append_tokens(tokens || recent_tokens, start_position, suffix)
    WHERE id = request_id AND epoch = owner_epoch AND lease_id IS NOT NULL
    RETURNING * INTO stream;
  IF NOT FOUND THEN
    PERFORM record_delivery(request_id, start_position, suffix, false);
    RETURN;
  END IF;
  PERFORM record_token_count(stream, start_position + length(suffix) / 4);
  -- After its lease has expired, a request stays failed until it settles.
  IF stream.ended_at IS NOT NULL THEN PERFORM end_without_owner(stream); END IF;
END $$;

-- Returns false if the ownership was superseded, or its stream is deleted.
CREATE OR REPLACE FUNCTION record_settlement(
  request_id text, owner_epoch integer, start_position integer, suffix bytea,
  new_status text, code bytea, message bytea)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  stream streams;
BEGIN
  DELETE FROM grants
    WHERE grants.request_id = record_settlement.request_id AND epoch = owner_epoch;
  UPDATE streams SET recent_tokens = '', lease_id = NULL, ended_at = now(),
      tokens = append_tokens(tokens || recent_tokens, start_position, suffix)
    WHERE id = request_id AND epoch = owner_epoch AND lease_id IS NOT NULL
    RETURNING * INTO stream;
  IF FOUND THEN
    PERFORM record_token_count(stream, start_position + length(suffix) / 4);
    PERFORM bill_request(stream, new_status, code, message);
    RETURN true;
  END IF;
  PERFORM record_delivery(request_id, start_position, suffix,
                          new_status = 'completed');
  DELETE FROM superseded_owners AS owners
    WHERE owners.request_id = record_settlement.request_id AND epoch = owner_epoch;
  -- True for the repeat of a committed settlement.
  RETURN EXISTS (SELECT FROM streams WHERE id = request_id AND epoch = owner_epoch);
END $$;

-- Decodes and executes the RequestProgress items of owner.proto. Each holds the
-- tokens from its start position on. Returns a row for each settlement that was
-- not superseded, and one with the number after the last item if the lease
-- `owner_lease_id` has a notice.
--
-- Starting a statement costs more than updating a row, so the plain items, which
-- continue a running stream of their owner, share their statements. The first one
-- locks all rows in the order of ids, by updating even those that it leaves to
-- the loop. Those include a row that changed while it waited.
CREATE OR REPLACE FUNCTION record_progress(
  ids text[], epochs integer[], start_positions integer[], suffixes bytea[],
  statuses text[], codes bytea[], messages bytea[], owner_lease_id bigint DEFAULT NULL)
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  plain_numbers bigint[];
  settled_numbers bigint[];
  settled_ids text[];
  outcomes request_outcome[];
  has_notice boolean;
  late_requests requests[];
  item record;
BEGIN
  PERFORM require_replication();
  WITH written AS (
    UPDATE streams SET
        tokens = CASE WHEN should_merge THEN tokens || recent_tokens || new_tokens
                      ELSE tokens END,
        recent_tokens = CASE WHEN should_merge THEN ''
                             ELSE recent_tokens || new_tokens END,
        lease_id = CASE WHEN is_settled THEN NULL ELSE lease_id END,
        ended_at = CASE WHEN is_settled THEN now() ELSE ended_at END
      FROM (
        SELECT number, status, row_id, row_xmin, is_plain,
               is_plain AND status IS NOT NULL AS is_settled,
               is_plain AND (status IS NOT NULL OR recent_size >= 192) AS should_merge,
               CASE WHEN is_plain THEN substr(suffix, overlap_size + 1)
                    ELSE '' END AS new_tokens
        FROM (SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses)
                WITH ORDINALITY AS items (id, epoch, start_position, suffix, status, number)
              ORDER BY id COLLATE "C", epoch, number) AS items,
        LATERAL (
          SELECT ctid AS row_id, xmin AS row_xmin, length(recent_tokens) AS recent_size,
                 length(tokens) + length(recent_tokens) - 4 * start_position AS overlap_size,
                 length(tokens) + length(recent_tokens) >= 4 * start_position
                   AND epoch = items.epoch AND lease_id IS NOT NULL AND ended_at IS NULL
                   AND NOT is_cancel_requested AS is_plain
          FROM streams WHERE id = items.id OFFSET 0) AS stream
        OFFSET 0) AS changes
      WHERE ctid = row_id AND xmin = row_xmin
      RETURNING number, id, status, is_plain, is_settled,
                (length(tokens) + length(recent_tokens)) / 4 AS token_count)
  SELECT coalesce(array_agg(number), '{}'),
         array_agg(number) FILTER (WHERE is_settled),
         array_agg(id) FILTER (WHERE is_settled),
         array_agg(ROW(id, token_count, status, codes[number], messages[number])
                     ::request_outcome) FILTER (WHERE is_settled),
         EXISTS (SELECT FROM notices WHERE notices.lease_id = owner_lease_id)
    INTO plain_numbers, settled_numbers, settled_ids, outcomes, has_notice
    FROM written WHERE is_plain;
  IF has_notice THEN RETURN NEXT build_refusal(cardinality(ids) + 1, 'notice'); END IF;
  IF settled_ids IS NOT NULL THEN
    DELETE FROM grants WHERE request_id = ANY (settled_ids)
      AND epoch = epochs[settled_numbers[array_position(settled_ids, request_id)]];
    RETURN QUERY SELECT result.* FROM bill_requests(outcomes) AS request,
      build_request_result(settled_numbers[array_position(settled_ids, request.id)],
                           request, true, false, NULL, NULL) AS result;
  END IF;
  IF cardinality(plain_numbers) = cardinality(ids) THEN RETURN; END IF;
  SELECT list_late_requests(array_agg(id), array_agg(start_position + length(suffix) / 4))
    INTO late_requests
    FROM unnest(ids, start_positions, suffixes)
      WITH ORDINALITY AS items (id, start_position, suffix, number)
    WHERE number NOT IN (SELECT unnest(plain_numbers));
  FOR item IN
    SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses, codes, messages)
      WITH ORDINALITY AS items (id, epoch, start_position, suffix, status, code, message,
                                number)
    WHERE number NOT IN (SELECT unnest(plain_numbers))
    ORDER BY id COLLATE "C", epoch, number
  LOOP
    IF item.status IS NULL THEN
      PERFORM record_checkpoint(item.id, item.epoch, item.start_position,
                                item.suffix);
    ELSIF record_settlement(item.id, item.epoch, item.start_position, item.suffix,
                            item.status, item.code, item.message) THEN
      RETURN NEXT get_request(item.number, item.id, false, false);
    END IF;
  END LOOP;
  PERFORM defer_excess_calls(late_requests);
END $$;
