-- A lookup finds a prompt among any number of others that differ only in their suffix.
DROP INDEX prompt_prefixes_tenant_id_page_hashes_stem_accepted_at_idx;
CREATE INDEX ON prompt_prefixes (tenant_id, page_hashes, stem, suffix, accepted_at);

DROP FUNCTION IF EXISTS find_longest_key;
DROP FUNCTION IF EXISTS match_earlier_prompts;

-- The exceptions to `write_delay`: another session's lock delays their writes further.
ALTER TABLE leases ADD locked_request_ids text[] NOT NULL DEFAULT '{}';
DROP FUNCTION IF EXISTS poll_notices;
