-- The union of tenants, keys, revocations and deletions; see union.sql.

-- Running nodes know the ledger's tenants by id, so those ids stay, and the backup's
-- rows are renumbered. An id below 2^40 does not come from the clock, so another ledger,
-- or this one after a restore, may have issued it too.
CREATE FUNCTION pg_temp.renumber_tenants(is_same_ledger boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  table_name regclass;
BEGIN
  PERFORM setval('tenants_id_seq', greatest(
    last_value, (SELECT max(id) FROM previous.tenants),
    (extract(epoch FROM clock_timestamp()) * 1e6)::bigint)) FROM tenants_id_seq;
  CREATE TEMPORARY TABLE tenant_ids AS
    SELECT backup.id AS old_id, coalesce(ledger.id, CASE
             WHEN backup.id < 2 ^ 40 AND (
               NOT is_same_ledger OR backup.id IN (SELECT id FROM previous.tenants))
             THEN nextval('tenants_id_seq') ELSE backup.id END) AS new_id
    FROM tenants AS backup LEFT JOIN previous.tenants AS ledger USING (name)
    ORDER BY backup.id;
  CREATE TEMPORARY TABLE united_tenants AS TABLE tenants;
  UPDATE united_tenants SET id = new_id FROM tenant_ids WHERE id = old_id;
  CREATE TEMPORARY TABLE backup_keys AS TABLE api_keys;
  UPDATE backup_keys SET tenant_id = new_id FROM tenant_ids WHERE tenant_id = old_id;
  -- Without the log of changes, each gateway loads all tenants.
  TRUNCATE tenants, api_keys, tenant_changes;

  FOR table_name IN
    SELECT attrelid FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
    WHERE attname = 'tenant_id' AND relkind = 'r' AND relnamespace = 'public'::regnamespace
      AND EXISTS (SELECT FROM tenant_ids WHERE old_id <> new_id)
  LOOP
    -- An id that is still in use is negated first, for the unique indexes.
    EXECUTE format('
      UPDATE %1$s SET tenant_id = CASE
          WHEN new_id IN (SELECT old_id FROM tenant_ids) THEN -new_id ELSE new_id END
        FROM tenant_ids WHERE tenant_id = old_id AND old_id <> new_id;
      UPDATE %1$s SET tenant_id = -tenant_id WHERE tenant_id < 0', table_name);
  END LOOP;
END $$;

-- A tenant has the backup's settings, and the restrictions of both copies.
CREATE FUNCTION pg_temp.unite_tenants() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO discarded_records TABLE previous.discarded_records EXCEPT TABLE discarded_records;
  UPDATE united_tenants AS united SET is_suspended = true,
      deleted_at = coalesce(deleted_at, (item ->> 'deleted_at')::timestamptz)
    FROM discarded_records WHERE kind = 'suspensions' AND name = item ->> 'name'
      AND united.id NOT IN (SELECT id FROM previous.tenants);
  -- `deleted_at` covers all content, but a deletion must spare that of later keys.
  UPDATE united_tenants AS united SET deleted_at = NULL
    FROM (SELECT tenant_id, created_at FROM previous.api_keys
          UNION ALL SELECT tenant_id, created_at FROM previous.revoked_api_keys) AS keys
    WHERE tenant_id = united.id AND keys.created_at > deleted_at;
  UPDATE united_tenants AS united SET
      is_suspended = united.is_suspended OR ledger.is_suspended,
      deleted_at = coalesce(united.deleted_at, ledger.deleted_at),
      monthly_expert_calls = coalesce(least(nullif(united.monthly_expert_calls, -1),
                                            nullif(ledger.monthly_expert_calls, -1)), -1)
    FROM previous.tenants AS ledger WHERE ledger.id = united.id;
  INSERT INTO united_tenants
    SELECT * FROM previous.tenants WHERE id NOT IN (SELECT id FROM united_tenants);
  UPDATE united_tenants SET is_case_duplicate =
    id NOT IN (SELECT min(id) FROM united_tenants GROUP BY lower(name));
  INSERT INTO tenants OVERRIDING SYSTEM VALUE TABLE united_tenants;

  INSERT INTO tenant_deletions
    SELECT tenant_id, deleted_at, key_ids FROM previous.tenant_deletions
    UNION SELECT id, deletion.deleted_at, key_ids
    FROM (SELECT item FROM discarded_records WHERE kind = 'deletions') AS records,
         jsonb_to_record(item) AS deletion (name text, deleted_at timestamptz, key_ids text[])
         JOIN tenants USING (name)
    EXCEPT SELECT tenant_id, deleted_at, key_ids FROM tenant_deletions;
END $$;

-- A key of either copy is valid unless either has a record of its revocation, or the
-- operator revokes it as unverified. Deleting a key records its revocation.
CREATE FUNCTION pg_temp.unite_keys(unverified_keys text, is_same_ledger boolean,
                                   has_revocation_records boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  unverified_count bigint;
BEGIN
  WITH backup AS (DELETE FROM revoked_api_keys RETURNING *)
  INSERT INTO revoked_api_keys
    SELECT DISTINCT ON (key_id, tenant_id) * FROM (
      TABLE backup UNION ALL TABLE previous.revoked_api_keys
      UNION ALL SELECT key_id, id, created_at, revoked_at
      FROM (SELECT item FROM discarded_records WHERE kind = 'revocations') AS records,
           jsonb_to_record(item) AS revocation (
             name text, key_id text, created_at timestamptz, revoked_at timestamptz)
           JOIN tenants USING (name)) AS revocations
    ORDER BY key_id, tenant_id, revoked_at;
  INSERT INTO api_keys
    SELECT * FROM (TABLE previous.api_keys UNION ALL TABLE backup_keys) AS keys
    WHERE tenant_id IN (SELECT id FROM tenants)
      AND NOT EXISTS (SELECT FROM revoked_api_keys WHERE key_id = get_key_id(hash))
    ON CONFLICT DO NOTHING;

  CREATE TEMPORARY VIEW unverified_hashes AS
    SELECT hash FROM api_keys EXCEPT SELECT hash FROM previous.api_keys;
  -- A deletion covers every key. Before 0.6.0, a revocation left no record.
  DELETE FROM api_keys WHERE hash IN (TABLE unverified_hashes) AND tenant_id IN (
    SELECT id FROM previous.tenants
    WHERE deleted_at IS NOT NULL OR is_same_ledger AND NOT has_revocation_records);
  unverified_count := (SELECT count(*) FROM unverified_hashes);
  IF unverified_keys = 'refuse' AND unverified_count > 0 THEN
    RAISE 'the replaced ledger has no record of % keys of the backup, which may have been '
      'revoked since; nothing was restored. Pass --unverified-keys=revoke or '
      '--unverified-keys=keep', unverified_count;
  END IF;
  -- Another ledger can hold a key of the backup without knowing its history.
  DELETE FROM api_keys WHERE unverified_keys = 'revoke' AND (
    hash IN (TABLE unverified_hashes)
    OR NOT is_same_ledger AND hash IN (SELECT hash FROM backup_keys));
END $$;
