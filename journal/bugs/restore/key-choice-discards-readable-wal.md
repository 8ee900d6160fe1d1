# `--unverified-keys` discarded WAL that the restoring host still had

**Known from** [the fix of the waivers](full-disk-restore-drops-bills.md), by its author, a model.

**How it showed.** A repository failed, the ledger stopped, and its data was set aside. With the flag, the restore exited with 0, without the bills and the revocation in that directory's WAL.
After a crash it did not even name the directory, since the incomplete segment has no `.ready` file.

**Cause.** Unarchived WAL counted as lost, whether or not it was readable.

**Fix.** If a replaced data directory continues the archive, the restore is refused with any flag, and prints the command that archives its complete segments. An incomplete segment counts if etcd shows confirmed WAL beyond the archive.

**Failed attempt.** The command also archived the incomplete segment. The fourth ledger tester, a model, ran it on a lagging standby. That copy then hid the primary's longer one: 3 of 5 bills and a revocation were lost.
Only the old ledger knows which copy is the longest, so the error now asks to start it.

**Rejected.** Replaying from the directory: the restored timeline would start in WAL that no repository has, so the next restore would fail at that gap.

**Cost.** A repository must be writable first, or the operator moves the directory away. After a crash, the old ledger must start once more. The directories of other hosts are not read.

**Test.** `test_a_key_choice_discards_no_wal_that_the_replaced_data_has`. The test of the second repository now deletes the directory, as the others in its file do.

## Still open: another ledger at the end of the archive

After the schema was dropped and an empty ledger served requests, a restore to an earlier time ignores that ledger with the flag. Its commits stay in the archive.

**Attempt.** The union without `require_no_usage()` billed both ledgers' requests exactly, 14 of 14 tokens. It was not kept. The other ledger's final periods became open again. By the code, its usage is also too low once its records have expired,
and each tenant that both have is renumbered, which rewrites every archived request of the backup in one transaction, with no way to skip that.

**Test.** `test_a_point_in_time_restore_keeps_the_bills_of_another_ledger`, an expected failure.
