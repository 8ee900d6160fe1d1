# A newer dump's deferred calls count in the current month (open)

**Found by** the fourth operator tester, a model, by reading.

**How it shows.** A late report exceeds a cap, so its calls are deferred to the next month. A ledger that lacks that report restores a dump that has it. The total is right, but the month has 956 calls, not 284.

**Cause.** The union takes the ledger's postings, and posts what they lack at the time of the restore.

**Not tried.** Keeping the backup's adjustments that lie in the future.

**Test.** `test_a_newer_backup_keeps_calls_in_the_month_to_which_they_were_deferred`, an expected failure.
