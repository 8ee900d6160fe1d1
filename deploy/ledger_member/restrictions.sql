-- What no restore may undo: suspensions, deletions and revocations, by the name
-- of the tenant. Both kinds of restore run this file, on the schema of 0.6.0 or
-- later. Its functions last until the end of the session.

CREATE FUNCTION pg_temp.export_restrictions()
RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  deletions jsonb[] := '{}';
BEGIN
  IF to_regclass('tenant_deletions') IS NOT NULL THEN
    deletions := ARRAY(
      SELECT jsonb_build_object('name', name, 'deleted_at', deletion.deleted_at,
                                'key_ids', key_ids)
      FROM tenant_deletions AS deletion JOIN tenants ON id = tenant_id);
  END IF;
  RETURN jsonb_build_object(
    'deletions', deletions,
    'suspensions', ARRAY(
      SELECT jsonb_build_object('name', name, 'deleted_at', deleted_at)
      FROM tenants WHERE is_suspended),
    'revocations', ARRAY(
      SELECT jsonb_build_object('name', name, 'key_id', key_id,
                                'created_at', created_at, 'revoked_at', revoked_at)
      FROM revoked_api_keys JOIN tenants ON id = tenant_id));
END $$;

-- Applies a result of export_restrictions() to the tenants that exist. Idempotent.
CREATE FUNCTION pg_temp.apply_restrictions(restrictions jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM tenant_version FOR UPDATE;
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
  END IF;

  UPDATE tenants SET is_suspended = true
    FROM jsonb_to_recordset(restrictions -> 'suspensions') AS item (name text)
    WHERE tenants.name = item.name AND NOT is_suspended;
  UPDATE tenants SET deleted_at = item.deleted_at
    FROM jsonb_to_recordset(restrictions -> 'suspensions')
           AS item (name text, deleted_at timestamptz)
    WHERE tenants.name = item.name AND tenants.deleted_at IS NULL
      AND item.deleted_at IS NOT NULL;
END $$;
