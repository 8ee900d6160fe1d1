-- When the client of a resume that the quota has refused was told to retry. The
-- resume window starts no earlier.
ALTER TABLE streams ADD COLUMN retry_at timestamptz;
