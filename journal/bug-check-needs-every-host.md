# pgBackRest's check fails while a ledger host is down

**Found by** a model that tried an earlier lead.

**Symptom.** `check`, the first step of a point-in-time restore, exits with 49 after 4 minutes. Archiving and base backups still work.

**Cause.** pgBackRest first warns about the member that it cannot reach, and then connects to it again and fails.

**Not fixed.** The members are in its configuration because a standby's backup needs the primary. A replacement for `check` would be a
new command. The manual gives `pg_switch_wal()`.

**Test.** `test_check_archives_the_current_wal_while_a_ledger_host_is_down` is an expected failure.
