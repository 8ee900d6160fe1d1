# No base backup was taken without a standby

**Found by** a review of the manual, by a model.

**Symptom.** While both standbys were away, a due backup was not taken, so the only copy of the ledger could have no usable backup.

**Cause.** Only the first standby ran the schedule, with `backup-standby`.

**Fix.** `BackupSourceSelector` gives the schedule to a primary that has had no standby for 30 s. It copies its own files. No commit is confirmed in that state, so the copy slows none.

**Failed attempt.** With only `--no-backup-standby`, each pgBackRest command tried each stopped member's server for a minute. The primary now omits their options.

**What remains.** With both other hosts down there is no primary, which pgBackRest needs (the tester of this fix, a model). No commit is added then.

**Tests.** `BackupSourceSelectorTest`, `test_a_primary_without_a_standby_takes_the_base_backup`.
