# Two versions of a WAL segment stopped archiving

**Found by** the failover tester, a model. Every push failed with pgBackRest's error 45, and a restore exited with 0 without any
later commit.

| Trigger | Cause | Fix |
|---|---|---|
| A partition, and later a crash of the primary | Members hold different versions of the segment in which a timeline ends. Patroni deleted the status files, so a second version was queued | Only segments of the current history are pushed. The next timeline has a copy of that segment's valid part |
| `accept-data-loss` on a member that had missed a failover | PostgreSQL takes the first timeline number for which it has no history file | Each promotion reserves a number above those in etcd and in the repositories, and writes empty history files for the skipped ones |

The reservation also covers a primary that nobody followed and that lost its disk. If a conflict still occurs, it is recorded as a
gap and blocks nothing.

**Tests.** `test_accepted_loss_takes_an_unused_timeline`, and `test_backup_rules.py`.

**Cost.** With backups, a promotion waits for `pgbackrest info`, for at most 3 s.
