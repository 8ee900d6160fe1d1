# A later backup deleted the records that a restore had recovered

**Found by** the third operator tester, a model, by reading. The fourth one showed it on a cluster.

**How it showed.** A mistaken, short retention deleted records, and an older dump brought them back. The restore of a dump from between those two then deleted them again, and exited with 0. The usage stayed, and a keyed repeat was billed as a new request.

**Cause.** The union skipped the ledger's records from before the backup's `retained_since`, and a point-in-time restore did not export them.

**Fix.** Both also take the records from before the ledger's own `retained_since`, and the check before the commit requires them.

**Cost.** A point-in-time restore also exports the expired requests of the oldest partition: up to a day of them without a dispute period.

**Test.** `test_a_later_backup_deletes_no_record_that_a_restore_has_recovered`.

**Still open.** The fourth ledger tester, a model, restored both dumps in that order into a new ledger. That has the older dump's `retained_since`, so its final records are skipped again. Dropping the lower bound was not tried.
`test_a_newer_backup_deletes_no_record_of_a_new_ledger` is its expected failure.
