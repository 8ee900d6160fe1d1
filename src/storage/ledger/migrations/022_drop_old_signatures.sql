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
