CREATE OR REPLACE FUNCTION count_expert_calls(request requests, token_count integer)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN token_count > 0
       THEN request.prompt_calls + token_count * request.calls_per_token
       ELSE 0 END;

-- A position that costs nothing only delivers the prompt, and is no token.
CREATE OR REPLACE FUNCTION count_completion_tokens(request requests, token_count integer)
RETURNS integer LANGUAGE sql IMMUTABLE RETURN
  token_count * (request.calls_per_token > 0)::integer;

-- Sets the outcome of a request whose stream the caller has locked, and bills
-- the delivered tokens that are not billed yet. A completed request stays so.
CREATE OR REPLACE FUNCTION bill_request(
  stream streams, new_status text, code bytea, message bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  token_count integer;
  new_count integer;
BEGIN
  SELECT * INTO request FROM requests WHERE id = stream.id;
  IF request.status = 'completed' THEN
    new_status := 'completed';
  ELSIF new_status = 'failed' AND stream.is_cancel_requested THEN
    new_status := 'cancelled';
  END IF;
  token_count := greatest(length(stream.tokens || stream.recent_tokens) / 4,
                          request.reported_tokens, request.billed_tokens);
  UPDATE requests SET status = new_status, billed_tokens = token_count,
      error_code = CASE WHEN new_status = 'failed' THEN code END,
      error_message = CASE WHEN new_status = 'failed' THEN message END
    WHERE id = stream.id;
  IF request.billed_tokens = token_count THEN RETURN; END IF;
  new_count := (request.billed_tokens IS NULL)::integer;
  INSERT INTO usage_deltas VALUES (
    request.tenant_id, request.created_time, new_count,
    new_count * request.prompt_tokens, new_count * request.cached_tokens,
    count_completion_tokens(request, token_count - coalesce(request.billed_tokens, 0)),
    count_expert_calls(request, token_count)
      - count_expert_calls(request, request.billed_tokens));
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
