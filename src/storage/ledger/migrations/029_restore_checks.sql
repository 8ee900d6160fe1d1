-- What a restore needs to unite two copies in any order, and the steps of the clock. See
-- journal/design/restore-checks.md.

-- Maintenance locks the same tables in another order.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- The Unix microseconds at which each setting was last set, by column name; see
-- advance_setting_versions(). The existing quotas were in force at the last renewal.
-- Caps and suspensions get no version, so a restore keeps the more restrictive ones.
DO $$ BEGIN
  EXECUTE format('ALTER TABLE tenants ADD setting_versions jsonb DEFAULT %L', (
    SELECT jsonb_object_agg(name, version)
    FROM unnest('{max_streams, expert_calls_per_second, weight}'::text[]) AS name,
         (SELECT coalesce(extract(epoch FROM max(renewed_at)) * 1e6, 0)::bigint
          FROM leases) AS renewals (version)));
END $$;
ALTER TABLE tenants ALTER setting_versions DROP DEFAULT;

ALTER TABLE retention_settings ADD set_at timestamptz;  -- By `moeserve retention`.

-- Kept for the retention period, since a backup may have the request.
CREATE TABLE undone_accepts (
  id text COLLATE "C" NOT NULL,
  claim_id bigint NOT NULL,
  created_time bigint NOT NULL,
  PRIMARY KEY (id, claim_id)
);
CREATE INDEX ON undone_accepts (created_time);

-- A restore that `marks_unbilled` adds a row without `billed_tokens` for each request
-- that has no bill yet. So a first bill without a row is that of a later accept. Such a
-- request is `always_retained`: every copy that has billed it has its row.
ALTER TABLE restores ADD marks_unbilled boolean NOT NULL DEFAULT false;
ALTER TABLE retained_bills ALTER billed_tokens DROP NOT NULL,
  ADD is_always_retained boolean NOT NULL DEFAULT false,
  ADD base_tokens integer;  -- Those that were billed before the row was inserted.

-- The quarters of an hour whose requests a restore may have billed too little.
CREATE TABLE unproven_periods (
  tenant_id bigint NOT NULL,
  start_time bigint NOT NULL,
  max_missing_calls bigint NOT NULL,
  id uuid PRIMARY KEY DEFAULT gen_random_uuid()
);

-- The jumps of the clock between two runs of maintenance, until an operator confirms
-- them. A downtime looks the same.
CREATE TABLE clock_steps (
  number bigint PRIMARY KEY,
  end_time timestamptz NOT NULL,  -- What the clock showed after it.
  seconds float8 NOT NULL         -- Negative for a step back.
);
