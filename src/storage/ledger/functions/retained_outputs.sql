-- Copies the tokens of those of the requests `ids` that have
-- should_retain_output, before their streams and payloads are deleted.
CREATE OR REPLACE FUNCTION retain_outputs(ids text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  retained_ids text[] := ARRAY(
    SELECT id FROM payloads WHERE id = ANY (ids) AND should_retain_output);
BEGIN
  INSERT INTO retained_outputs
    SELECT id, tenant_id, created_time, tokens
    FROM requests, LATERAL (
      SELECT tokens || recent_tokens AS tokens FROM streams
      WHERE streams.id = requests.id LIMIT 1) AS stream
    WHERE id = ANY (retained_ids) AND tokens <> ''
      AND NOT is_content_deleted(requests)
  ON CONFLICT (id) DO UPDATE SET tokens = excluded.tokens
    WHERE length(excluded.tokens) > length(retained_outputs.tokens);
END $$;

-- Deletes the outputs past `retention` and returns their number.
CREATE OR REPLACE FUNCTION delete_expired_outputs(
  retention interval, row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  end_time bigint := floor(extract(epoch FROM now() - retention));
  row_count integer;
BEGIN
  DELETE FROM retained_outputs WHERE id = ANY (ARRAY(
    SELECT id FROM retained_outputs WHERE created_time < end_time
    ORDER BY created_time LIMIT row_limit));
  GET DIAGNOSTICS row_count = ROW_COUNT;
  RETURN row_count;
END $$;

-- Deletes the outputs of tenant deletions whose purge is not done, and returns
-- their number.
CREATE OR REPLACE FUNCTION purge_deleted_outputs(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  row_count integer;
BEGIN
  DELETE FROM retained_outputs WHERE id = ANY (ARRAY(
    SELECT id FROM retained_outputs
    WHERE tenant_id = ANY (ARRAY(
        SELECT tenant_id FROM tenant_deletions WHERE purge_state <> 'done'))
      AND is_content_deleted(read_request(id))
    LIMIT row_limit));
  GET DIAGNOSTICS row_count = ROW_COUNT;
  RETURN row_count;
END $$;
