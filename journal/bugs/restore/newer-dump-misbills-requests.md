# An older and then a newer dump billed a request twice, or too little

**Found by** an operator tester, a model, in the unreleased fix that keeps final periods.

**Symptom.** A request ran in one dump and was completed in the next. After both were restored, in that order, it stayed `failed`. The same
ledger billed 1,016 of its 144,920 calls, and a new ledger 336,880 for 288,920.

**Cause.** The merge assumed that the replaced ledger has the later record, which an earlier restore makes untrue. It also inferred missing
usage from the sums of each second alone, only where whole requests were missing, and counted an adjustment in the second of its posting too.

**Fix.** The record with the larger bill is kept. For each tenant and creation time, the restore compares how it changed the records' bills
with how it changed the usage, and posts the rest as an adjustment. Both kinds of restore do so.

The model test then showed that a restore kept another ledger's records in periods that were final in the dump, without their usage, so
the listing exceeded the usage. Those periods are now the dump's in both.

**Rejected.** Dropping the new ledger's adjustment, or part of the dump's usage, could change a period that was invoiced.

**What remained.** Past retention, a new ledger still billed such a request's checkpoint twice. [A rewrite](restore-merge-rewrite.md) replaced this fix.

**Tests.** `test_restore_bills.py` and `test_restore_larger_bills.py`. The model's first version passed without the fix, because it rarely
returned to a discarded branch.

**Cost.** An adjustment can be negative. The restore reads the requests once more.
