-- Returns the Unix time in an id from GenerateRequestId(), or NULL. A request is
-- archived only if that is within an hour of its created_time, so a lookup reads
-- at most two partitions.
CREATE OR REPLACE FUNCTION get_id_time(id text) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  CASE WHEN left(right(id, 32), 12) ~ '^[0-9a-f]{12}$'
       THEN ('x' || left(right(id, 32), 12))::bit(48)::bigint / 1000 END;

-- The part of a request id after its prefix, which starts with the time.
CREATE OR REPLACE FUNCTION get_id_suffix(id text)
RETURNS text LANGUAGE sql IMMUTABLE
  AS $$ SELECT right(id, 32) $$;

-- Returns the request from either table. STABLE makes it read one snapshot.
CREATE OR REPLACE FUNCTION read_request(request_id text)
RETURNS requests LANGUAGE plpgsql STABLE AS $$
DECLARE
  request requests;
  id_time bigint;
BEGIN
  SELECT * INTO request FROM requests WHERE id = request_id;
  IF FOUND THEN RETURN request; END IF;
  id_time := get_id_time(request_id);
  IF id_time IS NULL THEN RETURN NULL; END IF;
  RETURN (SELECT convert_from_archived(archived_requests) FROM archived_requests
          WHERE id = request_id
            AND created_time BETWEEN id_time - 3600 AND id_time + 3600);
END $$;

-- The key tells whether a request precedes a deletion, even if a gateway accepts
-- it just after that. Only a request without a key_id is judged by its time.
CREATE OR REPLACE FUNCTION is_content_deleted(request requests)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tenant_deletions WHERE tenant_id = request.tenant_id
      AND CASE WHEN (SELECT tenants.deleted_at IS NOT NULL FROM tenants
                     WHERE id = request.tenant_id) THEN true
               WHEN request.key_id <> '' THEN request.key_id = ANY (key_ids)
               ELSE request.created_time <= extract(epoch FROM deleted_at) + 1
          END);
END $$;

CREATE OR REPLACE FUNCTION build_request_result(
  item_number bigint, request requests, has_content boolean,
  is_cancel_requested boolean, tokens bytea, payload bytea)
RETURNS request_result LANGUAGE sql IMMUTABLE AS $$
  SELECT ROW(item_number, NULL, request.id, request.tenant_id,
             request.created_time, request.body_hash, request.seed,
             request.model_fingerprint, request.prompt_tokens,
             request.cached_tokens, request.status, request.error_code,
             request.error_message,
             count_completion_tokens(request, request.billed_tokens),
             count_expert_calls(request, request.billed_tokens), has_content,
             is_cancel_requested AND request.status = 'running', tokens,
             payload)::request_result
$$;

-- Deleted content is unreadable even before it is purged.
CREATE OR REPLACE FUNCTION get_request(
  item_number bigint, request_id text, with_tokens boolean,
  with_payload boolean)
RETURNS request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  request requests := read_request(request_id);
  stream streams;
  content bytea;
BEGIN
  IF request.id IS NULL THEN RETURN NULL; END IF;
  SELECT * INTO stream FROM streams WHERE id = request_id;
  IF (with_tokens OR with_payload) AND is_content_deleted(request) THEN
    RETURN build_request_result(item_number, request, false,
                                stream.is_cancel_requested, NULL, NULL);
  END IF;
  IF with_payload THEN
    content := read_payload(request_id);
    -- A spool's count of a running request is billed only when that ends.
    request.billed_tokens := greatest(request.billed_tokens, request.reported_tokens);
  END IF;
  IF with_tokens AND stream.id IS NULL THEN
    SELECT tokens, '' INTO stream.tokens, stream.recent_tokens
      FROM retained_outputs WHERE id = request_id;
  END IF;
  RETURN build_request_result(
    item_number, request, stream.id IS NOT NULL, stream.is_cancel_requested,
    CASE WHEN with_tokens THEN stream.tokens || stream.recent_tokens END,
    content);
END $$;

-- Once the results have `byte_limit` bytes of content, returns a refusal for the
-- next item that continues no group, and reads no further one.
CREATE OR REPLACE FUNCTION find_requests(
  tenant_ids bigint[], ids text[], idempotency_hashes bytea[],
  with_payloads boolean[], with_tokens boolean[] DEFAULT NULL,
  group_flags boolean[] DEFAULT NULL, byte_limit bigint DEFAULT NULL)
RETURNS SETOF request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  item record;
  byte_count bigint := 0;
  result request_result;
BEGIN
  FOR item IN
    SELECT * FROM unnest(tenant_ids, ids, idempotency_hashes, with_payloads, with_tokens,
                         group_flags) WITH ORDINALITY
      AS items (tenant_id, id, hash, with_payload, needs_tokens, continues_group, number)
  LOOP
    IF byte_count >= byte_limit AND NOT item.continues_group THEN
      RETURN NEXT build_refusal(item.number, 'byte_limit');
      RETURN;
    END IF;
    IF item.hash IS NOT NULL THEN
      SELECT id INTO item.id FROM requests
        WHERE tenant_id = item.tenant_id AND idempotency_hash = item.hash;
    END IF;
    result := get_request(item.number, item.id, item.needs_tokens IS NOT FALSE,
                          item.with_payload);
    byte_count := byte_count + coalesce(length(result.tokens), 0)
                  + coalesce(length(result.payload), 0);
    IF result.tenant_id = item.tenant_id THEN RETURN NEXT result; END IF;
  END LOOP;
END $$;
