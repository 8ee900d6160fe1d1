# One locked row made every gateway unhealthy

**Found by** a tester of earlier leads, a model.

**Symptom.** A SQL session held the row of one stream for 20 s. Its gateway was unhealthy for 17 s, both peers for 8 to 13 s, and another tenant got 503 on all three.

**Cause.** The checkpoint's batch waited for the lock, and the lease renewal behind it. After 300 ms the call was copied to the peers, whose own renewals then waited too.

**Fix.** [Renewals have their own connection, and batches skip locked requests](../../design/ledger-connections.md). That covers checkpoints, settlements, grant renewals, takeovers, cancels, undos,
spool replays and restarts of resume windows. Only the calls for the locked request wait, and get 503 after the ledger timeout.
In the same run, all gateways now stay healthy, and the other tenant's slowest request takes 0.11 s.

**Tests.** `RowLockTest`, and `LookupTest.TimeoutOfACallIncludesItsTimeInTheQueue`. `OwnCallWaitsBehindAtMostOneRelayedCall` made its calls slow with row locks, and now uses a trigger.

**Cost.** One more connection for each gateway. A batch that meets a lock of over 100 ms runs twice.
