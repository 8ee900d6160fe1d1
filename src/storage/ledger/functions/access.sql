-- The preconditions that a gateway's transactions check, whatever it has cached.

CREATE OR REPLACE FUNCTION has_ledger_identity(ledger_ids bigint[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ledger_identities WHERE id = ANY (ledger_ids));
END $$;

CREATE OR REPLACE FUNCTION require_ledger_identity(ledger_ids bigint[])
RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT has_ledger_identity(ledger_ids) THEN
    RAISE 'the database holds another ledger than the one that this gateway has '
      'used; restore a backup of that one, or restart the gateway to use this one';
  END IF;
END $$;

-- Returns the API's error code if the key may not claim a request. An empty or
-- NULL `key_id` checks only the tenant. It takes no lock: a claim that reads
-- before a revocation commits is ordered before it.
CREATE OR REPLACE FUNCTION find_access_error(tenant bigint, key_id text)
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE
    WHEN key_id <> '' AND NOT EXISTS (
      SELECT FROM api_keys WHERE tenant_id = tenant AND get_key_id(hash) = key_id)
      THEN 'invalid_api_key'
    WHEN (SELECT is_suspended FROM tenants WHERE id = tenant)
      THEN 'tenant_suspended' END;
END $$;

-- The result of a claim that changed nothing: a row with an error and no request.
CREATE OR REPLACE FUNCTION build_refusal(item_number bigint, code text)
RETURNS request_result LANGUAGE plpgsql STABLE AS $$
DECLARE
  result request_result;
BEGIN
  result.item_number := item_number;
  result.error_code := convert_to(code, 'UTF8');
  RETURN result;
END $$;
