# Three sequences of restores gave wrong bills

**Found by** the ledger tester, a model, in the unreleased merge of final periods. The third was known from an earlier fix.

**Symptoms.**

- A request ran in two dumps. After both were restored, it had the older checkpoint's 1,016 calls, not 170,552.
- Another ledger's dump erased a final period, and the ledger's own dump then billed its 376 calls again, as an adjustment.
- A new ledger restored an older and a newer dump, both past retention, and billed the older checkpoint twice.

**Cause.** The merge changed usage and records by separate rules, and then compared the two changes. Five patches had each added a case to those rules.
None said what the result had to be.

**Fix.** The merge computes the result, for each tenant and creation time, from three invariants:

1. A request keeps the record with the most delivered tokens, checkpoints included.
2. Final usage stays the ledger's. Only another ledger's dump adds to it, and never erases it.
3. The usage is the sum of the bills. The difference is an adjustment.

Records are missing wherever a copy's usage differs from its bills, so the merge no longer relies on the retention bound for that. There it keeps the copy
with more calls whole, if both have the same numbers of requests, prompt tokens and cached tokens, or if the ledger has at least the calls of its own
backup. Otherwise neither the sum nor the larger copy is known to be right, and the restore is refused.

**Rejected.** Refusing every dump of another ledger that lacks final usage: a trial request in a new ledger would block a migration. Never removing final
usage: the ledger's own backup could not undo a mistaken restore. So that backup still decides its own final periods, except where an adjustment followed.

**What remains.** Without records, two requests that each advanced on another branch cannot be told from two that advanced on one. The larger sum is
kept, which omits calls that an earlier restore had discarded. Only permanent records could fix that; a refusal would also hit every ordinary old dump.

**Tests.** `test_restore_sequences.py` compares seeded sequences with a model that knows every request. Five of its six cases failed before. The three
expected failures in `test_restore_bills.py` pass. An earlier patch had changed the workload of `test_a_final_request_keeps_the_larger_of_its_bills`, and
read expectations from the ledger. It is back as it was, and the changed one is a second test with its own expectations.

**Two wrong models.** With seed 5, the restored test's `new_ledger` case fails, before and after the rewrite. A ledger takes a dump, restores another
ledger's, and then its own. The test expects the other ledger's requests to stay. They must not: the own dump has those periods as final, so they return
to the figures that it invoiced. Seed 1 does not show that error. `test_a_foreign_dump_adds_to_a_final_period_until_it_is_undone`
checks the right result.

Both seeded tests are therefore replaced, in `test_restore_larger_bills.py`. They keep their workloads, and take the expected result from the exact model
below. They still require the larger bill of every final request, unless the restore undoes another ledger's dump. With seed 1, each operation and
expected bill is as before. Without a database, the old expectations differed from the exact ones for 214 of 1,000 seeds in the first test's `new_ledger`
case, and for up to 9 in the others. With one ledger, the differences that I read were records without a bill, which the restored dump had discarded before its
periods became final. On PostgreSQL, the cases that differ pass with seeds 5, 10, 17, 24, 27, 97 and 266.

The first model of `test_restore_sequences.py` lacked the same rule, and accepted two outcomes in its place. When seed 5 failed, I widened that choice, which
was a mistake. The model now tracks adjustments itself, reads nothing from the ledger, and predicts one outcome: each record, adjustment and refusal.

**Cost.** The refusal. Requests that a new ledger served itself stay billed after it restores another's dump. Repeating the restore of such a dump copies
its requests once more: 12.8 s instead of 3.4 s for 400,000, on busy cores.
