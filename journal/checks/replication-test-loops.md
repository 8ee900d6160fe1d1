# Loops of the replication tests on busy cores

A developer, a model, ran three to seven ledgers at once on four cores, to find the causes of intermittent failures.

| What ran | Result |
|---|---|
| `test_a_standby_takes_over_from_a_primary_that_cannot_open_connections`, before the fixes | 4 passes. One failure with seven ledgers: a successor was elected, but not by a takeover. Five runs were aborted at that load |
| The same, with [both](../bugs/replication/sql-error-ends-caught-up-marker.md) [fixes](../bugs/replication/candidate-yields-to-deposed-primary.md) | No failure in over 12 runs |
| The tests of `tests/replication` that start members, once | One failure, below. No expected failure passed |
| The replication tester's script for [packet loss on etcd's leader](../bugs/replication/lossy-etcd-leader.md), which had failed once after the port | No demotion in 40 trials; the longest gap was 4.1 s. The earlier failure fits the known issue, but was not reproduced |
| The failover tester's script for the [replay backlog](../bugs/replication/replay-backlog.md) | Still fails: 16.8 s |

## A takeover is slow on overloaded cores

`test_a_standby_leads_during_the_crash_recovery_of_the_primary` once had no successor within its 20 s, during a build and the start of two more ledgers. It passed the next 16 runs.
In 12 of those, a build logged each attempt to take over. With five or six ledgers, an attempt took 0.5 to 2.8 s, so the primary's Patroni often renewed the leader key in between, which fails the comparison of its index.
The record of the deposition still stopped that server, and its Patroni then released the key, a few seconds later. The failed run had no such log, so this is only its likely cause.

The comparison was kept: it shows that the primary was not elected again, on a timeline that the record does not fence. Preparing the slots and the record before the read would shorten the interval, and was not tried.
