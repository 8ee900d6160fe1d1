# A failed rewind deleted an intact database

Found by the failover tester, a model. On a busy ledger `pg_rewind` failed, because the shutdown checkpoint had removed the
WAL since the last common checkpoint. Patroni deleted the directory, the election took that member for the one lost disk,
and one old disk then lost 20 of 20 confirmed requests.

The replication tester, a model, found two more faults of the same step. A rewound member needed WAL that the primary had
removed, never became consistent, and so was never cloned. And a restart of the primary while a member awaited its rewind
left no primary: Patroni did not start that member before the rewind, which needed a primary, which needed that member's position.

## Cause and fix

A rewind changes the only copy in place, and the member cannot report a position from its start until it has streamed from
the same primary. Members no longer rewind. The monitor detects divergence, and has the member cloned beside its old data.
If the clone fails, the member starts with the old data and counts in elections.

| Option | Result |
|---|---|
| Keep the data after a failed rewind | Not built. An interrupted rewind leaves a corrupt directory that may still start |
| Rewind only while two other members hold the fork point | Not built. Safe, but the primary's return with an old disk would leave the rewound member inconsistent for good, and no primary |
| Rewind a local copy | Not built. It has the same inconsistent interval |

Patroni has two more ways to delete the directory. It does so if the clone hook fails, for example when it is killed, and if
it knows no address of the leader and therefore skips the hook. A shell now reports success whenever a database exists,
and `no_leader` makes the hook run in both cases. A crash between the clone's two renames left no `data`, and the next clone
deleted both copies; the start now completes that replacement.

The fix caused a regression, which the operator's tools tester, a model, found. Between the installation of the new archive and its restart, a
member of 0.6.0 calls the new `main.py` before a rewind, and never rejoined because that subcommand was gone. It now clones. A single
attempt was not enough, because Patroni does not call it again. Nor could it find the primary through Patroni's API, which the
upgraded members had switched to TLS meanwhile.

## Tests and cost

`test_a_diverged_member_keeps_its_data_until_the_clone_is_complete`, `test_a_clone_that_stopped_between_its_renames_is_completed`,
and the model, which rejects the deletion.

A former primary with unreplicated WAL now copies the whole database, which takes hours at 3 TB. Commits depend on one standby
for that time. A switchover needs no clone. An empty member logs a failed bootstrap each second while there is no leader.
