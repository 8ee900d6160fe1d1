-- Gateways and prefix caches know a tenant by its id, and outlive a restore that
-- rewinds the sequence. So ids follow the clock, in microseconds.
CREATE OR REPLACE FUNCTION advance_tenant_ids() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM setval('tenants_id_seq', greatest(
    last_value, (extract(epoch FROM clock_timestamp()) * 1e6)::bigint))
  FROM tenants_id_seq;
END $$;

-- True while import_tenants() changes rows, which it logs later.
CREATE OR REPLACE FUNCTION is_tenant_log_deferred()
RETURNS boolean LANGUAGE sql STABLE
  RETURN coalesce(current_setting('moeserve.defer_tenant_log', true) = 'on', false);

CREATE OR REPLACE FUNCTION log_tenant_change(tenant bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF is_tenant_log_deferred() THEN RETURN; END IF;
  INSERT INTO tenant_changes (version, tenant_id)
    SELECT version, tenant FROM tenant_version;
END $$;

-- A session that sets moeserve.write_deadline, in Unix microseconds, changes no
-- tenant or key after that time.
CREATE OR REPLACE FUNCTION change_tenant_version()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF is_tenant_log_deferred() THEN RETURN NULL; END IF;
  -- An import locks its rows before tenant_version, and this statement after it.
  IF TG_TABLE_NAME = 'tenants' AND TG_OP <> 'INSERT' THEN
    PERFORM pg_advisory_xact_lock_shared(hashtext('moeserve tenant rows'));
  END IF;
  UPDATE tenant_version SET version = gen_random_uuid();
  IF extract(epoch FROM clock_timestamp()) * 1e6 >
     nullif(current_setting('moeserve.write_deadline', true), '')::bigint THEN
    RAISE 'the deadline of this change has passed';
  END IF;
  IF TG_TABLE_NAME = 'tenants' AND TG_OP = 'INSERT' THEN
    PERFORM advance_tenant_ids();
  END IF;
  PERFORM log_tenant_change(NULL);
  -- A gateway that is further behind, as a new month could make it, reads all tenants.
  DELETE FROM tenant_changes
    WHERE number < (SELECT max(number) - 100000 FROM tenant_changes);
  RETURN NULL;
END $$;

-- Gives a new version to each setting whose argument is not NULL, even if its value
-- stays the same. A restore keeps the value with the higher version.
CREATE OR REPLACE FUNCTION advance_setting_versions(
  versions jsonb, stream_limit bigint, rate bigint, weight float8, suspension boolean,
  cap bigint)
RETURNS jsonb LANGUAGE sql RETURN versions || (
  SELECT coalesce(jsonb_object_agg(name, greatest(
    (versions -> name)::bigint + 1, (extract(epoch FROM clock_timestamp()) * 1e6)::bigint)), '{}')
  FROM (VALUES ('max_streams', stream_limit IS NOT NULL),
               ('expert_calls_per_second', rate IS NOT NULL),
               ('weight', weight IS NOT NULL), ('is_suspended', suspension IS NOT NULL),
               ('monthly_expert_calls', cap IS NOT NULL)) AS settings (name, is_set)
  WHERE is_set);

-- A new cap applies at once, without waiting for update_caps().
CREATE OR REPLACE FUNCTION record_tenant_change()
RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  -- The quotas of a new tenant may be defaults, so they lose to those of a backup.
  initial_version bigint := -extract(epoch FROM clock_timestamp()) * 1e6;
BEGIN
  IF NEW.monthly_expert_calls < 0 THEN
    NEW.is_cap_reached := false;
  ELSIF NEW.monthly_expert_calls IS DISTINCT FROM OLD.monthly_expert_calls THEN
    NEW.is_cap_reached := NEW.monthly_expert_calls <= count_monthly_calls(NEW.id);
  END IF;
  IF NOT NEW.is_suspended THEN NEW.deleted_at := NULL; END IF;
  IF TG_OP = 'UPDATE' THEN
    NEW.setting_versions := advance_setting_versions(
      NEW.setting_versions, nullif(NEW.max_streams, OLD.max_streams),
      nullif(NEW.expert_calls_per_second, OLD.expert_calls_per_second),
      nullif(NEW.weight, OLD.weight),
      CASE WHEN NEW.deleted_at IS DISTINCT FROM OLD.deleted_at THEN true
           ELSE nullif(NEW.is_suspended, OLD.is_suspended) END,
      nullif(NEW.monthly_expert_calls, OLD.monthly_expert_calls));
  ELSIF NEW.setting_versions IS NULL THEN
    NEW.setting_versions := advance_setting_versions(
      jsonb_build_object('max_streams', initial_version, 'weight', initial_version,
                         'expert_calls_per_second', initial_version),
      NULL, NULL, NULL, nullif(NEW.is_suspended, false),
      nullif(NEW.monthly_expert_calls, -1));
  END IF;
  PERFORM log_tenant_change(NEW.id);
  RETURN NEW;
END $$;

CREATE OR REPLACE FUNCTION record_tenant_deletion()
RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM api_keys WHERE tenant_id = NEW.id;
  PERFORM revoke_discarded_keys(NEW.id, NULL);
  INSERT INTO tenant_deletions VALUES (NEW.id, clock_timestamp(), ARRAY(
    SELECT key_id FROM revoked_api_keys WHERE tenant_id = NEW.id));
  RETURN NULL;
END $$;

-- Inserts the tenants that have a key hash, and updates the others. NULL keeps a
-- setting, or selects its default. Revocations need the lock on tenant_version,
-- so it comes last. At most one import at a time holds or awaits it.
CREATE OR REPLACE FUNCTION import_tenants(
  names text[], stream_limits bigint[], rates bigint[], weights float8[],
  suspensions boolean[], caps bigint[], default_streams bigint,
  default_rate bigint, default_weight float8, default_cap bigint,
  key_hashes bytea[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changed_ids bigint[];
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('moeserve import'));
  PERFORM advance_tenant_ids();
  PERFORM set_config('moeserve.defer_tenant_log', 'on', true);
  WITH items AS (
    SELECT * FROM unnest(names, stream_limits, rates, weights, suspensions, caps,
                         key_hashes) WITH ORDINALITY AS items (
      new_name, new_streams, new_rate, new_weight, new_suspension, new_cap,
      key_hash, number)
  ), inserted AS (
    INSERT INTO tenants (name, max_streams, expert_calls_per_second, weight,
                         is_suspended, monthly_expert_calls)
    SELECT new_name, coalesce(new_streams, default_streams),
           coalesce(new_rate, default_rate), coalesce(new_weight, default_weight),
           coalesce(new_suspension, false), coalesce(new_cap, default_cap)
    FROM items WHERE key_hash <> '' ORDER BY number
    RETURNING id, name)
  INSERT INTO api_keys
    SELECT key_hash, id FROM inserted JOIN items ON name = new_name;
  PERFORM pg_advisory_xact_lock(hashtext('moeserve tenant rows'));
  UPDATE tenants SET
    max_streams = coalesce(new_streams, max_streams),
    expert_calls_per_second = coalesce(new_rate, expert_calls_per_second),
    weight = coalesce(new_weight, weight),
    is_suspended = coalesce(new_suspension, is_suspended),
    monthly_expert_calls = coalesce(new_cap, monthly_expert_calls),
    setting_versions = advance_setting_versions(
      setting_versions, new_streams, new_rate, new_weight, new_suspension, new_cap)
  FROM unnest(names, stream_limits, rates, weights, suspensions, caps, key_hashes)
    AS items (new_name, new_streams, new_rate, new_weight, new_suspension, new_cap,
              key_hash)
  WHERE name = new_name AND key_hash = '';
  changed_ids := ARRAY(SELECT id FROM tenants WHERE name = ANY (names));
  PERFORM set_config('moeserve.defer_tenant_log', '', true);
  -- Its trigger takes the lock even if no row matches.
  DELETE FROM api_keys WHERE false;
  INSERT INTO tenant_changes (version, tenant_id)
    SELECT version, unnest(changed_ids) FROM tenant_version;
END $$;
