# A restore to a time in WAL that was lost with all disks reports success

**Found by** a tester of the restore fixes, a model. 0.6.0 has it too.

**Symptom.** After all disks were lost and the archive was restored to its end, a second restore to a time in the lost WAL exited with 0,
with 2 of 5 bills. No copy of those commits exists, so only the report is wrong.

**Cause, by reading.** Only a promotion marks an accepted loss in the timeline's history. The restore's own switch point has no mark.

**Not fixed; no attempt yet.** A restore that replays to the end of the archive should mark its switch point too.

**Test.** `test_a_time_in_the_wal_that_was_lost_with_all_disks_is_refused` is an expected failure.
