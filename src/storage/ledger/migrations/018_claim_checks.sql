-- The ledger's identity, and the check of the key in each claim.

-- A restore keeps the ids of both copies, and nothing deletes one. The first is
-- derived from stored data, so that every backup of a ledger migrates to it.
CREATE TABLE ledger_identities (id bigint PRIMARY KEY);
INSERT INTO ledger_identities
  SELECT extract(epoch FROM applied_at) * 1000000 FROM migrations WHERE version = 1;

CREATE INDEX ON api_keys (tenant_id, get_key_id(hash));
DROP INDEX api_keys_tenant_id_idx;

DROP FUNCTION take_over_requests(bigint, text[], bigint[], bigint[]);
DROP FUNCTION raise_position, bill_after_resume_window;
