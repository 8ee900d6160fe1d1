# An older and then a newer dump revoked a valid key for good

**Found by** the restore tester, a model, in 0.8.0.

**Symptom.** A tenant was deleted, dumped, brought back with a new key, and dumped again. After both restores it was `deleted`, and its key was revoked.

**Cause.** Only the backup's deletion spared later keys. The ledger's revoked every key that it did not know.

**Fix.** The rule is symmetric: a deletion revokes the keys that were created before it, in either copy. The deleted state has the version of the suspension.

**Tests.** `test_a_newer_backup_brings_back_a_deleted_tenant`, `test_restore_orders.py`.
