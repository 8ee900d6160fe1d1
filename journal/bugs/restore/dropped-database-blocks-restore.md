# No time before a DROP DATABASE could be restored

**Found by** the ledger tester, a model, in the unreleased fix that keeps later revocations.

**Symptom.** After the ledger's database was dropped, `restore-backup --time` failed with every flag. 0.6.0 restored it.

**Cause.** The restore first reads the end of the archive. A failure to connect to the database there ended the command.

**Fix.** Any failure of that first replay counts as unknown revocations, which `--unverified-keys` overrides.

**Test.** `test_a_time_before_the_database_was_dropped_is_restored`.
