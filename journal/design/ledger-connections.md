# A gateway's ledger connections: what may wait for what

## The problem

One connection carried a gateway's checkpoints, settlements, grant renewals, lease renewals and notice polls, and the calls that it executed for its peers. Whatever held up one of them held up the
lease. Three reports had that cause: [a locked row](../bugs/ledger/locked-row-disables-gateways.md), live gateways whose lease expired under load, and 503 in a failover that followed slow checkpoints.
Lookups had the same flaw between tenants: [one queue, bounded by count](../bugs/ledger/lookups-block-other-tenants.md).

## The lease

| Option | Verdict |
|---|---|
| Put renewals at the head of the shared queue | They still wait for the running statement, which is the slow one |
| Use the connection that polls the tenants | It reads every tenant after an import |
| A connection for renewals and notice polls | Chosen. A cancel now also reaches its owner during a slow checkpoint |

It costs an eighth connection, so 800 allow 95 gateways instead of 109. The generator's default stays 800, because it cannot change the setting of an existing ledger, and its check would then
pass for one that is too small. `moeserve up` has 800 instead of 400.

The first version had a defect. A next turn stops waiting for the previous one's tokens once their owner has renewed its lease, which on one connection showed that its writes were committed.
Now it could have paid for its history again. So a renewal carries the delay of its gateway's writes, and the lookup adds that to the lease's age (`RenewalAgeOfAPrefixIncludesTheDelayOfItsWrites`).

A stall of either connection still relays the calls of both. A cut-off gateway would otherwise notice the fault twice, and a cancel would reach it 300 ms later.

## Locks

| Option | Verdict |
|---|---|
| Lock each batch's rows with `SKIP LOCKED` first | A second lock and WAL record for every checkpoint, against a rare event |
| Bisect a batch that times out | Covers every lock, but takes two statements for each item if many are locked |
| `lock_timeout` of 100 ms, then one query for the locked requests, and a repeat without them | Chosen (`RowLockFilter`). It adds one `set_config` to a transaction |

The filter remembers the locked ids and checks them first, so a batch waits only for a lock that is new. If the query explains nothing, as with a lock on a table, the whole batch is reported as locked after 200 ms.
That is below the 300 ms after which a call is relayed, so no peer gets a copy. A skipped checkpoint or settlement is repeated every 100 ms, and meanwhile has its replica on an orchestrator.

With commits of 300 ms, a relayed copy met the lock of its own original, and its reply discarded the original's success: `[DONE]` took up to 27 s (a tester of the fix, a model).
So a reply that reports a lock counts only once the other path has ended (`RelayedCopyThatMeetsTheLockOfItsOriginalRepeatsNothing`).

With commits of 700 ms, an owner's checkpoints held its row almost without a gap, and half of the resumes never got it (the same tester). So the timeout is three times that of the last
transaction, from 100 ms to 2 s, and a remembered lock is awaited again once that has doubled (`LockTimeoutGrowsWithTheTimeOfACommit`).

A gateway of 0.8.0 would take a skipped settlement for a committed one. So a call says whether its sender reads `locked_indices`, and otherwise fails as a whole.

## Deadlines

An item's timeout starts when it enters its `Batcher`, and an expired item is not sent. With only that rule, an overloaded queue always has an item without time left at its head, and every statement
would fail with it. So a statement gets at least a fifth of the timeout, and a callback runs within 1.2 timeouts instead of 2.
