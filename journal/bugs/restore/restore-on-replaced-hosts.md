# A restore on replaced hosts left the ledger down

**Found by** the operator tester, a model. After the documented steps, Patroni exited with `system ID mismatch`.

**Cause.** The new hosts had created an empty ledger, whose system identifier stayed in etcd.

**Fix.** `restore-backup` writes the restored identifier to etcd. It refuses while the other ledger has a leader.

The test then showed a second cause: the empty ledger had claimed an empty repository, so the restored one could archive nowhere.
No backup starts now while any repository belongs to another ledger.

**Test.** `test_second_repository_restores_on_replaced_hosts`.
