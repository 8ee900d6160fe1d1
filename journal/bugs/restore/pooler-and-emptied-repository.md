# Dumps through a pooler, and a repository that is emptied during a backup

## O72: `backup` and `restore` failed through PgBouncer

**Cause.** They passed the server's TCP timeouts in the startup parameter `options`, which PgBouncer 1.18 refuses. A second bug hid
behind that one: the restore spared its own confirming session by `PQbackendPID()`, which a pooler invents.

**Options.** `pg_dump` runs no statement of ours, so `SET` cannot replace the parameter. Omitting it only behind a pooler needs detection.
Setting defaults just before each dump is a write, which waits for a standby. So migration 022 sets them once, for the user in its
database. The restore asks for `pg_backend_pid()`.

**Cost.** The dump of a ledger that 0.8.0 has not migrated yet has no server-side timeouts.

**Tests.** `tests/ledger/test_pooler.py`, and `test_the_session_of_a_lost_host_ends` for the timeouts.

## O7: a repository that was emptied during a base backup never got another

**Cause.** The running backup creates its directory in the empty repository, and `stanza-create` refuses a nonempty directory
without an info file.

**Fix.** If neither of the stanza's directories has an info file, and neither has changed for 30 s, they are renamed. That deletes
nothing, even in a repository that only lost its info files. It replaces the deletion of a failed `stanza-create`'s temporary file,
which was a special case. Object storage cannot rename; see [its own entry](emptied-object-storage.md).

**Tests.** `test_a_repository_that_was_emptied_during_a_backup_gets_backups_and_wal`, and
`test_only_the_stale_files_of_an_uninitialized_repository_are_moved`.
