# A resume that was closed lost its replay

**Found by** the API tester, a model.

**How it showed.** After the loss of a gateway and an orchestrator, the example client resumed a prompt whose prefill takes 50 s. It waits 30 s for a status, and each of its three attempts started at position 0.

**Cause.** A replay's pages entered the prefix cache only after its first token, although the ledger had billed them long before.

**Fix.** A resume's `StartSession` has the number of tokens that the ledger had. After each prefill pass, the orchestrator publishes the full pages behind them, as reused ones, since probation has only a quarter of the cache.
The next resume finds them through any gateway.

Detaching the unfinished session was rejected: it would hold KV memory and CPU time for 10 s after a disconnect, against a promise of 1 s, and would race with the next resume.

**Limits.** Without a billed token nothing is published, because a client could otherwise get any prompt cached for free. A replay that exceeds the prefix cache keeps only the part that fits.

**Cost.** One hash of the computed tokens for each pass of a resume.

**Test.** `ClosedReplayLeavesOnlyItsBilledPositionsInTheCache` in `gateway_link_test.cc`.
