# A point-in-time restore on a full disk succeeded without the later bills

**Found by** the restore tester, a model, in 0.8.0.

**Symptom.** With 190 MiB free and `--unverified-keys=keep`, the restore exited with 0. 5 of 8 bills were gone, and a revoked key worked. A killed recovery process did the same.

**Cause.** Every failure of the first replay counted as an unreadable archive, which the flag waives. PostgreSQL also takes any failure of `archive-get`, such as a full disk, for the end of the WAL.

**Fix.** Only evidence of damage is waived:

- A failed `archive-get` is repeated into `/dev/null`. It ends the WAL only if that reports a missing or corrupt file; otherwise it stops PostgreSQL.
  It is repeated for each repository: a second tester, a model, showed that pgBackRest reports a missing file if one of two fails for 0.2 s.
- A server that does not start fails the restore. If the newest base backup lacks its WAL, an older one is replayed, where everything after the target was dropped.
- An incomplete replay is refused if a newer base backup failed for another reason than damage.
- A dropped database must be absent from `pg_database`. The export skips only the SQLSTATEs of damage, where it skipped all but two classes.
- A target without a ledger is refused with any flag. SIGHUP now stops the replay's server too.

**Cost.** One more call of pgBackRest for each repository and each file that the archive lacks. WAL that always crashes PostgreSQL must be removed by hand.

**Not changed.** The flag still waived another ledger at the end of the archive, and unarchived WAL in `data.before-restore`; see [a later entry](key-choice-discards-readable-wal.md).

**Tests.** `test_restore_waivers.py`, `test_a_target_without_a_ledger_is_refused_with_any_flag`.
