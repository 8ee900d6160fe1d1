-- A repeat may find its work done by a commit that is not yet replicated. A WAL
-- record makes its own commit wait for the replicas, and so for that one too.
CREATE OR REPLACE FUNCTION require_replication()
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_logical_emit_message(true, 'moeserve', '');
END $$;
