-- The prompts of recent requests, in an order that puts those with a common prefix next
-- to each other. See prompt_prefixes.h. A prompt has a row for each block of 128 pages,
-- and only the last has a `stem`.
CREATE TABLE prompt_prefixes (
  tenant_id bigint NOT NULL,
  accepted_at timestamptz NOT NULL,
  choice_count integer NOT NULL,  -- 0 if the request has no output.
  id text COLLATE "C" NOT NULL,
  page_hashes bytea NOT NULL,  -- The hash before the block, and those of its pages.
  stem bytea,                  -- The tokens after these pages, without `suffix`.
  suffix bytea,                -- The last tokens, which a next turn may lack.
  spooled_tokens integer,      -- The longest output that a spool has reported,
  spooled_hash bigint          -- and its SpoolRecord::token_hash.
) WITH (autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_cost_limit = 300);
-- The indexes share no column, so no plan can scan one in place of the other.
CREATE INDEX ON prompt_prefixes (tenant_id, page_hashes, stem, accepted_at);
CREATE INDEX ON prompt_prefixes (id);
ALTER TABLE prompt_prefixes ALTER tenant_id SET STATISTICS 0, ALTER id SET STATISTICS 0,
  ALTER accepted_at SET STATISTICS 0,
  ALTER choice_count SET STATISTICS 0, ALTER page_hashes SET STATISTICS 0,
  ALTER stem SET STATISTICS 0, ALTER suffix SET STATISTICS 0,
  ALTER spooled_tokens SET STATISTICS 0, ALTER spooled_hash SET STATISTICS 0;

-- One row: expire_prefixes() has visited the streams that ended until this time.
CREATE TABLE prefix_expiry (ended_at timestamptz NOT NULL);
INSERT INTO prefix_expiry VALUES ('-infinity');

-- A PrefixMatch of prompt_prefixes.h.
CREATE TYPE prefix_match AS (
  item_number bigint, prompt_tokens integer, matched_tokens integer,
  recorded_tokens integer, renewal_age float8, tokens bytea, payload bytea,
  spooled_tokens integer, spooled_hash bigint);

DROP FUNCTION IF EXISTS accept_requests;
DROP FUNCTION IF EXISTS replay_deliveries;
DROP FUNCTION IF EXISTS take_over_requests;
DROP FUNCTION IF EXISTS record_resume_position;
