# An upgrade expired the manual backups of a second repository

**Found by** a model that read this release's changes.

**Symptom.** 0.6.0 took no backup in `repo2` to `repo4`, so an operator took them by hand, and nothing expired them. After the upgrade, the first
scheduled backup deleted all but two full ones, and their WAL.

**Cause.** The fix in bugs/restore/second-repository-without-backup.md wrote a retention of two for every repository into `pgbackrest.conf`.

**Fix.** Scheduled backups carry an annotation. A further repository that holds any backup without it gets only incremental backups, without
expiry. In the others, the default retention is an argument of the scheduled command, so a manual `backup` does not apply it.

**Rejected.** An upgrade note, which was the first answer. Dropping the default lets every second repository grow without limit. Scheduled full
backups without expiry would count toward an operator's own `repo2-retention-full`: twelve monthly backups would shrink to twelve weeks.

**Tests.** `test_manual_backups_in_a_second_repository_do_not_expire`, `test_the_schedule_displaces_manual_backups_only_in_the_first_repository`.

**Cost.** Such a repository grows until the operator expires something, as in 0.6.0, and now by an incremental backup a day too.
