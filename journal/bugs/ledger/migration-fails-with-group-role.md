# Migration 22 failed for a login that acts as the database's owner

**Found by** the dependency tester, a model, in 0.8.0.

**Symptom.** With `ALTER ROLE app SET role = ledger_owner`, every command ended with `permission denied`.

**Cause.** The migration changes the defaults of the login, and an unprivileged role may change only its own.

**Fix.** The migration script runs that migration as the login, and then resumes the role.

**Failed attempt.** The first fix edited the released migration, which is never allowed. It was reverted before the release, and
`test_released_migrations_are_unchanged` now detects such an edit.

**Tests.** `test_a_login_that_acts_as_the_owner_migrates_the_ledger`.
