# A spool that is over an hour late exceeded a monthly cap

**Found by** a test of [the grants](../../design/escrow.md): 22,072 calls against a cap of 20,000.

**Cause.** The ledger cannot tell a late spool from a lost one. Grants expire so that a lost disk does not reserve a part of the cap for the month.

**First attempt.** `replay_deliveries` moved the excess to the next month, with a negative and a positive row of `usage_deltas`. On a real cluster:

| Step | This month | Next month | Total |
|---|---|---|---|
| Before the replay, when a dump was taken | 20,060 | 0 | 20,060 |
| After the replay | 20,060 | 2,012 | 22,072 |
| After the restore of that dump | 22,072 | 2,012 | **24,084** |

The restore bills the late calls again in their own month, and keeps the moved ones. A double bill is worse than an exact one above
the cap, so it was not kept. `/v1/usage` without a period also includes the next month.

**Fix.** Both rows are now adjustments, which keep the request's creation time. The restore compares bills by that time, so it sees the bill once, and needs no new rule.
The excess is computed once for each tenant of a batch, under the lock of its budget, in `replay_deliveries` and for a gateway that reports late itself.

**A regression.** A tester, a model, showed that the moved calls still counted against this month, so a higher cap did not help. Both sums now leave them out.

**Cost.** The next month starts with those calls spent, and `/v1/usage` without a period includes them at once.

**What remains.** Only usage of a final period can move. So a cut-off gateway whose grants a copy of its spool has released can still exceed the cap, and so can
a late report for a request that is running again.

**Not built.** Keeping the grants until the replay breaks the limit of an hour on a lost gateway's reservations. Dropping the excess breaks the billing formula.

**Tests.** `test_spool_that_is_replayed_after_its_grant_expired_keeps_the_cap`, `LateReportPostsOnlyItsExcessToTheNextMonth`, and
`test_a_restore_keeps_late_calls_in_the_next_month` for the case above.
