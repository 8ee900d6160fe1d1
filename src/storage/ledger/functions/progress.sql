CREATE OR REPLACE FUNCTION append_tokens(
  tokens bytea, start_position integer, suffix bytea)
RETURNS bytea LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN length(tokens) < 4 * start_position THEN tokens
       ELSE tokens || substr(suffix, length(tokens) - 4 * start_position + 1)
       END;

-- A request that has ended is billed at once, and a running one when it ends.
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

-- Records checkpoints, and settlements where `statuses` is not NULL. Each item
-- holds the tokens from its start position on. Returns a row for each
-- settlement that was not superseded.
--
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
  token_count integer;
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
               length(tokens) + length(recent_tokens)
                 < 4 * items.start_position AS has_gap,
               items.status IS NULL AND epoch = items.epoch
                 AND lease_id IS NOT NULL AND ended_at IS NULL
                 AND length(recent_tokens) < 192 AS is_plain_append
        FROM streams WHERE id = items.id FOR UPDATE) AS locked_row ON true
    ), appended AS (
      UPDATE streams SET recent_tokens = append_tokens(
          recent_tokens, start_position - length(tokens) / 4, suffix)
        FROM locked
        WHERE streams.ctid = row_id AND is_plain_append AND NOT has_gap
        RETURNING number)
    SELECT * FROM locked WHERE number NOT IN (SELECT number FROM appended)
    ORDER BY id COLLATE "C", epoch, number
  LOOP
    token_count := item.start_position + length(item.suffix) / 4;
    IF item.row_id IS NULL THEN
      PERFORM bill_after_resume_window(item.id, token_count, item.epoch,
                                       item.status);
      CONTINUE;
    END IF;
    -- Epoch 0 is a resume that delivered nothing itself, and so must not change
    -- the bill that a cancel has reported.
    IF item.epoch = 0 THEN
      CONTINUE WHEN (SELECT is_cancel_requested FROM streams WHERE id = item.id);
    END IF;
    IF item.has_gap THEN
      UPDATE requests SET reported_tokens = token_count
        WHERE id = item.id AND coalesce(reported_tokens, 0) < token_count;
    END IF;
    UPDATE streams SET recent_tokens = '',
        tokens = append_tokens(tokens || recent_tokens, item.start_position,
                               item.suffix),
        lease_id = CASE WHEN item.status IS NULL THEN lease_id END,
        ended_at = CASE WHEN item.status IS NOT NULL OR ended_at IS NOT NULL
                        THEN now() END
      WHERE id = item.id AND epoch = item.epoch AND lease_id IS NOT NULL
      RETURNING * INTO stream;
    IF NOT FOUND THEN
      PERFORM raise_position(item.id, item.start_position, item.suffix);
      DELETE FROM superseded_owners WHERE request_id = item.id
        AND epoch = item.epoch AND item.status IS NOT NULL;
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
