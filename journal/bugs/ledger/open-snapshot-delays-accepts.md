# An open snapshot delayed every request by up to 19 s

**Found by** the overload tester, a model, with a read-only transaction of 105 s and 400 tenants with small caps.

**Cause.** Each accept of such a tenant scanned all of `usage_deltas`, including the rows that the snapshot kept. The tenant's dead grants and allowances were read too.

**Fix.** Indexes by tenant and writer, and [horizons](../../design/bounded-ledger-work.md#horizons). On busy cores, the tester's median at the end of the snapshot fell from 18 s to 1.0 s.

**Cost.** Four more index entries for each request, and one for each draw from an allowance.

**Tests.** `SumsReadNoDeadDeltaAndNoneOfOtherTenants` and `BudgetReadsFewDeadGrantsAndAllowances` count the reads. `DeltaThatCommitsAfterLaterOnesIsRolledUp` and
`HorizonFromTheDumpOfAnotherServerHidesNoDelta` show that no bill is skipped.
