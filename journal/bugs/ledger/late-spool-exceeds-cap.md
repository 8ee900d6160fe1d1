# A spool that is over an hour late exceeds a monthly cap (open)

**Found by** a test of [the grants](../../design/escrow.md): 22,072 calls against a cap of 20,000.

**Cause.** The ledger cannot tell a late spool from a lost one. Grants expire so that a lost disk does not reserve a part of the cap for the month.

**Attempt.** `replay_deliveries` moved the excess to the next month, with a negative and a positive row of `usage_deltas`. On a real cluster:

| Step | This month | Next month | Total |
|---|---|---|---|
| Before the replay, when a dump was taken | 20,060 | 0 | 20,060 |
| After the replay | 20,060 | 2,012 | 22,072 |
| After the restore of that dump | 22,072 | 2,012 | **24,084** |

The restore bills the late calls again in their own month, and keeps the moved ones. A double bill is worse than an exact one above
the cap, so it was not kept. `/v1/usage` without a period also includes the next month. A working version needs the month
that pays in each request's record, and a rule for it in the restore.

**Not built.** Keeping the grants until the replay breaks the limit of an hour on a lost gateway's reservations. Dropping the excess breaks the billing formula.

**Test.** `test_spool_that_is_replayed_after_its_grant_expired_keeps_the_cap`, an expected failure.
