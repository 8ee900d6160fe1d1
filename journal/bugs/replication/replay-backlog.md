# Commits wait for a standby's replay backlog (open)

Found by the failover tester, a model. One standby was down, and the other was 40 MiB behind in its replay. After 6 s without packets, commits
resumed only when the backlog had been replayed, 10 to 16 s later.

## Cause

The replication connection times out after 5 s, and PostgreSQL starts a new WAL receiver only when its replay runs out of WAL.

Two fixes were built. Each passes the tester's script, and each stalls commits in a more common case, so neither was kept. Seconds until a request
succeeds after the fault has ended, one run each:

| Option | One standby; backlog; 6 s without packets | One standby; no backlog; 15 s without packets | Two standbys; the one without a backlog crashes |
|---|---|---|---|
| Today | 20.9 | 0.2 | 0.1 |
| `wal_sender_timeout` and `wal_receiver_timeout` of 60 s | 0.9 | **11.9**, in TCP's retransmission backoff | |
| `synchronous_commit = remote_apply` | 0.6 | | **17.8**, after a single fault |

My first trial of `remote_apply` changed nothing, because each client session sets `synchronous_commit` itself. Bridging the interval with
`pg_receivewal` was not built: its WAL would be a copy that the election does not see.

`test_the_only_standby_reconnects_while_it_has_a_replay_backlog` is expected to fail.
