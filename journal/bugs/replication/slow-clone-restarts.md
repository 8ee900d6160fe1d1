# A clone over a slow link restarted for ever

**Found by** the ledger's developer, a model, from the suspicion that a long clone is repeated.

**How it showed.** An empty member cloned over a link of 500 kB/s, while the primary wrote 5 MB of WAL every 40 s, a quarter of that
bandwidth. Each burst ended the clone with `terminating walsender process due to replication timeout`: 10 clones in 366 s, and no standby.
At 1,250 kB/s with a shorter queue, two clones of about 3 minutes succeeded.

**Cause.** `wal_sender_timeout` is 5 s, but `pg_basebackup` reports only every 10 s unless a keepalive asks for a reply. That keepalive
waits behind the WAL in the socket's buffer.

**A wrong guess** was the monitor's rule of 40 s without progress. Its timer runs during a clone, but Patroni refuses a second one meanwhile,
and the replay afterwards counts as progress.

**Fix.** `--status-interval=1`. The same case then needs one clone, of 195 s. A longer timeout for clones would instead keep the slot of
a lost host in use for that long.

**Test.** `test_a_clone_survives_a_backlog_of_wal`.

**Cost.** One small message per second during a clone. A member still clones again if it falls behind by over `max_slot_wal_keep_size` before it streams.
