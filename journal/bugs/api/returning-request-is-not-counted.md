# A monthly cap omitted the earlier calls of a returning request

**Found by** the tester of the gateway's fixes, a model. A settlement timed out, the request returned to that gateway, and the ledger went down.
The bill reached 134% of the cap.

**Cause.** The resume assumed that the gateway's count still had its earlier calls. A concurrent usage read found the tenant idle, and replaced that count.

**Fix.** Such a request counts as running from the moment that it relies on those calls.

**Test.** `UsageReadKeepsTheCallsOfAReturningRequest`.
