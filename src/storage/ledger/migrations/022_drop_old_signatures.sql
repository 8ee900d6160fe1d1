-- Programs before 0.7.0 know fewer than 17 migrations, so this row makes them
-- refuse the ledger. What only they use is dropped.
INSERT INTO migrations VALUES (17) ON CONFLICT DO NOTHING;

DROP FUNCTION IF EXISTS
  accept_requests(bigint, text[], bigint[], bigint[], bigint[], bigint[],
                  bigint[], integer[], integer[], bigint[], bigint[], bytea[],
                  bytea[], bytea[]),
  claim_leadership(bigint, text, interval),
  list_requests(bigint, text, bigint, bigint, text, integer),
  run_maintenance(interval, interval, interval, interval);

ALTER TABLE archive_state DROP paused_until;

DELETE FROM leadership WHERE model_fingerprint IS NULL;
ALTER TABLE leadership DROP is_original, ALTER model_fingerprint SET NOT NULL;

-- The server ends the session of a lost host, and so releases its locks. These
-- defaults are for pg_dump, which runs no SET of ours, and whose startup options
-- PgBouncer refuses. It may stop reading while it writes its file.
DO $$ BEGIN
  EXECUTE format('
    ALTER ROLE SESSION_USER IN DATABASE %1$I SET tcp_keepalives_idle = 10;
    ALTER ROLE SESSION_USER IN DATABASE %1$I SET tcp_keepalives_interval = 2;
    ALTER ROLE SESSION_USER IN DATABASE %1$I SET tcp_user_timeout = 60000',
    current_database());
END $$;
