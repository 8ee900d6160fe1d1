-- The delivered tokens are `tokens || recent_tokens`. The WAL record of an
-- update omits the unchanged start of the row, but that ends at the length of
-- the column that grew. So most checkpoints append to the short last column.
ALTER TABLE streams ADD recent_tokens bytea NOT NULL DEFAULT '';

CREATE OR REPLACE FUNCTION get_request(
  item_number bigint, request_id text, with_tokens boolean,
  with_payload boolean)
RETURNS request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  result request_result;
BEGIN
  SELECT item_number, NULL, id, tenant_id, created_time, body_hash, seed,
         model_fingerprint, prompt_tokens, cached_tokens, status, error_code,
         error_message, billed_tokens,
         count_expert_calls(requests, billed_tokens),
         streams.id IS NOT NULL, is_cancel_requested AND status = 'running',
         CASE WHEN with_tokens THEN tokens || recent_tokens END,
         CASE WHEN with_payload
              THEN (SELECT payload FROM payloads WHERE id = request_id) END
    INTO result
    FROM requests LEFT JOIN streams USING (id) WHERE id = request_id;
  RETURN result;
END $$;

CREATE OR REPLACE FUNCTION bill_request(
  stream streams, new_status text, code bytea, message bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  token_count integer := length(stream.tokens || stream.recent_tokens) / 4;
  new_count integer;
BEGIN
  IF new_status = 'failed' AND stream.is_cancel_requested THEN
    new_status := 'cancelled';
  END IF;
  SELECT * INTO request FROM requests WHERE id = stream.id;
  UPDATE requests SET status = new_status, billed_tokens = token_count,
      error_code = CASE WHEN new_status = 'failed' THEN code END,
      error_message = CASE WHEN new_status = 'failed' THEN message END
    WHERE id = stream.id;
  IF request.billed_tokens = token_count THEN RETURN; END IF;
  new_count := (request.billed_tokens IS NULL)::integer;
  INSERT INTO usage_deltas VALUES (
    request.tenant_id, request.created_time, new_count,
    new_count * request.prompt_tokens, new_count * request.cached_tokens,
    token_count - coalesce(request.billed_tokens, 0),
    count_expert_calls(request, token_count)
      - count_expert_calls(request, request.billed_tokens));
END $$;

CREATE OR REPLACE FUNCTION raise_position(
  request_id text, start_position integer, suffix bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stream streams;
BEGIN
  UPDATE streams SET recent_tokens = '',
      tokens = append_tokens(tokens || recent_tokens, start_position, suffix)
    WHERE id = request_id
      AND length(tokens || recent_tokens) < 4 * start_position + length(suffix)
    RETURNING * INTO stream;
  IF stream.ended_at IS NOT NULL THEN
    PERFORM bill_request(stream, status, error_code, error_message)
      FROM requests WHERE id = request_id;
  END IF;
END $$;

-- One statement locks all rows in the order of ids and writes the plain
-- checkpoints, because starting a statement costs more than updating a row. It
-- does not see a row that changed while it waited, and leaves it to the loop.
CREATE OR REPLACE FUNCTION record_progress(
  ids text[], epochs integer[], start_positions integer[], suffixes bytea[],
  statuses text[], codes bytea[], messages bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
BEGIN
  PERFORM require_replication();
  FOR item IN
    WITH locked AS MATERIALIZED (
      SELECT * FROM (
        SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses,
                             codes, messages)
          WITH ORDINALITY AS items (id, epoch, start_position, suffix, status,
                                    code, message, number)
        ORDER BY id COLLATE "C", epoch, number) AS items
      LEFT JOIN LATERAL (
        SELECT ctid AS row_id,
               items.status IS NULL AND epoch = items.epoch
                 AND lease_id IS NOT NULL AND ended_at IS NULL
                 AND length(recent_tokens) < 192 AS is_plain_append
        FROM streams WHERE id = items.id FOR UPDATE) AS locked_row ON true
    ), appended AS (
      UPDATE streams SET recent_tokens = append_tokens(
          recent_tokens, start_position - length(tokens) / 4, suffix)
        FROM locked WHERE streams.ctid = row_id AND is_plain_append
        RETURNING number)
    SELECT * FROM locked WHERE number NOT IN (SELECT number FROM appended)
    ORDER BY id COLLATE "C", epoch, number
  LOOP
    UPDATE streams SET recent_tokens = '',
        tokens = append_tokens(tokens || recent_tokens, item.start_position,
                               item.suffix),
        lease_id = CASE WHEN item.status IS NULL THEN lease_id END,
        ended_at = CASE WHEN item.status IS NOT NULL OR ended_at IS NOT NULL
                        THEN now() END
      WHERE id = item.id AND epoch = item.epoch AND lease_id IS NOT NULL
      RETURNING * INTO stream;
    IF NOT FOUND THEN
      -- Epoch 0 is a resume that delivered nothing itself, and so must not
      -- change the bill that a cancel has reported.
      CONTINUE WHEN item.epoch = 0 AND EXISTS (
        SELECT FROM streams WHERE id = item.id AND is_cancel_requested);
      PERFORM raise_position(item.id, item.start_position, item.suffix);
      CONTINUE WHEN NOT EXISTS (SELECT FROM streams
                                WHERE id = item.id AND epoch = item.epoch);
    ELSIF item.status IS NOT NULL THEN
      PERFORM bill_request(stream, item.status, item.code, item.message);
    ELSIF stream.ended_at IS NOT NULL THEN
      -- After its lease has expired, a request stays failed until it settles.
      PERFORM end_without_owner(stream);
    END IF;
    IF item.status IS NOT NULL THEN
      RETURN NEXT get_request(item.number, item.id, false, false);
    END IF;
  END LOOP;
END $$;
