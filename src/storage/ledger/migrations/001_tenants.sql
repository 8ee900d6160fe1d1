-- Tenants and their keys.

CREATE TABLE tenants (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text COLLATE "C" NOT NULL UNIQUE,
  max_streams bigint NOT NULL,              -- -1 means no limit.
  expert_calls_per_second bigint NOT NULL,  -- -1 means no limit.
  weight float8 NOT NULL,
  is_suspended boolean NOT NULL
);

CREATE TABLE api_keys (
  hash bytea PRIMARY KEY,  -- SHA-256 of the key, which has 192 random bits.
  tenant_id bigint NOT NULL REFERENCES tenants,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON api_keys (tenant_id);

-- One row, which gateways poll. The version is random, so it also changes when
-- a backup is restored.
CREATE TABLE tenant_version (version uuid NOT NULL);
INSERT INTO tenant_version VALUES (gen_random_uuid());

CREATE FUNCTION change_tenant_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tenant_version SET version = gen_random_uuid();
  RETURN NULL;
END $$;

-- The row lock also serializes all changes of tenants and keys.
CREATE TRIGGER change_version BEFORE INSERT OR UPDATE OR DELETE ON tenants
  EXECUTE FUNCTION change_tenant_version();
CREATE TRIGGER change_version BEFORE INSERT OR UPDATE OR DELETE ON api_keys
  EXECUTE FUNCTION change_tenant_version();
