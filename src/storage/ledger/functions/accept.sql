-- Returns a refusal for an item without access or past its payload limit, and the
-- earlier request for one whose idempotency key is in use. See grant_accepts() for
-- capped tenants, SplitPayloads() for `shared_ids` and `shared_suffixes`, and
-- the table prompt_prefixes for the last four parameters.
CREATE OR REPLACE FUNCTION accept_requests(
  owner_lease_id bigint, ids text[], claim_ids bigint[], tenant_ids bigint[],
  created_times bigint[], seeds bigint[], fingerprints bigint[],
  prompt_counts integer[], cached_counts integer[], prompt_call_counts bigint[],
  token_call_counts bigint[], idempotency_hashes bytea[], body_hashes bytea[],
  new_payloads bytea[], key_ids text[], max_counts integer[] DEFAULT NULL,
  retention_flags boolean[] DEFAULT NULL, payload_limits bigint[] DEFAULT NULL,
  shared_ids bytea[] DEFAULT NULL, shared_suffixes bytea[] DEFAULT NULL,
  prompt_hashes bytea[] DEFAULT NULL, prompt_stems bytea[] DEFAULT NULL,
  prompt_suffixes bytea[] DEFAULT NULL, choice_counts integer[] DEFAULT NULL)
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  inserted_numbers bigint[] := '{}';
BEGIN
  PERFORM require_replication();
  FOR item IN
    SELECT *, coalesce(find_access_error(tenant_id, key_id),
                       find_payload_limit_error(tenant_id, payload_limit)) AS access_error
    FROM unnest(ids, claim_ids, tenant_ids, created_times, seeds,
                fingerprints, prompt_counts, cached_counts,
                prompt_call_counts, token_call_counts,
                idempotency_hashes, body_hashes, new_payloads, key_ids,
                retention_flags, payload_limits, shared_ids)
      WITH ORDINALITY AS items (id, claim_id, tenant_id, created_time, seed,
                                fingerprint, prompt_count, cached_count,
                                prompt_calls, token_calls, hash, body_hash,
                                payload, key_id, should_retain_output,
                                payload_limit, shared_id, number)
    ORDER BY tenant_id, hash, number
  LOOP
    IF item.access_error IS NOT NULL THEN
      -- The repeat of a committed call keeps its result.
      CONTINUE WHEN EXISTS (SELECT FROM requests WHERE id = item.id);
      RETURN NEXT build_refusal(item.number, item.access_error);
      CONTINUE;
    END IF;
    LOOP  -- Repeats only if the conflicting row has just been deleted.
      INSERT INTO requests (id, tenant_id, created_time, seed,
                            model_fingerprint, prompt_tokens, cached_tokens,
                            prompt_calls, calls_per_token, idempotency_hash,
                            body_hash, key_id)
        VALUES (item.id, item.tenant_id, item.created_time, item.seed,
                item.fingerprint, item.prompt_count, item.cached_count,
                item.prompt_calls, item.token_calls, item.hash, item.body_hash,
                item.key_id)
        ON CONFLICT DO NOTHING;
      IF FOUND THEN
        INSERT INTO streams (id, lease_id, claim_id)
          VALUES (item.id, owner_lease_id, item.claim_id);
        INSERT INTO payloads VALUES (item.id, item.payload, item.tenant_id,
          item.shared_id, item.should_retain_output IS TRUE);
        inserted_numbers := inserted_numbers || item.number;
        IF item.shared_id IS NOT NULL THEN
          INSERT INTO shared_payloads
            SELECT item.shared_id, item.tenant_id, array_agg(id), string_agg(suffix, '')
            FROM unnest(ids, shared_ids, shared_suffixes) AS members (id, shared_id, suffix)
            WHERE shared_id = item.shared_id
          ON CONFLICT DO NOTHING;
        END IF;
        EXIT;
      END IF;
      EXIT WHEN EXISTS (SELECT FROM requests WHERE id = item.id);
      -- The row is not locked, so one statement must both find and read it.
      RETURN QUERY SELECT result.*
        FROM requests, get_request(item.number, requests.id, true, true) AS result
        WHERE requests.tenant_id = item.tenant_id
          AND requests.idempotency_hash = item.hash;
      EXIT WHEN FOUND;
    END LOOP;
  END LOOP;
  INSERT INTO prompt_prefixes
    SELECT tenant_ids[number], now(), choice_counts[number], ids[number],
           get_block_hashes(prompt_hashes[number], block_index),
           CASE WHEN block_index = last_index THEN prompt_stems[number] END,
           CASE WHEN block_index = last_index THEN prompt_suffixes[number] END
    FROM unnest(inserted_numbers) AS number,
         LATERAL (SELECT count_hashed_pages(prompt_hashes[number]) / 128) AS blocks (last_index),
         generate_series(0, last_index) AS block_index;
  RETURN QUERY SELECT * FROM grant_accepts(ids, tenant_ids, max_counts);
END $$;
