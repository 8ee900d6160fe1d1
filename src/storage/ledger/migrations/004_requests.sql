-- Requests. A writer locks the row in `streams` before the one in `requests`,
-- and a batch locks in the order of ids, so batches cannot deadlock.

-- Kept for the retention period.
CREATE TABLE requests (
  id text COLLATE "C" PRIMARY KEY,
  tenant_id bigint NOT NULL,
  created_time bigint NOT NULL,  -- Unix seconds.
  seed bigint NOT NULL,
  model_fingerprint bigint NOT NULL,
  prompt_tokens integer NOT NULL,
  cached_tokens integer NOT NULL,
  -- D >= 1 delivered tokens cost prompt_calls + D * calls_per_token.
  prompt_calls bigint NOT NULL,
  calls_per_token integer NOT NULL,
  billed_tokens integer,  -- NULL until the request is counted in the usage.
  status text NOT NULL DEFAULT 'running'
    CHECK (status IN ('running', 'completed', 'cancelled', 'failed')),
  error_code bytea,
  error_message bytea,
  idempotency_hash bytea,
  body_hash bytea NOT NULL
) WITH (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.02);
CREATE INDEX ON requests (tenant_id, created_time, id);
CREATE INDEX ON requests (created_time);
CREATE UNIQUE INDEX ON requests (tenant_id, idempotency_hash)
  WHERE idempotency_hash IS NOT NULL;

-- Kept for the resume window. A checkpoint changes no indexed column, and the
-- low fill factor leaves room for `tokens` to grow in its page.
CREATE TABLE streams (
  id text COLLATE "C" PRIMARY KEY,
  lease_id bigint,  -- NULL once the owner has settled or was cancelled.
  claim_id bigint NOT NULL,  -- Names the accept or takeover that set `epoch`.
  ended_at timestamptz,      -- NULL while running.
  epoch integer NOT NULL DEFAULT 1,
  is_cancel_requested boolean NOT NULL DEFAULT false,
  tokens bytea NOT NULL DEFAULT ''  -- Delivered ids, as little-endian int32.
) WITH (fillfactor = 10, toast_tuple_target = 8160,
        autovacuum_vacuum_scale_factor = 0.05);
CREATE INDEX ON streams (lease_id) WHERE ended_at IS NULL;
CREATE INDEX ON streams (ended_at) WHERE ended_at IS NOT NULL;

-- Written once, and deleted together with the stream.
CREATE TABLE payloads (id text COLLATE "C" PRIMARY KEY, payload bytea NOT NULL)
  WITH (toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.05);
ALTER TABLE payloads ALTER payload SET STORAGE EXTERNAL;

-- Messages to owners, which poll for them and delete them once handled.
CREATE TABLE notices (
  lease_id bigint NOT NULL,
  id bigint GENERATED ALWAYS AS IDENTITY,
  request_id text NOT NULL,
  epoch integer NOT NULL,
  is_superseded boolean NOT NULL,  -- Otherwise a cancel is requested.
  PRIMARY KEY (lease_id, id)
);

-- One row of a batch function's result. Items without a row were not found.
CREATE TYPE request_result AS (
  item_number bigint,   -- One-based position in the argument arrays.
  owner_epoch integer,  -- Not NULL if the caller owns the request.
  id text, tenant_id bigint, created_time bigint, body_hash bytea, seed bigint,
  model_fingerprint bigint, prompt_tokens integer, cached_tokens integer,
  status text, error_code bytea, error_message bytea, billed_tokens integer,
  expert_calls bigint, has_content boolean, is_cancel_requested boolean,
  tokens bytea, payload bytea
);

CREATE FUNCTION count_expert_calls(request requests, token_count integer)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN token_count > 0
       THEN request.prompt_calls + token_count * request.calls_per_token
       ELSE 0 END;

CREATE FUNCTION get_request(item_number bigint, request_id text,
                            with_tokens boolean, with_payload boolean)
RETURNS request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  result request_result;
BEGIN
  SELECT item_number, NULL, id, tenant_id, created_time, body_hash, seed,
         model_fingerprint, prompt_tokens, cached_tokens, status, error_code,
         error_message, billed_tokens,
         count_expert_calls(requests, billed_tokens),
         streams.id IS NOT NULL, is_cancel_requested AND status = 'running',
         CASE WHEN with_tokens THEN tokens END,
         CASE WHEN with_payload
              THEN (SELECT payload FROM payloads WHERE id = request_id) END
    INTO result
    FROM requests LEFT JOIN streams USING (id) WHERE id = request_id;
  RETURN result;
END $$;

CREATE FUNCTION find_requests(tenant_ids bigint[], ids text[],
                              idempotency_hashes bytea[],
                              with_payloads boolean[])
RETURNS SETOF request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  item record;
  result request_result;
BEGIN
  FOR item IN
    SELECT * FROM unnest(tenant_ids, ids, idempotency_hashes, with_payloads)
      WITH ORDINALITY AS items (tenant_id, id, hash, with_payload, number)
  LOOP
    IF item.hash IS NOT NULL THEN
      SELECT id INTO item.id FROM requests
        WHERE tenant_id = item.tenant_id AND idempotency_hash = item.hash;
    END IF;
    result := get_request(item.number, item.id, true, item.with_payload);
    IF result.tenant_id = item.tenant_id THEN RETURN NEXT result; END IF;
  END LOOP;
END $$;
