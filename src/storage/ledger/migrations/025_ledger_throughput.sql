-- With data checksums, vacuum logs an image of each page that it first visits
-- after a checkpoint, and commits queue behind those. So it visits new pages
-- early and slowly. See journal/design/ledger-throughput.md.
ALTER TABLE payloads SET (autovacuum_vacuum_cost_limit = 300,
  autovacuum_vacuum_insert_scale_factor = 0, autovacuum_vacuum_insert_threshold = 10000);
ALTER TABLE streams SET (autovacuum_vacuum_cost_limit = 300);

-- Until this time, the tenant's accepts get only allowances; see allocate_budget().
ALTER TABLE allowances ADD exclusive_until timestamptz;
DROP FUNCTION IF EXISTS issue_grants;
