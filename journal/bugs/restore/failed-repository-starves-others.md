# One failed repository stopped the backups to all others

**Found by** a model that read pgBackRest's source.

**Symptom.** While one of two repositories was unreadable, the other received one more segment and no base backup. With `archive-async` and a
repository that hung, WAL was retained without limit.

**Cause.** PostgreSQL offers only its oldest unarchived file, and `archive-push` fails unless all repositories take it. `info` and `stanza-create`
also cover all of them. pgBackRest checks `archive-push-queue-max` only when a process starts, and a hung asynchronous one keeps its lock.

**Fix.** Each repository gets its own commands, whose options come from the environment. While one lacks the oldest file, the others receive the
later ones. PostgreSQL keeps every file until all have it, so a repaired repository has no gap. The archive command applies the limit itself.

**Rejected.** Reporting success once one repository has the file would leave a gap in another after each short failure.

**Tests.** `test_backup_repositories.py` and `test_backup_rules.py`.

**Cost.** With several repositories, each segment is compressed once for each. After a repair, the healthy ones are offered the backlog again.
