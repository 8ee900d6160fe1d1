CREATE OR REPLACE FUNCTION count_expert_calls(request requests, token_count integer)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN token_count > 0
       THEN request.prompt_calls + token_count * request.calls_per_token
       ELSE 0 END;

-- A position that costs nothing only delivers the prompt, and is no token.
CREATE OR REPLACE FUNCTION count_completion_tokens(request requests, token_count integer)
RETURNS integer LANGUAGE sql IMMUTABLE RETURN
  token_count * (request.calls_per_token > 0)::integer;

-- Sets the outcomes of distinct requests, bills the delivered tokens that are not
-- billed yet, and returns the new rows. A completed request stays so. The caller has
-- locked their streams, or the rows of those that have none.
CREATE OR REPLACE FUNCTION bill_requests(outcomes request_outcome[])
RETURNS SETOF requests LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
    WITH billed AS (
      UPDATE requests SET status = new_status,
          billed_tokens = greatest(token_count, reported_tokens, billed_tokens),
          error_code = CASE WHEN new_status = 'failed' THEN code END,
          error_message = CASE WHEN new_status = 'failed' THEN message END
        FROM unnest(outcomes) AS outcome, LATERAL (
          SELECT ctid AS row_id, billed_tokens AS old_count,
                 CASE WHEN status = 'completed' THEN status ELSE outcome.status END
                   AS new_status
          FROM requests WHERE id = outcome.request_id OFFSET 0) AS old_row
        WHERE ctid = row_id
        RETURNING requests.*, requests AS request, old_count,
                  (old_count IS NULL)::integer AS new_count
    ), posted AS (
      INSERT INTO usage_deltas
        SELECT tenant_id, created_time, new_count, new_count * prompt_tokens,
               new_count * cached_tokens,
               count_completion_tokens(request, billed_tokens - coalesce(old_count, 0)),
               count_expert_calls(request, billed_tokens)
                 - count_expert_calls(request, old_count)
        FROM billed WHERE billed_tokens IS DISTINCT FROM old_count)
    SELECT (request).* FROM billed;
END $$;

-- As bill_requests(), for the request of one locked stream.
CREATE OR REPLACE FUNCTION bill_request(
  stream streams, new_status text, code bytea, message bytea)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF new_status = 'failed' AND stream.is_cancel_requested THEN
    new_status := 'cancelled';
  END IF;
  PERFORM bill_requests(ARRAY[
    ROW(stream.id, length(stream.tokens || stream.recent_tokens) / 4, new_status, code,
        message)::request_outcome]);
END $$;

-- Bills a report for a request whose stream was deleted, and which therefore
-- has no owner. `is_complete` turns a failed request into a completed one.
CREATE OR REPLACE FUNCTION bill_after_resume_window(
  request_id text, token_count integer, is_complete boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  stream streams;
BEGIN
  PERFORM lock_request(request_id);
  UPDATE requests SET reported_tokens = greatest(reported_tokens, token_count)
    WHERE id = request_id RETURNING * INTO request;
  IF NOT FOUND THEN RETURN; END IF;
  IF request.status = 'failed' AND is_complete THEN
    request.status := 'completed';
  END IF;
  stream.id := request_id;
  PERFORM bill_request(stream, request.status, request.error_code,
                       request.error_message);
END $$;

-- Ends a locked stream whose owner is absent. Unless it is cancelled, the epoch
-- stays, so an owner that was only cut off can still settle.
CREATE OR REPLACE FUNCTION end_without_owner(stream streams) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE streams SET ended_at = now() WHERE id = stream.id;
  IF stream.is_cancel_requested THEN
    PERFORM notify_owner(stream, true);
    UPDATE streams SET epoch = epoch + 1, lease_id = NULL WHERE id = stream.id;
  END IF;
  PERFORM bill_request(stream, 'failed', 'gateway_lost',
                       'the gateway of this request stopped responding');
END $$;
