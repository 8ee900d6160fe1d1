-- Checks the result of a restore against both copies, before the commit; see union.sql.
-- It calls no function of the union, and identifies each tenant by its name.

CREATE TEMPORARY TABLE input_tenants (name text);
CREATE TEMPORARY TABLE input_keys (name text, hash bytea, created_at timestamptz,
                                   is_ledger boolean);
CREATE TEMPORARY TABLE input_revocations (key_id text);
CREATE TEMPORARY TABLE input_deletions (name text, deleted_at timestamptz);
CREATE TEMPORARY TABLE input_outputs (id text COLLATE "C", byte_count integer);
CREATE TEMPORARY TABLE input_bills (name text, id text COLLATE "C", created_time bigint,
                                    billed_tokens integer);
CREATE TEMPORARY TABLE input_usage (name text, start_time bigint, created_calls numeric,
                                    final_calls numeric, is_ledger boolean);
CREATE TEMPORARY TABLE input_final_times (final_time bigint);

-- Returns, for each quarter of an hour, the calls of the requests that were created in
-- it, and if it is final, the calls that are posted in it.
CREATE FUNCTION pg_temp.sum_quarters(schema_name text)
RETURNS TABLE (name text, start_time bigint, created_calls numeric, final_calls numeric)
LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY EXECUTE format('
    SELECT name::text COLLATE "default", quarter, sum(calls), CASE
        WHEN quarter + 900 <= (SELECT final_time FROM %1$I.usage_detail)
        THEN coalesce(sum(calls) FILTER (WHERE is_posted), 0) END
    FROM (SELECT tenant_id, start_time, expert_calls, true FROM %1$I.usage_rollups
          WHERE span_seconds = 900
          UNION ALL SELECT tenant_id, start_time, -expert_calls, false
          FROM %1$I.usage_adjustments
          UNION ALL SELECT tenant_id, created_time, expert_calls, false
          FROM %1$I.usage_adjustments
          UNION ALL SELECT tenant_id, start_time, expert_calls, false
          FROM %1$I.usage_deltas) AS parts (tenant_id, unix_time, calls, is_posted)
      JOIN %1$I.tenants ON id = tenant_id,
      LATERAL (VALUES (unix_time / 900 * 900)) AS quarters (quarter)
    GROUP BY 1, 2', schema_name);
END $$;

-- Must precede the union. The backup's archive is read only from the earlier final time
-- on, since a point-in-time restore may hold billions of requests.
CREATE FUNCTION pg_temp.record_inputs() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  schema_name text;
BEGIN
  INSERT INTO input_final_times
    SELECT final_time FROM usage_detail UNION SELECT final_time FROM previous.usage_detail;
  FOREACH schema_name IN ARRAY '{previous, public}'::text[] LOOP
    EXECUTE format($script$
      INSERT INTO input_tenants SELECT name FROM %1$I.tenants;
      INSERT INTO input_keys SELECT name, hash, created_at, %1$L = 'previous'
        FROM %1$I.api_keys JOIN %1$I.tenants ON id = tenant_id;
      INSERT INTO input_revocations SELECT key_id FROM %1$I.revoked_api_keys;
      INSERT INTO input_deletions SELECT name, deletions.deleted_at
        FROM %1$I.tenant_deletions AS deletions JOIN %1$I.tenants ON id = tenant_id;
      INSERT INTO input_outputs SELECT id, length(tokens) FROM %1$I.retained_outputs;
      INSERT INTO input_bills SELECT name, bills.id, created_time, billed_tokens FROM (
          SELECT id, tenant_id, created_time, billed_tokens FROM %1$I.requests
          UNION ALL SELECT id, tenant_id, created_time, billed_tokens
          FROM %1$I.archived_requests WHERE created_time >= %2$s) AS bills
        LEFT JOIN %1$I.tenants ON tenants.id = tenant_id;
      INSERT INTO input_usage SELECT *, %1$L = 'previous' FROM pg_temp.sum_quarters(%1$L)
      $script$, schema_name, CASE WHEN schema_name = 'previous' THEN 0
                                  ELSE (SELECT min(final_time) FROM input_final_times) END);
  END LOOP;
  -- The operator has waived these sums, which are meaningless without their adjustments.
  DELETE FROM input_usage WHERE is_ledger AND 'usage_adjustments' IN (TABLE unreadable_tables);
  ANALYZE input_keys, input_revocations, input_outputs, input_bills, input_usage;
END $$;

-- Raises an error that names the first losses, if there are any.
CREATE FUNCTION pg_temp.check_union(unverified_keys text, is_same_ledger boolean,
                                    has_revocation_records boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  losses text;
BEGIN
  CREATE TEMPORARY TABLE result_usage AS SELECT * FROM pg_temp.sum_quarters('public');
  CREATE TEMPORARY TABLE result_bills AS
    SELECT name, bills.* FROM (
      SELECT id, tenant_id, created_time, billed_tokens, prompt_calls, calls_per_token
      FROM requests
      UNION ALL SELECT id, tenant_id, created_time, billed_tokens, prompt_calls, calls_per_token
      FROM archived_requests
      WHERE (id, created_time) IN (SELECT id, created_time FROM input_bills)) AS bills
      LEFT JOIN tenants ON tenants.id = tenant_id;
  ANALYZE result_usage, result_bills;
  SELECT string_agg(loss, ', ') INTO losses FROM (
    SELECT 'the tenant ' || name FROM input_tenants WHERE name NOT IN (SELECT name FROM tenants)
    UNION ALL
    SELECT 'the revocation of the key ' || key_id FROM (
      TABLE input_revocations EXCEPT (
        SELECT key_id FROM revoked_api_keys
        EXCEPT SELECT left(encode(hash, 'hex'), 12) FROM api_keys)) AS revocations
    UNION ALL
    SELECT 'the deletion of the tenant ' || name FROM (
      TABLE input_deletions EXCEPT SELECT name, deletions.deleted_at
      FROM tenant_deletions AS deletions JOIN tenants ON id = tenant_id) AS deletions
    UNION ALL
    SELECT 'the key ' || key_id
    FROM (SELECT hash, left(encode(hash, 'hex'), 12) AS key_id, array_agg(name) AS names,
                 min(created_at) AS created_at, bool_or(is_ledger) AS is_in_ledger,
                 bool_or(NOT is_ledger) AS is_in_backup FROM input_keys GROUP BY hash) AS keys
    WHERE NOT EXISTS (SELECT FROM api_keys JOIN tenants ON id = tenant_id
                      WHERE api_keys.hash = keys.hash AND name = ANY (names))
      AND key_id NOT IN (TABLE input_revocations)
      AND NOT EXISTS (SELECT FROM input_deletions
                      WHERE name = ANY (names) AND deleted_at > created_at)
      AND NOT EXISTS (SELECT FROM discarded_records WHERE kind = 'deletions'
                        AND item ->> 'name' = ANY (names)
                        OR kind = 'revocations' AND item ->> 'key_id' = key_id)
      AND NOT (unverified_keys = 'revoke' AND is_in_backup
               AND NOT (is_in_ledger AND is_same_ledger))
      AND (is_in_ledger OR has_revocation_records OR NOT is_same_ledger)
    UNION ALL
    SELECT 'the output of ' || id FROM input_outputs AS input
    WHERE NOT EXISTS (SELECT FROM retained_outputs AS result
                      WHERE result.id = input.id AND length(tokens) >= byte_count)
    UNION ALL
    SELECT 'the bill of ' || id FROM input_bills AS input
    -- Only a record that the backup has expired, and the ledger has not, may be missing.
    WHERE (created_time >= (SELECT retained_since FROM archive_state)
           OR created_time < (SELECT retained_since FROM previous.archive_state))
      AND NOT EXISTS (SELECT FROM undone_accepts AS undone
                      WHERE undone.id = input.id AND coalesce(billed_tokens, 0) = 0)
      AND NOT EXISTS (
        SELECT FROM result_bills AS result
        WHERE result.id = input.id AND coalesce(result.name = input.name, input.name IS NULL)
          AND coalesce(result.billed_tokens, -1) >= coalesce(input.billed_tokens, -1))
    UNION ALL
    SELECT format('usage of %s from Unix time %s', name, start_time) FROM (
      SELECT name, start_time, created_calls, CASE WHEN is_ledger THEN final_calls END
      FROM input_usage
      UNION ALL SELECT name, created_time / 900 * 900,
                       sum(prompt_calls + billed_tokens::bigint * calls_per_token), NULL
      FROM result_bills WHERE billed_tokens > 0 AND name IS NOT NULL
        AND created_time >= (SELECT min(final_time) FROM input_final_times) GROUP BY 1, 2
    ) AS input (name, start_time, created_calls, final_calls)
      LEFT JOIN result_usage AS result USING (name, start_time)
    WHERE coalesce(result.created_calls, 0) < input.created_calls
       OR coalesce(result.final_calls, 0) < input.final_calls
    LIMIT 10) AS first_losses (loss);
  IF losses IS NOT NULL THEN
    RAISE 'the result would lack %; nothing was restored', losses;
  END IF;
END $$;
