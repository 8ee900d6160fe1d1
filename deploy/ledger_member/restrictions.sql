-- What no restore may undo: suspensions, deletions and revocations, by the name
-- of the tenant. Both kinds of restore run this file, on the schema of 0.6.0 or
-- later. Its functions last until the end of the session.
--
-- A point-in-time restore discards tenants and keys, and a later one can bring them
-- back. The table `discarded_records` holds their restrictions until then. It is no
-- part of a migration, since the restored schema may be that of 0.6.0.

-- Adds the items of `discarded_records` to the array `items`.
CREATE FUNCTION pg_temp.add_discarded_items(item_kind text, items jsonb)
RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF to_regclass('discarded_records') IS NULL THEN RETURN items; END IF;
  RETURN items || to_jsonb(ARRAY(
    SELECT item FROM discarded_records WHERE kind = item_kind));
END $$;

CREATE FUNCTION pg_temp.store_discarded_items(item_kind text, items jsonb[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('discarded_records') IS NULL THEN
    IF cardinality(items) = 0 THEN RETURN; END IF;
    CREATE TABLE discarded_records (kind text NOT NULL, item jsonb NOT NULL);
  END IF;
  DELETE FROM discarded_records WHERE kind = item_kind;
  INSERT INTO discarded_records SELECT DISTINCT item_kind, unnest(items);
END $$;

-- Before schema 15, `unsuspend` erased the record of a deletion. What remains is a
-- time at which the tenant had no key, and no content of its earlier keys. Other
-- tenants can match too, but only for content that this ledger no longer has. A
-- restore can discard the content that disproves a deletion, so it stores that result.
CREATE FUNCTION pg_temp.infer_deletions()
RETURNS TABLE (item jsonb, is_disproved boolean) LANGUAGE plpgsql STABLE AS $$
DECLARE
  disproved_items jsonb := pg_temp.add_discarded_items('disproved_deletions', '[]');
BEGIN
  RETURN QUERY
    WITH key_spans AS (
      SELECT tenant_id, max(revoked_at) OVER by_creation AS end_time,
             lead(created_at, 1, 'infinity') OVER by_creation AS next_start_time
      FROM (SELECT tenant_id, created_at, revoked_at FROM revoked_api_keys
            UNION ALL SELECT tenant_id, created_at, 'infinity' FROM api_keys) AS keys
      WINDOW by_creation AS (PARTITION BY tenant_id ORDER BY created_at)
    ), candidates AS MATERIALIZED (
      SELECT tenant_id AS tenant, end_time, ARRAY(
        SELECT key_id FROM revoked_api_keys
        WHERE tenant_id = key_spans.tenant_id AND revoked_at <= end_time
        ORDER BY key_id) AS key_ids
      FROM key_spans WHERE end_time < least(next_start_time, (
        SELECT applied_at FROM compatible_migrations WHERE version = 15))
    ), contents AS MATERIALIZED (
      SELECT tenant_id, key_id, min(created_time) AS created_time
      FROM streams JOIN requests USING (id) GROUP BY tenant_id, key_id
    ), results AS (
      SELECT name, end_time, key_ids, disproved_items @> jsonb_build_array(
          jsonb_build_object('name', name, 'key_ids', key_ids)) OR EXISTS (
        SELECT FROM contents WHERE tenant_id = tenant AND CASE
          WHEN key_id <> '' THEN key_id = ANY (key_ids)
          ELSE created_time <= extract(epoch FROM end_time) + 1 END) AS had_content
      FROM candidates JOIN tenants ON id = tenant)
    SELECT DISTINCT ON (name, had_content)
           jsonb_build_object('name', name, 'deleted_at', end_time, 'key_ids', key_ids),
           had_content
    FROM results ORDER BY name, had_content, end_time DESC;
-- Damage to those tables must not hide the recorded restrictions.
EXCEPTION WHEN undefined_table OR undefined_column OR internal_error THEN
  RETURN;
END $$;

CREATE FUNCTION pg_temp.export_restrictions()
RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  deletions jsonb[];
  disproved_items jsonb;
BEGIN
  SELECT coalesce(array_agg(item) FILTER (WHERE NOT is_disproved), '{}'),
         coalesce(jsonb_agg(item) FILTER (WHERE is_disproved), '[]')
    INTO deletions, disproved_items FROM pg_temp.infer_deletions();
  IF to_regclass('tenant_deletions') IS NOT NULL THEN
    deletions := deletions || ARRAY(
      SELECT jsonb_build_object('name', name, 'deleted_at', deletion.deleted_at,
                                'key_ids', key_ids)
      FROM tenant_deletions AS deletion JOIN tenants ON id = tenant_id);
  END IF;
  RETURN jsonb_build_object(
    'deletions', pg_temp.add_discarded_items('deletions', to_jsonb(deletions)),
    'disproved_deletions',
    pg_temp.add_discarded_items('disproved_deletions', disproved_items),
    'suspensions', pg_temp.add_discarded_items('suspensions', to_jsonb(ARRAY(
      SELECT jsonb_build_object('name', name, 'id', id, 'deleted_at', deleted_at)
      FROM tenants WHERE is_suspended))),
    'revocations', pg_temp.add_discarded_items('revocations', to_jsonb(ARRAY(
      SELECT jsonb_build_object('name', name, 'key_id', key_id,
                                'created_at', created_at, 'revoked_at', revoked_at)
      FROM revoked_api_keys JOIN tenants ON id = tenant_id))));
END $$;

-- Purges the content that is_content_deleted() would hide, in a schema without it.
CREATE FUNCTION pg_temp.purge_content(deletions jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ids text[] := ARRAY(
    SELECT requests.id
    FROM jsonb_to_recordset(deletions)
           AS item (name text, deleted_at timestamptz, key_ids text[])
      JOIN tenants USING (name) JOIN requests ON tenant_id = tenants.id
      JOIN streams ON streams.id = requests.id
    WHERE CASE WHEN key_id <> '' THEN key_id = ANY (key_ids)
               ELSE created_time <= extract(epoch FROM item.deleted_at) + 1 END);
BEGIN
  PERFORM end_without_owner(streams) FROM streams
    WHERE id = ANY (ids) AND ended_at IS NULL;
  DELETE FROM streams WHERE id = ANY (ids);
  DELETE FROM payloads WHERE id = ANY (ids);
END $$;

-- Applies a result of export_restrictions() to the tenants that exist, and stores
-- the rest. Idempotent.
CREATE FUNCTION pg_temp.apply_restrictions(restrictions jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item_kind text;
BEGIN
  PERFORM FROM tenant_version FOR UPDATE;
  FOREACH item_kind IN ARRAY ARRAY['deletions', 'suspensions', 'revocations'] LOOP
    restrictions := jsonb_set(restrictions, ARRAY[item_kind],
      pg_temp.add_discarded_items(item_kind, restrictions -> item_kind));
  END LOOP;
  FOREACH item_kind IN ARRAY ARRAY['deletions', 'revocations'] LOOP
    PERFORM pg_temp.store_discarded_items(item_kind, ARRAY(
      SELECT item FROM jsonb_array_elements(restrictions -> item_kind) AS item
      WHERE NOT EXISTS (SELECT FROM tenants WHERE name = item ->> 'name')));
  END LOOP;
  PERFORM pg_temp.store_discarded_items('disproved_deletions', ARRAY(
    SELECT jsonb_array_elements(restrictions -> 'disproved_deletions')));

  CREATE TEMPORARY TABLE revocations AS
    SELECT DISTINCT ON (id, key_id) key_id, id AS tenant_id, created_at, revoked_at
    FROM jsonb_to_recordset(restrictions -> 'revocations') AS item (
           name text, key_id text, created_at timestamptz, revoked_at timestamptz)
      JOIN tenants USING (name)
    ORDER BY id, key_id, revoked_at;
  DELETE FROM api_keys WHERE (tenant_id, get_key_id(hash)) IN
    (SELECT tenant_id, key_id FROM revocations);
  -- This also replaces the records that the trigger has just written.
  DELETE FROM revoked_api_keys WHERE (tenant_id, key_id) IN
    (SELECT tenant_id, key_id FROM revocations);
  INSERT INTO revoked_api_keys TABLE revocations;
  DROP TABLE revocations;

  IF to_regclass('tenant_deletions') IS NOT NULL THEN
    INSERT INTO tenant_deletions
      SELECT id, item.deleted_at, key_ids
      FROM jsonb_to_recordset(restrictions -> 'deletions')
             AS item (name text, deleted_at timestamptz, key_ids text[])
        JOIN tenants USING (name)
      EXCEPT SELECT tenant_id, deleted_at, key_ids FROM tenant_deletions;
  ELSE
    PERFORM pg_temp.purge_content(restrictions -> 'deletions');
    -- The migration that creates the table reads these.
    PERFORM pg_temp.store_discarded_items('deletions', ARRAY(
      SELECT jsonb_array_elements(restrictions -> 'deletions')));
  END IF;

  -- A new tenant may have taken the name of a discarded one.
  CREATE TEMPORARY TABLE suspensions AS
    SELECT item, id AS tenant_id
    FROM jsonb_array_elements(restrictions -> 'suspensions') AS item
      LEFT JOIN tenants ON name = item ->> 'name'
        AND (NOT item ? 'is_discarded' OR id = (item ->> 'id')::bigint);
  UPDATE tenants SET is_suspended = true
    FROM suspensions WHERE id = tenant_id AND NOT is_suspended;
  UPDATE tenants SET deleted_at = (item ->> 'deleted_at')::timestamptz
    FROM suspensions
    WHERE id = tenant_id AND deleted_at IS NULL AND item ->> 'deleted_at' IS NOT NULL;
  PERFORM pg_temp.store_discarded_items('suspensions', ARRAY(
    SELECT item || '{"is_discarded": true}' FROM suspensions WHERE tenant_id IS NULL));
  DROP TABLE suspensions;
END $$;

-- Returns the ids of the keys whose revocation this ledger would have on record.
CREATE FUNCTION pg_temp.export_key_ids() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN pg_temp.add_discarded_items('key_ids', to_jsonb(ARRAY(
    SELECT jsonb_build_object('name', name, 'key_id', get_key_id(hash),
                              'created_at', api_keys.created_at)
    FROM api_keys JOIN tenants ON id = tenant_id)));
END $$;

-- Stores a result of export_key_ids(), and counts the valid keys that it lacks.
CREATE FUNCTION pg_temp.verify_keys(key_ids jsonb)
RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_temp.store_discarded_items('key_ids', ARRAY(
    SELECT item FROM jsonb_array_elements(key_ids) AS item
    WHERE NOT EXISTS (SELECT FROM api_keys WHERE get_key_id(hash) = item ->> 'key_id')));
  RETURN (SELECT count(*) FROM (
    SELECT get_key_id(hash) FROM api_keys
    EXCEPT SELECT jsonb_array_elements(key_ids) ->> 'key_id') AS unverified);
END $$;

-- Revokes the keys in a result of export_key_ids(), including discarded ones.
CREATE FUNCTION pg_temp.revoke_keys(key_ids jsonb) RETURNS void LANGUAGE sql AS $$
  SELECT pg_temp.apply_restrictions(jsonb_build_object(
    'deletions', '[]'::jsonb, 'suspensions', '[]'::jsonb,
    'disproved_deletions', pg_temp.add_discarded_items('disproved_deletions', '[]'),
    'revocations', to_jsonb(ARRAY(SELECT item || jsonb_build_object('revoked_at', now())
                                  FROM jsonb_array_elements(key_ids) AS item))))
$$;
