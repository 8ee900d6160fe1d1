# The ledger member in C++, and the fast failover

A model that had written none of this code checked it, on a machine with a load average of 70 to 150.

## Random faults

A generated deployment ran in four network namespaces. Each ledger host had a writer that inserted rows into its own server whenever that
was not in recovery, so a deposed primary was written to as well. Two tenants sent requests and streams through the gateway.

A round had 1 to 4 overlapping steps, most of them timed to a promotion. The faults were: kills of a host, a unit, Patroni or the postmaster; a power
cycle; a stop; pauses of a host, a unit or Patroni; cut links; one-way and partial partitions; and one old disk, with its etcd data.

| Members | Faults | Takeovers | Confirmed rows | Requests |
|---|---|---|---|---|
| New, before one or both of the fixes below | 106 | 33 | 48,188 | 7,550 |
| New, with both | 52 | 13 | 27,643 | 4,956 |
| One or two of 0.7.0 | 52 | 0 | 18,938 | 2,498 |

No checked row was lost, every round ended with a primary and two standbys, and every checked request had the usage that its client got. Two
runs also compared all 4,548 bills with the clients' record, broken streams included, and found no difference. One run ended early, without the
checks of its last round, because its writer recorded no more commits. The gateway completed 600 more requests meanwhile, so the ledger was not stuck; the cause
of the writer's stop is not known.

## A slow primary

Each case lasted 20 s, and none caused a takeover.

| Case | Longest gap between commits |
|---|---|
| The unit runs for 0.3 s after each pause of 0.5, 1.5 or 4 s | 1.5, 2.1, 5.0 s |
| The whole host does so after each pause of 0.9 s | 2.4 s |
| 5, 15 or 30% of its packets are lost in each direction | 0.2, 0.6, 4.6 s |
| Every etcd runs for 0.3 s after each pause of 0.9 or 3 s | 0.1 s in three runs, as with 0.7.0. In two runs at the highest load, 8 and 9 s, and the primary restarted |

## Bugs found and fixed

1. **A killed unit was often replaced only after the lease.** Its monitor dies just before PostgreSQL. A standby that probed in between saw a
   primary without the fence's marker, as of 0.7.0, and never reported the loss. The marker now counts until the server restarts. With the gap held open,
   the first commit came after 23.2 s, and now comes after 3.7 s.
2. **A frozen primary was replaced only after the lease.** After `wal_receiver_timeout`, the WAL receivers reconnect, and hang because the kernel accepts the
   connection. Such a receiver has no sender, which the takeover read as a second upstream. The gap was 23.5 s, and is now 11 to 14 s. The election rule is unchanged.

## The port and its tests

The monitor, observer, admission, promotion, guards, cloning, epochs and timeline handling were read beside the Python, and no dropped behavior was found.
The election model has the same steps and assertions, and every deleted unit test has a counterpart. The tests of object storage ignored the exit code of
the new command, so those that expect no change passed even if it did not run. They now check it.

## Open

- `test_a_crashed_postmaster_and_a_switchover_lose_nothing` failed in 2 of 5 runs, both with the fixes, although no takeover occurred. It expects the crashed primary
  to be promoted again, but that yielded to a standby with newer WAL, which was promoted within 1 s. The probable cause is that the standby had the start of a record, which the
  primary's recovery drops.
- One other test of `tests/replication` failed once, in a run that was ended before it printed the name. The likely ones passed when repeated. [Later loops](replication-test-loops.md) found possible causes.

## Not checked

- Lost unsynced writes, and five members.
- The etcd repair and the backup code were not compared line by line, and the random faults ran without a backup repository.
- Long round trips between members. By the code, the fence interrupts commits above about 0.25 s, and admits no standby while every quorum read of etcd takes over 0.6 s.
