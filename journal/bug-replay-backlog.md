# Commits wait for a standby's replay backlog (open)

Found by the failover tester, a model. One standby was down, and the other was 40 MiB behind in its replay. After 6 s without packets, commits
resumed only when the backlog had been replayed, 10 to 16 s later.

## Cause

The replication connection times out after 5 s, and PostgreSQL starts a new WAL receiver only when its replay runs out of WAL.

| Option | Result |
|---|---|
| Longer `wal_sender_timeout` and `wal_receiver_timeout` | Not built. It covers only short interruptions, and a shutdown of the primary waits that long for a lost standby |
| `synchronous_commit = remote_apply` | Not built. Commits would then wait for the backlog at every loss of the faster standby |
| Bridge the interval with `pg_receivewal` | Not built. Its WAL would be a copy that the election does not see |

`test_the_only_standby_reconnects_while_it_has_a_replay_backlog` is expected to fail.
