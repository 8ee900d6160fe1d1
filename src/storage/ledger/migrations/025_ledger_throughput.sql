-- With data checksums, vacuum logs an image of each page that it first visits
-- after a checkpoint, and commits queue behind those. So it visits new pages
-- early and slowly. See journal/design/ledger-throughput.md.
ALTER TABLE payloads SET (autovacuum_vacuum_cost_limit = 300,
  autovacuum_vacuum_insert_scale_factor = 0, autovacuum_vacuum_insert_threshold = 10000);
ALTER TABLE streams SET (autovacuum_vacuum_cost_limit = 300);

-- Until this time, the tenant's accepts get only allowances; see allocate_budget().
ALTER TABLE allowances ADD exclusive_until timestamptz;
DROP FUNCTION IF EXISTS issue_grants;

-- While ANALYZE holds its snapshot, no checkpoint's space is reused. These targets
-- make it read 3,000 pages instead of 30,000; no plan depends on finer statistics.
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN
    SELECT attrelid::regclass AS table_name, attname FROM pg_attribute
    WHERE attrelid = ANY ('{streams, payloads, grants, requests}'::regclass[])
      AND attnum > 0 AND NOT attisdropped
  LOOP
    EXECUTE format('ALTER TABLE %s ALTER %I SET STATISTICS 10', item.table_name, item.attname);
  END LOOP;
END $$;
