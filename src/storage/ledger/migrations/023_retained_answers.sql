-- Output that outlasts the resume window, and the size of each tenant's payloads.
-- See journal/design-stored-content.md.

ALTER TABLE payloads
  ADD tenant_id bigint,  -- NULL in earlier rows, which count toward no limit.
  ADD shared_id bytea,   -- If set, that shared payload follows `payload`.
  ADD should_retain_output boolean NOT NULL DEFAULT false;

-- The common suffix of the payloads of `request_ids`, until all are deleted.
CREATE TABLE shared_payloads (
  shared_id bytea PRIMARY KEY,
  tenant_id bigint NOT NULL,
  request_ids text[] COLLATE "C" NOT NULL,
  payload bytea NOT NULL
) WITH (autovacuum_vacuum_scale_factor = 0.05);
ALTER TABLE shared_payloads ALTER payload SET STORAGE EXTERNAL;

-- Accepts only append to payload_changes. Maintenance alone updates the totals.
CREATE TABLE payload_changes (
  tenant_id bigint NOT NULL,
  byte_count integer NOT NULL,
  shared_id bytea
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 5000);
CREATE TABLE payload_totals (
  tenant_id bigint PRIMARY KEY,
  byte_count bigint NOT NULL
) WITH (fillfactor = 25);

-- The delivered tokens of a request with should_retain_output, from the end of
-- its resume window until the end of the retention period.
CREATE TABLE retained_outputs (
  id text COLLATE "C" PRIMARY KEY,
  tenant_id bigint NOT NULL,
  created_time bigint NOT NULL,
  tokens bytea NOT NULL
);
CREATE INDEX ON retained_outputs (tenant_id);
CREATE INDEX ON retained_outputs (created_time);
