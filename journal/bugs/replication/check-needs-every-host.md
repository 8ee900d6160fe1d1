# pgBackRest's check fails while a ledger host is down

**Found by** a model that tried an earlier lead.

**Symptom.** `check`, the first step of a point-in-time restore, exits with 49 after 4 minutes. Archiving and base backups still work.

**Cause.** pgBackRest first warns about the member that it cannot reach, and then connects to it again and fails.

**Fix.** The manual's step is now `main.py check-archive`, which runs `check` with only the local member and the primary. pgBackRest's own command is unchanged.

**Rejected.** Listing the other members for `backup` alone. `check` would then fail on every standby, for want of a primary.

**Test.** `test_check_archives_the_current_wal_while_a_ledger_host_is_down`, which was an expected failure with the old step.
