CREATE OR REPLACE FUNCTION get_key_id(hash bytea)
RETURNS text LANGUAGE sql IMMUTABLE
  RETURN left(encode(hash, 'hex'), 12);

CREATE OR REPLACE FUNCTION record_key_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'DELETE' THEN
    INSERT INTO revoked_api_keys
      VALUES (get_key_id(OLD.hash), OLD.tenant_id, OLD.created_at);
  END IF;
  IF TG_OP <> 'INSERT' THEN PERFORM log_tenant_change(OLD.tenant_id); END IF;
  IF TG_OP <> 'DELETE' THEN PERFORM log_tenant_change(NEW.tenant_id); END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION is_key_revoked(tenant bigint, id text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM revoked_api_keys
                 WHERE key_id = id AND tenant_id = tenant);
END $$;

-- Revokes the key `id`, or with NULL all keys, among those of the tenant that a
-- point-in-time restore of 0.7.0 has discarded, since another restore can bring them
-- back. Only a restore creates the table.
CREATE OR REPLACE FUNCTION revoke_discarded_keys(tenant bigint, id text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('discarded_records') IS NULL THEN RETURN; END IF;
  INSERT INTO revoked_api_keys (key_id, tenant_id, created_at)
    SELECT item ->> 'key_id', tenant, (item ->> 'created_at')::timestamptz
    FROM discarded_records
    WHERE kind = 'key_ids' AND item ->> 'key_id' = coalesce(id, item ->> 'key_id')
      AND item ->> 'name' = (SELECT name FROM tenants WHERE tenants.id = tenant)
      AND NOT is_key_revoked(tenant, item ->> 'key_id');
END $$;

-- A statement takes its snapshot before its trigger waits for the lock on
-- tenant_version, so the lock is a statement of its own. A repeat changes
-- nothing, even if the key has been revoked since.
CREATE OR REPLACE FUNCTION add_api_key(
  key_hash bytea, tenant bigint, should_revoke_others boolean)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM tenant_version FOR UPDATE;
  INSERT INTO api_keys
    SELECT key_hash, tenant WHERE NOT is_key_revoked(tenant, get_key_id(key_hash))
    ON CONFLICT DO NOTHING;
  IF FOUND AND should_revoke_others THEN
    DELETE FROM api_keys WHERE tenant_id = tenant AND hash <> key_hash;
    PERFORM revoke_discarded_keys(tenant, NULL);
  END IF;
END $$;

-- Returns true if the key is revoked, by this call or an earlier one.
CREATE OR REPLACE FUNCTION revoke_api_key(tenant bigint, id text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM api_keys WHERE tenant_id = tenant AND get_key_id(hash) = id;
  PERFORM revoke_discarded_keys(tenant, id);
  RETURN is_key_revoked(tenant, id);
END $$;
