# A restore to a time in WAL that was lost with all disks reports success

**Found by** a tester of the restore fixes, a model. 0.6.0 has it too.

**Symptom.** After all disks were lost and the archive was restored to its end, a second restore to a time in the lost WAL exited with 0,
with 2 of 5 bills. No copy of those commits exists, so only the report is wrong.

**Cause.** Only a promotion marked an accepted loss in the timeline's history. The restore's own switch point had no mark, so the second
replay passed it and stopped at the first restore's commit.

**Fix.** A restore without a time marks its switch point. PostgreSQL takes the parent's history file from the archive then, so the mark is
inserted into the new file, after the private server has stopped and before anything is archived.

**Test.** `test_a_time_in_the_wal_that_was_lost_with_all_disks_is_refused`.

**Cost.** A time while the ledger was down for such a restore is refused even if nothing was lost. The error names the last time that
works. Restores by 0.6.0 have no mark.
