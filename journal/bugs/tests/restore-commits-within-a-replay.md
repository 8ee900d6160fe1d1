# A test's restore committed within a spool's replay

**Found by** the full test run, once. `SettlementOfAnUnknownRequestIsBilledAfterARestore` timed out, although the replay had logged that the ledger knew the request.

**Cause, from the code.** The test put the rows back without a lock. `replay_deliveries()` found no stream to settle, and then saw the request in a later statement.
`moeserve restore` locks every table, so it cannot commit at that point.

**Fix.** The test locks `streams`, which a replay holds from its first statement. Its assertions are unchanged.
