-- Retention values that belong to the ledger, and the evidence for final usage.

-- Maintenance locks the same tables in another order.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- See get_expiry_delay().
CREATE TABLE retention_settings (
  name text PRIMARY KEY,
  duration interval NOT NULL,
  adoption_end timestamptz NOT NULL
);

-- Each running gateway reports its values before anything else expires.
UPDATE maintenance_clock
  SET paused_until = greatest(paused_until, clock_timestamp() + interval '10 s')
  WHERE EXISTS (SELECT FROM leases);

DROP FUNCTION maintain_ledger, maintain_archive;

-- Now also has the ownerships that a cancel or the resume window has ended, and
-- keeps them as long as their requests.
ALTER TABLE superseded_owners ADD claim_id bigint;
CREATE INDEX ON superseded_owners (superseded_at);

-- The leases of the exited gateways whose spool files are committed.
CREATE TABLE replayed_leases (
  lease_id bigint PRIMARY KEY,
  replayed_at timestamptz NOT NULL DEFAULT now()
);
