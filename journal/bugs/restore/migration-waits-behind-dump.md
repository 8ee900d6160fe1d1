# An upgrade during a dump stopped the service

**Found by** the operator tester, a model.

**Symptom.** Every request got 503 until the dump ended.

**Cause.** A migration waited for its exclusive lock behind the dump, and every later statement queued behind the migration.

**Fix.** Migrations have a `lock_timeout` of 1.2 s, release their locks, and try again when no dump runs. A shorter timeout would never
cancel an autovacuum, which takes `deadlock_timeout`.

**Tests.** `MigrationThatWaitsForADumpBlocksNoRequest`.
