# Backups could stop without an alert, and a hung repository filled the disk

**Found by** the review of the manual (no alert), and by the failover tester, a model: with a frozen repository and a limit of 64 MiB,
the primary kept all 288 MiB of WAL.

**Cause.** Nothing read the state of the backups. pgBackRest applies `archive-push-queue-max` only when a push starts, and has no
timeout for a mounted repository.

**Fix.** A push is killed after 60 s. Every 30 s, each member checks that each repository has a backup in the current history and
all WAL since. The controllers export the result for three alerts, and a differential backup follows a gap.

**Tests.** `test_backup_outage.py`, `test_gap_is_found` and `alerts_test.yml`.

**Cost.** The limit can be exceeded by the WAL of 60 s.
