# No base backup followed a restore without a time

**Found by** an operator tester, a model, in three runs.

**Cause.** The schedule recognized a restore by the reason in the history file. Without a target, that equals the reason of a failover.

**Fix.** The mark of a loss counts too, so a backup also follows an accepted loss. The schedule now judges by the last backup of its own history.
By the last of all, two sets of hosts with one repository would have answered each other's backups every 30 s.

**Test.** Three cases of `test_backup_is_due`.
