# A change of primary left a gap in the WAL archive

**Found by** the operator tester (a switchover while the repository was down) and the failover tester (the loss of a busy primary),
both models. `check` passed, and a restore lacked everything after the gap.

**Cause.** With `archive_mode = on`, a standby marks each segment as archived when it receives it.

**Fix.** `archive_mode = always`, with `wal_archiver.py` as the command. A standby pushes nothing: it keeps each file until the
primary reports it as archived, so after a promotion it pushes the remainder. Pushing from every member would triple the traffic,
and members would write the same temporary files. Patroni deletes the status files after a primary's crash, so a promotion
queues the earlier timelines' segments again. Patroni's own push before that fails, since it runs the command without a shell;
that stays so, because a crashed primary may hold WAL that its successor has abandoned.

**Test.** `test_successors_archive_what_a_primary_has_left`.

**Cost.** Standbys also keep up to 16 GiB of WAL while a repository is down. Each segment starts a Python process.
