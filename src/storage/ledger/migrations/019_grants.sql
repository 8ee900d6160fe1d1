-- Capped tenants reserve calls before they are delivered. See
-- journal/design-escrow.md.

-- Maintenance calls the dropped function.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- One row for each unsettled ownership of a capped tenant. Its owner delivers no
-- position from `token_count` on. A writer locks the row in `streams` first.
CREATE TABLE grants (
  request_id text COLLATE "C" NOT NULL,
  epoch integer NOT NULL,
  tenant_id bigint NOT NULL,
  lease_id bigint NOT NULL,
  claim_id bigint NOT NULL,
  token_count integer NOT NULL DEFAULT 0,
  cap bigint,  -- The tenant's monthly_expert_calls when it was granted.
  renewal_number bigint NOT NULL DEFAULT 0,  -- Orders the owner's renewals.
  renewed_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (request_id, epoch)
) WITH (fillfactor = 50, autovacuum_vacuum_cost_limit = 1000);
CREATE INDEX ON grants (tenant_id);

-- Reserved calls that belong to no request yet. A transaction draws from a row
-- that no other has locked, so grants far below a cap wait for nothing. Any row
-- may be deleted at any time.
CREATE TABLE allowances (
  tenant_id bigint NOT NULL,
  id uuid NOT NULL DEFAULT gen_random_uuid(),
  -- A row is usable from this month on, while its tenant is unchanged.
  month_start bigint NOT NULL,
  tenant_xmin xid NOT NULL,
  call_count bigint NOT NULL,
  PRIMARY KEY (tenant_id, id)
) WITH (fillfactor = 20);

-- The items with one `delivery_number` are granted together or not at all.
CREATE TYPE grant_request AS (
  request_id text, epoch integer, delivery_number bigint,
  required_tokens integer, max_tokens integer
);

INSERT INTO grants (request_id, epoch, tenant_id, lease_id, claim_id)
  SELECT id, epoch, tenant_id, lease_id, claim_id
  FROM streams JOIN requests USING (id)
  WHERE ended_at IS NULL AND lease_id IS NOT NULL
    AND tenant_id IN (SELECT id FROM tenants WHERE monthly_expert_calls >= 0);

DROP FUNCTION sum_spending;
DROP FUNCTION accept_requests(
  bigint, text[], bigint[], bigint[], bigint[], bigint[], bigint[], integer[],
  integer[], bigint[], bigint[], bytea[], bytea[], bytea[], text[]);
