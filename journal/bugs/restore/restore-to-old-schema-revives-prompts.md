# A restore to a time before the upgrade revived deleted prompts

**Found by** an operator tester, a model.

**Symptom.** A tenant was deleted and unsuspended after the upgrade from 0.6.0. After a point-in-time restore to before the upgrade, a new
key of that tenant could read its earlier streams.

**Cause.** The schema of 0.6.0 has no `tenant_deletions`, so the restore dropped the deletions of tenants that existed at the target.

**Fix.** It stores them in `discarded_records`, and the migration that creates the table applies them.

**Test.** `test_deleted_content_stays_deleted_in_a_ledger_of_an_earlier_schema`.
