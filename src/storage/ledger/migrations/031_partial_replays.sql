-- The spool file keeps deliveries of requests that the ledger lacked at the replay.
-- A restore can add those requests, and the next replay then raises their bills.
ALTER TABLE replayed_leases ADD is_partial boolean NOT NULL DEFAULT false;

DROP FUNCTION IF EXISTS record_replayed_lease(bigint);
