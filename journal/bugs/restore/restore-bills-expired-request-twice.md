# A restore to a time beyond the retention billed running requests twice

**Found by** the ledger tester, a model, in the unreleased fix that keeps final periods.

**Symptom.** A request ran at the target, and retention had since deleted its record. After the restore, its tenant paid for it again, up to its checkpoint.

**Cause.** The restore keeps the final usage, which has the whole bill, but replaced only the records that still existed. The running one then expired.

**Fix.** Both kinds of restore remove a running request that precedes the replaced ledger's retention and is in a final period.

**Test.** `test_a_request_past_retention_does_not_run_again`.
