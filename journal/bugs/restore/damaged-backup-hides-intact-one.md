# One damaged base backup blocked every restore

**Found by** an operator tester, a model.

**Symptom.** One file of the newest differential backup was truncated. `restore-backup` said that no base backup was readable, although the full
backup and all WAL were intact.

**Cause.** After an error, the restore skipped every backup of that repository.

**Fix.** It tries them after those of the other repositories. A gap in the WAL after an older backup still fails the replay.

**Cost.** On a full disk, the restore fails only after it has tried each backup.

**Test.** `test_a_damaged_backup_hides_no_intact_one`.
