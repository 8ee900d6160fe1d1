-- What a restore needs to unite two copies of a ledger that have diverged, because
-- one continued from a backup after a loss. See journal/design-restore-union.md.

-- One row for each restore. Kept permanently.
CREATE TABLE restores (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  -- A copy without this row may have other final periods from this time on.
  fork_time bigint NOT NULL,
  -- It shares no request, and no quarter of an hour, from this time on.
  end_time bigint NOT NULL
);
CREATE INDEX ON restores (end_time);

-- The bills that were raised after a restore, of requests from before its end_time.
-- Kept permanently, since a backup of the lost copy may bill the same requests.
CREATE TABLE retained_bills (
  id text COLLATE "C" PRIMARY KEY,
  tenant_id bigint NOT NULL,
  created_time bigint NOT NULL,
  prompt_calls bigint NOT NULL,
  prompt_tokens integer NOT NULL,
  cached_tokens integer NOT NULL,
  calls_per_token integer NOT NULL,
  billed_tokens integer NOT NULL
);
