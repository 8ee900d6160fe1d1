-- Returns an error code or NULL for each item. One with a continuation flag is a further
-- prompt of an array, and shares its result. A tenant may store as much as all tenants
-- leave of `total_limit`, so the largest ones are refused first, and some is always left.
CREATE OR REPLACE FUNCTION find_storage_errors(
  tenant_ids bigint[], new_payloads bytea[], shared_suffixes bytea[],
  continuation_flags boolean[], tenant_limit bigint, total_limit bigint,
  daily_request_limit bigint)
RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  byte_limit bigint := least(tenant_limit, total_limit - (SELECT byte_count FROM payload_sum));
  -- These two are at the index of each tenant's first item.
  free_bytes bigint[];
  request_counts bigint[];
  first_index integer;
  code text;
  codes text[];
BEGIN
  FOR item_index IN 1 .. cardinality(tenant_ids) LOOP
    first_index := array_position(tenant_ids, tenant_ids[item_index]);
    IF first_index = item_index THEN
      free_bytes[first_index] := count_free_payload_bytes(tenant_ids[item_index], byte_limit);
      request_counts[first_index] := (
        SELECT requests FROM usage_rollups
        WHERE tenant_id = tenant_ids[item_index] AND span_seconds = 86400
          AND start_time = floor(extract(epoch FROM now()))::bigint / 86400 * 86400);
    END IF;
    IF continuation_flags[item_index] IS NOT TRUE THEN
      code := CASE WHEN request_counts[first_index] >= daily_request_limit THEN 'request_limit'
                   WHEN (free_bytes[first_index] <= 0) IS NOT TRUE THEN NULL
                   WHEN byte_limit = tenant_limit THEN 'payload_limit'
                   ELSE 'total_payload_limit' END;
    END IF;
    codes[item_index] := code;
    IF continuation_flags IS NOT NULL THEN
      free_bytes[first_index] := free_bytes[first_index] - length(new_payloads[item_index])
        - 1024 - coalesce(length(shared_suffixes[item_index]), 0);
    END IF;
  END LOOP;
  RETURN codes;
END $$;

-- Returns a refusal for an item without access or past a storage limit, and the
-- earlier request for one whose idempotency key is in use. See grant_accepts() for
-- capped tenants, SplitPayloads() for `shared_ids` and `shared_suffixes`, the table
-- prompt_prefixes for the next four parameters, and find_storage_errors() for the rest.
CREATE OR REPLACE FUNCTION accept_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  created_times bigint[], seeds bigint[], fingerprints bigint[],
  prompt_counts integer[], cached_counts integer[], prompt_call_counts bigint[],
  token_call_counts bigint[], idempotency_hashes bytea[], body_hashes bytea[],
  new_payloads bytea[], key_ids text[], max_counts integer[] DEFAULT NULL,
  retention_flags boolean[] DEFAULT NULL, payload_limits bigint[] DEFAULT NULL,
  shared_ids bytea[] DEFAULT NULL, shared_suffixes bytea[] DEFAULT NULL,
  prompt_hashes bytea[] DEFAULT NULL, prompt_stems bytea[] DEFAULT NULL,
  prompt_suffixes bytea[] DEFAULT NULL, choice_counts integer[] DEFAULT NULL,
  continuation_flags boolean[] DEFAULT NULL, total_payload_limit bigint DEFAULT NULL,
  daily_request_limit bigint DEFAULT NULL)
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  pending_numbers bigint[] := ARRAY(SELECT generate_series(1, cardinality(ids)));
  inserted_numbers bigint[];
  access_errors text[];
  item_index bigint;
BEGIN
  PERFORM require_replication();
  access_errors := find_storage_errors(
    tenant_ids, new_payloads, shared_suffixes, continuation_flags, payload_limits[1],
    total_payload_limit, daily_request_limit);
  FOR item_index IN 1 .. cardinality(ids) LOOP
    access_errors[item_index] := coalesce(
      find_access_error(tenant_ids[item_index], key_ids[item_index]), access_errors[item_index]);
  END LOOP;
  LOOP  -- Repeats only if a conflicting row has just been deleted.
    -- Starting a statement costs more than inserting a row, so the items share one.
    WITH new_requests AS (
      INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint,
                            prompt_tokens, cached_tokens, prompt_calls, calls_per_token,
                            idempotency_hash, body_hash, key_id)
        SELECT ids[number], tenant_ids[number], created_times[number], seeds[number],
               fingerprints[number], prompt_counts[number], cached_counts[number],
               prompt_call_counts[number], token_call_counts[number],
               idempotency_hashes[number], body_hashes[number], key_ids[number]
        FROM unnest(pending_numbers) AS number WHERE access_errors[number] IS NULL
        ORDER BY tenant_ids[number], idempotency_hashes[number], number
        ON CONFLICT DO NOTHING
        RETURNING id, tenant_id, array_position(ids, id) AS number
    ), new_streams AS (
      INSERT INTO streams (id, lease_id, claim_id)
        SELECT id, owner_lease_id, claim_ids[number] FROM new_requests
    ), new_payload_rows AS (
      INSERT INTO payloads
        SELECT id, new_payloads[number], tenant_id, shared_ids[number],
               retention_flags[number] IS TRUE
        FROM new_requests
    ), new_prefixes AS (
      INSERT INTO prompt_prefixes
        SELECT tenant_id, now(), choice_counts[number], id,
               get_block_hashes(prompt_hashes[number], block_index),
               CASE WHEN block_index = last_index THEN prompt_stems[number] END,
               CASE WHEN block_index = last_index THEN prompt_suffixes[number] END
        FROM new_requests,
             LATERAL (SELECT count_hashed_pages(prompt_hashes[number]) / 128)
               AS blocks (last_index),
             generate_series(0, last_index) AS block_index)
    SELECT array_agg(number) INTO inserted_numbers FROM new_requests;
    IF cardinality(array_remove(shared_ids, NULL)) > 0 THEN
      INSERT INTO shared_payloads
        SELECT shared_id, min(tenant_id), array_agg(id), string_agg(suffix, '')
        FROM unnest(ids, tenant_ids, shared_ids, shared_suffixes)
          AS members (id, tenant_id, shared_id, suffix)
        WHERE shared_id IN (SELECT shared_ids[number] FROM unnest(inserted_numbers) AS number)
        GROUP BY shared_id ORDER BY shared_id
      ON CONFLICT DO NOTHING;
    END IF;
    EXIT WHEN cardinality(inserted_numbers) = cardinality(pending_numbers);
    FOREACH item_index IN ARRAY pending_numbers LOOP
      -- The repeat of a committed call keeps its result.
      IF NOT EXISTS (SELECT FROM requests WHERE id = ids[item_index]) THEN
        IF access_errors[item_index] IS NOT NULL THEN
          RETURN NEXT build_refusal(item_index, access_errors[item_index]);
        ELSE
          -- The row is not locked, so one statement must both find and read it.
          RETURN QUERY SELECT result.*
            FROM requests, get_request(item_index, requests.id, true, true) AS result
            WHERE requests.tenant_id = tenant_ids[item_index]
              AND requests.idempotency_hash = idempotency_hashes[item_index];
          CONTINUE WHEN NOT FOUND;
        END IF;
      END IF;
      pending_numbers := array_remove(pending_numbers, item_index);
    END LOOP;
    EXIT WHEN cardinality(pending_numbers) = 0;
  END LOOP;
  RETURN QUERY SELECT * FROM grant_accepts(ids, tenant_ids, max_counts);
END $$;
