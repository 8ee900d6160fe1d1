# A second point-in-time restore revived keys and tenants

**Found by** the restore tester, a model, by reading the fix of [the first restore](point-in-time-restore-revives-keys.md).

**Symptom.** After a restore to before three tenants existed, and another to a time at which they did, a rotated key, a suspended tenant and
a deleted one all got 200.

**Cause.** The first restore applied only the restrictions of tenants that it had, and the second read only the newest timeline.

**Fix.** A restore stores what it cannot apply in `discarded_records`, and the next one exports that too. A stored suspension applies only to the
same tenant id, since a new tenant may have taken the name. The table also lists the valid keys that were discarded. A restored key that the
end of the archive knows in neither way needs `--unverified-keys`. That covers timelines abandoned by an accepted loss or by a restore of 0.6.0.

**Same area.** If a table had been dropped after the target, reading the end of the archive failed, and no flag let the restore go on.

**Rejected.** Replaying every abandoned timeline costs one restore each, and would undo an `unsuspend`.

**Tests.** `test_a_second_restore_keeps_the_restrictions_of_tenants_that_the_first_discarded` and `test_later_changes.py`.

**Cost.** One row for each discarded key and restriction.
