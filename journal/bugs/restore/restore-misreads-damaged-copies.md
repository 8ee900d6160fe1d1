# A restore billed lost adjustments twice, and dropped records and output

**Found by** the restore tester, a model, and the author of the restore's check, a model, by reading.

**Symptom.** With `usage_adjustments` emptied, late bills were posted again. A backup without its old records deleted the ledger's. An older ledger's shorter output replaced a newer dump's.

**Cause.** The union took the bills of the emptied table for damaged rollups, copied the ledger's records only from the fork on, and preferred the ledger's tokens.

**Fix.** An empty table of adjustments that contradicts the backup or the bills counts as unreadable. Quarters of an hour in which the backup lacks a record are united too. The longer output stays, and a stream that the union ends keeps its retained output.

**Not changed.** A ledger that diverged by a restore of 0.7.0 has no row in `restores`, and takes a newer dump's additional usage in its final periods. That looks exactly like the repair of lost rollups.

**Tests.** `test_lost_adjustments_are_not_billed_again`, `test_a_backup_without_its_records_deletes_none`, `test_restore_orders.py`.
