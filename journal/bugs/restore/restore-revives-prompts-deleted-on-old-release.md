# A restore revived prompts that were deleted on 0.6.0

**Found by** a model, as a lead from reading. It was then shown with the programs of both releases.

**Symptom.** On 0.6.0, a tenant was deleted after a backup, and unsuspended. After the upgrade and a restore of that backup, its new key could read the
deleted streams, for the rest of their resume window.

**Cause.** In 0.6.0, `unsuspend` clears `deleted_at`, the only record of a deletion. So the migration had nothing to copy to `tenant_deletions`.

**Fix.** A restore infers the deletion from two facts: before the upgrade, the tenant had no key at some time, and the ledger has no content of the
keys before that time. The time without a key alone would also delete the live content of a tenant that had merely revoked its last key.

**Failed attempt.** The first version inferred anew at each restore. The restore tester, a model, restored an older dump, which discarded such a tenant's
content, and then a current one, whose content was purged. A restore now stores each disproved deletion in `discarded_records`; see
`test_content_that_a_restore_discarded_does_not_count_as_deleted`.

**Cost.** Such a tenant looks deleted if that content had expired or was lost before the first restore, so a restore does not bring it back. Its records and bills are unaffected.
The restore of a dump of 0.6.0 counts as another upgrade.

**Tests.** `test_unrecorded_deletions_stay_in_force`. The inference reads the requests, so `test_a_damaged_table_of_requests_hides_no_revocation`
checks that the recorded restrictions do not depend on them.
The first version of the former test passed without the fix: its requests were in final periods, which keep the ledger's copy.
