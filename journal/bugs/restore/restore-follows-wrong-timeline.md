# A restore after a restore returned the wrong state, or failed

**Found by** the operator tester, a model.

| Symptom | Cause |
|---|---|
| A second restore, to a later time, exited with 0 and had 5 of 25 requests. One trial of `restore-backup` was enough | The replay promoted with archiving on, and the next one followed the newest timeline, which had branched before its target |
| After a restore to before the newest base backup, no later time could be restored | pgBackRest selected that backup, on the abandoned timeline. The schedule counted it as recent |

**Fix.** The replay runs in a private directory and archives nothing. `wal_replay.py` selects the timeline that was in use at the
target, which is the newest whose first commit precedes it, and a backup in that timeline's history. History files have positions
but no times, so `pg_waldump` reads that commit. A differential backup follows each restore; a full one would expire an older backup
that the operator may need next.

**A mistake in the first fix.** It passed the target on the command line. A promoted member's `postgresql.conf` has empty
`recovery_target` settings, so no backup from after a failover could be restored to a time. The tester's script showed it; the new
tests had restored only the first primary's backups to a time. The replay now removes those settings.

**A second mistake.** It assumed that the positions in a history file ascend. After a restore to before a failover they do not, because
PostgreSQL records the target timeline as the parent. A check of a repository of 0.6.0 showed it: the next restore followed the
wrong timeline. A timeline now ends at the lowest of its own and all later positions.

**Tests.** `test_restore_branches.py`; `test_backup_sequences.py` compares seeded sequences with a model.

**Cost.** One more differential backup for each restore.
