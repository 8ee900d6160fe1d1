-- A gateway that is not the owner may raise the delivered position, and change
-- nothing else. Tokens are deterministic, so all writers agree on them.

CREATE FUNCTION append_tokens(tokens bytea, start_position integer,
                              suffix bytea)
RETURNS bytea LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN length(tokens) < 4 * start_position THEN tokens
       ELSE tokens || substr(suffix, length(tokens) - 4 * start_position + 1)
       END;

-- A request that has ended is billed at once, and a running one when it ends.
CREATE FUNCTION raise_position(request_id text, start_position integer,
                               suffix bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stream streams;
BEGIN
  UPDATE streams SET tokens = append_tokens(tokens, start_position, suffix)
    WHERE id = request_id
      AND length(tokens) < 4 * start_position + length(suffix)
    RETURNING * INTO stream;
  IF stream.ended_at IS NOT NULL THEN
    PERFORM bill_request(stream, status, error_code, error_message)
      FROM requests WHERE id = request_id;
  END IF;
END $$;

-- Records checkpoints, and settlements where `statuses` is not NULL. Each item
-- holds the tokens from its start position on. Returns a row for each
-- settlement that was not superseded.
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
    SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses,
                         codes, messages)
      WITH ORDINALITY AS items (id, epoch, start_position, suffix, status, code,
                                message, number)
    ORDER BY id COLLATE "C", epoch
  LOOP
    UPDATE streams SET
        tokens = append_tokens(tokens, item.start_position, item.suffix),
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
