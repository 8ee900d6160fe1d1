-- Tenant ids, revocations and deletions that stay valid across a restore,
-- changes of keys that read only after they have their lock, and the order of
-- listing and archiving requests.

-- Maintenance locks the same tables in another order.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- Gateways and prefix caches know a tenant by its id, and outlive a restore that
-- rewinds the sequence. So ids follow the clock, in microseconds.
CREATE FUNCTION advance_tenant_ids() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM setval('tenants_id_seq', greatest(
    last_value, (extract(epoch FROM clock_timestamp()) * 1e6)::bigint))
  FROM tenants_id_seq;
END $$;

-- True while import_tenants() changes rows, which it logs later.
CREATE FUNCTION is_tenant_log_deferred() RETURNS boolean LANGUAGE sql STABLE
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
  DELETE FROM tenant_changes
    WHERE number < (SELECT max(number) - 10000 FROM tenant_changes);
  RETURN NULL;
END $$;

-- Inserts the tenants that have a key hash, and updates the others. NULL keeps a
-- setting, or selects its default. Revocations need the lock on tenant_version,
-- so it comes last. At most one import at a time holds or awaits it.
CREATE FUNCTION import_tenants(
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
    monthly_expert_calls = coalesce(new_cap, monthly_expert_calls)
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

CREATE INDEX ON revoked_api_keys (key_id, tenant_id);

CREATE FUNCTION is_key_revoked(tenant bigint, id text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM revoked_api_keys
                 WHERE key_id = id AND tenant_id = tenant);
END $$;

-- Revokes the key `id`, or with NULL all keys, among those of the tenant that a
-- point-in-time restore has discarded, since another restore can bring them back.
-- deploy/ledger_member/restrictions.sql creates the table.
CREATE FUNCTION revoke_discarded_keys(tenant bigint, id text)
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
CREATE FUNCTION add_api_key(key_hash bytea, tenant bigint,
                            should_revoke_others boolean)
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
CREATE FUNCTION revoke_api_key(tenant bigint, id text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM api_keys WHERE tenant_id = tenant AND get_key_id(hash) = id;
  PERFORM revoke_discarded_keys(tenant, id);
  RETURN is_key_revoked(tenant, id);
END $$;

-- Unlike tenants.deleted_at, a row outlasts the end of the suspension.
CREATE TABLE tenant_deletions (
  tenant_id bigint NOT NULL,
  deleted_at timestamptz NOT NULL,
  key_ids text[] NOT NULL,  -- Every key that the tenant had until then.
  -- 'scanning' becomes 'done' at the end of the scan of `streams` in progress.
  purge_state text NOT NULL DEFAULT 'pending'
    CHECK (purge_state IN ('pending', 'scanning', 'done'))
);
CREATE INDEX ON tenant_deletions (tenant_id);
CREATE INDEX ON tenant_deletions (tenant_id) WHERE purge_state <> 'done';

INSERT INTO tenant_deletions
  SELECT id, deleted_at, ARRAY(SELECT key_id FROM revoked_api_keys
                               WHERE tenant_id = tenants.id)
  FROM tenants WHERE deleted_at IS NOT NULL;
-- A point-in-time restore to an earlier schema has stored the later deletions.
DO $$ BEGIN
  IF to_regclass('discarded_records') IS NULL THEN RETURN; END IF;
  INSERT INTO tenant_deletions
    SELECT id, deletion.deleted_at, key_ids
    FROM (SELECT item FROM discarded_records WHERE kind = 'deletions') AS records,
         jsonb_to_record(item)
           AS deletion (name text, deleted_at timestamptz, key_ids text[])
         JOIN tenants USING (name);
END $$;
UPDATE tenant_maintenance SET purge_cursor = NULL;

CREATE FUNCTION record_tenant_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM api_keys WHERE tenant_id = NEW.id;
  PERFORM revoke_discarded_keys(NEW.id, NULL);
  INSERT INTO tenant_deletions VALUES (NEW.id, clock_timestamp(), ARRAY(
    SELECT key_id FROM revoked_api_keys WHERE tenant_id = NEW.id));
  RETURN NULL;
END $$;
CREATE TRIGGER record_deletion AFTER UPDATE OF deleted_at ON tenants
  FOR EACH ROW WHEN (NEW.deleted_at IS NOT NULL)
  EXECUTE FUNCTION record_tenant_deletion();

-- The key tells whether a request precedes a deletion, even if a gateway accepts
-- it just after that. Only a request without a key_id is judged by its time.
CREATE FUNCTION is_content_deleted(request requests)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tenant_deletions WHERE tenant_id = request.tenant_id
      AND CASE WHEN (SELECT tenants.deleted_at IS NOT NULL FROM tenants
                     WHERE id = request.tenant_id) THEN true
               WHEN request.key_id <> '' THEN request.key_id = ANY (key_ids)
               ELSE request.created_time <= extract(epoch FROM deleted_at) + 1
          END);
END $$;

-- Deleted content is unreadable even before it is purged.
CREATE OR REPLACE FUNCTION get_request(
  item_number bigint, request_id text, with_tokens boolean,
  with_payload boolean)
RETURNS request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  request requests := read_request(request_id);
  stream streams;
  content bytea;
BEGIN
  IF request.id IS NULL THEN RETURN NULL; END IF;
  SELECT * INTO stream FROM streams WHERE id = request_id;
  IF (with_tokens OR with_payload) AND is_content_deleted(request) THEN
    RETURN build_request_result(item_number, request, false,
                                stream.is_cancel_requested, NULL, NULL);
  END IF;
  IF with_payload THEN
    SELECT payload INTO content FROM payloads WHERE id = request_id;
  END IF;
  RETURN build_request_result(
    item_number, request, stream.id IS NOT NULL, stream.is_cancel_requested,
    CASE WHEN with_tokens THEN stream.tokens || stream.recent_tokens END,
    content);
END $$;

-- Purges deleted prompts and tokens. It scans `streams` until a scan that starts
-- 10 s after the deletion, when gateways accept nothing more, finds no running
-- request. Returns the number of streams that it has read.
CREATE OR REPLACE FUNCTION purge_deleted_tenants(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  last_id text := (SELECT purge_cursor FROM tenant_maintenance);
  ids text[];
  request requests;
BEGIN
  IF last_id IS NULL THEN
    UPDATE tenant_deletions SET purge_state = CASE
        WHEN deleted_at < now() - interval '10 s' THEN 'scanning' ELSE 'pending' END
      WHERE purge_state <> 'done';
    IF NOT FOUND THEN RETURN 0; END IF;
    last_id := '';
  END IF;
  ids := ARRAY(SELECT id FROM streams WHERE id > last_id
               ORDER BY id LIMIT row_limit);
  FOR request IN
    SELECT * FROM requests WHERE id = ANY (ids) AND is_content_deleted(requests)
  LOOP
    PERFORM FROM streams WHERE id = request.id AND ended_at IS NOT NULL
      FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
      DELETE FROM streams WHERE id = request.id;
      DELETE FROM payloads WHERE id = request.id;
    ELSE
      UPDATE tenant_deletions SET purge_state = 'pending'
        WHERE tenant_id = request.tenant_id AND purge_state <> 'pending';
    END IF;
  END LOOP;
  IF ids[row_limit] IS NULL THEN
    UPDATE tenant_deletions SET purge_state = 'done'
      WHERE purge_state = 'scanning';
  END IF;
  UPDATE tenant_maintenance SET purge_cursor = ids[row_limit];
  RETURN cardinality(ids);
END $$;

-- Ends running streams that have the lease `owner_lease_id`, although its gateway
-- does not own them, because a restore or a loss has undone their settlements.
CREATE FUNCTION end_orphaned_streams(owner_lease_id bigint, ids text[],
                                     epochs integer[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
BEGIN
  FOR item IN SELECT * FROM unnest(ids, epochs) AS items (id, epoch) LOOP
    SELECT * INTO stream FROM streams
      WHERE id = item.id AND epoch = item.epoch AND lease_id = owner_lease_id
        AND ended_at IS NULL
      FOR UPDATE SKIP LOCKED;
    CONTINUE WHEN NOT FOUND;
    PERFORM end_without_owner(stream);
    UPDATE streams SET lease_id = NULL WHERE id = item.id;
  END LOOP;
END $$;

-- The part of a request id after its prefix, which starts with the time.
CREATE FUNCTION get_id_suffix(id text) RETURNS text LANGUAGE sql IMMUTABLE
  AS $$ SELECT right(id, 32) $$;

-- As list_requests(), whose callers in 0.6.0 sort each page by the whole id, but
-- also newest first within a second.
CREATE FUNCTION list_newest_requests(tenant bigint, key text, period_start bigint,
                                     cursor_time bigint, cursor_id text,
                                     row_limit integer)
RETURNS SETOF requests LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
BEGIN
  RETURN QUERY
    WITH archived AS NOT MATERIALIZED (
      SELECT (convert_from_archived(archived_requests)).* FROM archived_requests
      WHERE tenant_id = tenant
        AND created_time BETWEEN period_start AND cursor_time
        AND (created_time, get_id_suffix(id))
            < (cursor_time, get_id_suffix(cursor_id)))
    SELECT * FROM (
      (SELECT * FROM requests
       WHERE tenant_id = tenant AND (key IS NULL OR key_id = key)
         AND created_time BETWEEN period_start AND cursor_time
         AND (created_time, get_id_suffix(id))
             < (cursor_time, get_id_suffix(cursor_id))
       ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit)
      UNION ALL
      (SELECT * FROM archived WHERE key IS NULL
       ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit)
      UNION ALL
      (SELECT * FROM archived WHERE key IS NOT NULL AND key_id = key
       ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit)) AS pages
    ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit;
END $$;

-- Visits each request before `end_time` once, in whole seconds. One that has a
-- stream or an idempotency key stays until the retention period ends. So the
-- visits stay 5 minutes behind the deletion of streams, which can have a backlog.
-- Returns true if work remains.
CREATE OR REPLACE FUNCTION archive_recent_requests(end_time bigint,
                                                   row_limit integer)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  batch_start bigint := (SELECT next_created_time FROM archive_state);
  batch_end bigint;
BEGIN
  end_time := least(end_time, (
    SELECT extract(epoch FROM min(ended_at) - interval '5 min') FROM streams));
  batch_end := least(end_time, (
    SELECT created_time + 1 FROM requests
    WHERE created_time >= batch_start AND created_time < end_time
    ORDER BY created_time OFFSET row_limit LIMIT 1));
  IF batch_end <= batch_start THEN RETURN false; END IF;
  PERFORM archive_requests(ARRAY(
    SELECT id FROM requests WHERE idempotency_hash IS NULL
      AND created_time >= batch_start AND created_time < batch_end));
  UPDATE archive_state SET next_created_time = batch_end;
  RETURN batch_end < end_time;
END $$;
