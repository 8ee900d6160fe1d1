# After two losses, a restore past retention billed too little and named no period

**Found by** an earlier review, by a model. It was a known bug of 0.8.0.

**Symptom.** 9 of 14 tokens were billed. The test of random sequences only checked bounds in that case.

**Cause.** Without the records, the union took the larger of two sums, although each had calls that the other lacked.

**Fix.** A copy's sum now grows by what it certainly lacks: requests that were accepted after a restore that it has missed, and the checkpoints of its own running requests. The first makes the example exact. The second was an unknown underbill, which the exact model found.
The union also computes an upper bound. Where the bounds differ, it prints the tenant, the quarter of an hour and the difference, and stores them in `unproven_periods`. See [the design](../../design/restore-checks.md).

**Cost.** One row of `retained_bills` for each request that runs at a restore, and one more index lookup for a bill in the rest of that quarter of an hour.

**Still open.** A request from before the loss that both copies have continued. With 6 tokens in the ledger's sum, 1 + 5 and 5 + 1 cannot be told apart. Sums for each incarnation would bill its common tokens twice, and only a permanent record of every request is exact. `test_a_restore_names_the_period_of_a_request_that_both_branches_may_have_billed` is its expected failure.

**No union can do it.** That test's history was run twice, with the lost branch continuing either request. The ledger's rows about requests and usage were equal, as is the dump, and the right results are 14 and 10 tokens.
The ledger would need the bill of every request that any older dump has as resumable, and it cannot know of a dump whose restore it has lost.

**Tests.** `test_a_backup_from_between_two_losses_is_exact_past_retention`. `test_restores_bill_each_request_once` now requires exact usage, except within the named bound, and no named period without a loss.
