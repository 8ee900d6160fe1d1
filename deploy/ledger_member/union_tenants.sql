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

-- Returns a positive number if the ledger has set `setting` later than the backup, and a
-- negative one if earlier. Settings from before migration 29 can have equal versions.
CREATE FUNCTION pg_temp.compare_versions(ledger jsonb, backup jsonb, setting text)
RETURNS bigint LANGUAGE sql IMMUTABLE RETURN
  coalesce((ledger -> setting)::bigint, 0) - coalesce((backup -> setting)::bigint, 0);

-- Each setting has its latest value. A deletion counts as a suspension.
CREATE FUNCTION pg_temp.unite_tenants() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  setting text;
BEGIN
  INSERT INTO discarded_records TABLE previous.discarded_records EXCEPT TABLE discarded_records;
  UPDATE united_tenants AS united SET is_suspended = true,
      deleted_at = coalesce(deleted_at, (item ->> 'deleted_at')::timestamptz)
    FROM discarded_records WHERE kind = 'suspensions' AND name = item ->> 'name'
      AND united.id NOT IN (SELECT id FROM previous.tenants);
  CREATE TEMPORARY TABLE key_times AS
    SELECT tenant_id, tenants.deleted_at, created_at FROM united_tenants AS tenants JOIN (
      SELECT tenant_id, created_at FROM backup_keys
      UNION ALL SELECT tenant_id, created_at FROM revoked_api_keys) AS keys ON id = tenant_id
    UNION ALL SELECT tenant_id, tenants.deleted_at, created_at FROM previous.tenants JOIN (
      SELECT tenant_id, created_at FROM previous.api_keys
      UNION ALL SELECT tenant_id, created_at FROM previous.revoked_api_keys) AS keys
      ON id = tenant_id;
  FOREACH setting IN ARRAY '{max_streams, expert_calls_per_second, weight}'::text[] LOOP
    EXECUTE format('
      UPDATE united_tenants AS united SET %1$I = ledger.%1$I FROM previous.tenants AS ledger
        WHERE ledger.id = united.id AND pg_temp.compare_versions(
          ledger.setting_versions, united.setting_versions, %1$L) >= 0', setting);
  END LOOP;
  UPDATE united_tenants AS united SET
      (is_suspended, deleted_at) = (
        SELECT bool_or(copy.is_suspended), max(copy.deleted_at)
        FROM (VALUES (ledger.is_suspended, ledger.deleted_at, 1),
                     (united.is_suspended, united.deleted_at, -1))
          AS copy (is_suspended, deleted_at, sign)
        WHERE sign * pg_temp.compare_versions(
          ledger.setting_versions, united.setting_versions, 'is_suspended') >= 0),
      monthly_expert_calls = (
        SELECT coalesce(min(nullif(cap, -1)), -1)
        FROM (VALUES (ledger.monthly_expert_calls, 1), (united.monthly_expert_calls, -1))
          AS copy (cap, sign)
        WHERE sign * pg_temp.compare_versions(
          ledger.setting_versions, united.setting_versions, 'monthly_expert_calls') >= 0),
      setting_versions = (
        SELECT jsonb_object_agg(key, value ORDER BY value)  -- The last value of a key stays.
        FROM (SELECT * FROM jsonb_each(ledger.setting_versions)
              UNION ALL SELECT * FROM jsonb_each(united.setting_versions)) AS versions)
    FROM previous.tenants AS ledger WHERE ledger.id = united.id;
  -- `deleted_at` covers all content, but must spare that of the other copy's later keys.
  UPDATE united_tenants AS united SET deleted_at = NULL FROM key_times AS keys
    WHERE tenant_id = united.id AND keys.created_at > united.deleted_at
      AND keys.deleted_at IS DISTINCT FROM united.deleted_at;
  INSERT INTO united_tenants
    SELECT * FROM previous.tenants WHERE id NOT IN (SELECT id FROM united_tenants);
  UPDATE united_tenants SET is_case_duplicate =
    id NOT IN (SELECT min(id) FROM united_tenants GROUP BY lower(name));
  INSERT INTO tenants OVERRIDING SYSTEM VALUE TABLE united_tenants;

  -- The valid keys that a deletion has not covered.
  CREATE TEMPORARY TABLE later_keys AS
    SELECT hash, deleted_at FROM backup_keys JOIN tenant_deletions USING (tenant_id)
    UNION SELECT hash, deleted_at
    FROM previous.api_keys JOIN previous.tenant_deletions USING (tenant_id);
  CREATE TEMPORARY TABLE purged_deletions AS
    SELECT tenant_id, deleted_at, is_ledger
    FROM (SELECT *, true AS is_ledger FROM previous.tenant_deletions
          UNION ALL SELECT *, false FROM tenant_deletions) AS deletions
    WHERE purge_state = 'done';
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
  -- A deletion covers every earlier key, also one that only the other copy has.
  DELETE FROM api_keys USING tenant_deletions AS deletions
    WHERE deletions.tenant_id = api_keys.tenant_id AND created_at < deleted_at
      AND (hash, deleted_at) NOT IN (TABLE later_keys);
  -- Before 0.6.0, a revocation left no record.
  DELETE FROM api_keys WHERE hash IN (TABLE unverified_hashes) AND is_same_ledger
    AND NOT has_revocation_records AND tenant_id IN (SELECT id FROM previous.tenants);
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

-- Applies each deletion that one copy has purged to the content of the other. Maintenance
-- would also read all the later outputs of a tenant that has returned, in one statement.
CREATE FUNCTION pg_temp.purge_deleted_content() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ids text[];
BEGIN
  CREATE TEMPORARY TABLE one_sided_purges AS
    SELECT tenant_id, bool_or(is_ledger) AS is_purged_in_ledger FROM purged_deletions
    GROUP BY tenant_id, deleted_at HAVING bool_or(is_ledger) = bool_and(is_ledger);
  ids := ARRAY(
    SELECT id FROM (
      SELECT result.id FROM retained_outputs AS result JOIN one_sided_purges USING (tenant_id)
        LEFT JOIN previous.retained_outputs AS ledger ON ledger.id = result.id
      WHERE is_purged_in_ledger = (ledger.id IS NULL)
      UNION SELECT id FROM streams JOIN requests USING (id) JOIN one_sided_purges USING (tenant_id)
      WHERE ended_at IS NOT NULL OFFSET 0) AS candidates
    WHERE is_content_deleted(read_request(id)));
  DELETE FROM retained_outputs WHERE id IN (SELECT unnest(ids));
  DELETE FROM streams WHERE id IN (SELECT unnest(ids));
  DELETE FROM payloads WHERE id IN (SELECT unnest(ids));
  UPDATE tenant_deletions SET purge_state = CASE
    WHEN (tenant_id, deleted_at) IN (SELECT tenant_id, deleted_at FROM purged_deletions)
      AND tenant_id NOT IN (  -- Maintenance purges a running request once it has ended.
        SELECT tenant_id FROM (
          SELECT id, tenant_id FROM streams JOIN requests USING (id)
          WHERE ended_at IS NULL AND tenant_id IN (SELECT tenant_id FROM purged_deletions)
          OFFSET 0) AS candidates WHERE is_content_deleted(read_request(id)))
    THEN 'done' ELSE 'pending' END;
  UPDATE tenant_maintenance SET purge_cursor = NULL;
END $$;
