# A member with unreadable data did not exit after a failed clone

**Found by** an intermittent failure of the test below, before the release.

**Symptom.** The member stayed `unreachable`, without the error that says to repair the data directory.

**Cause.** After a failed clone, Patroni reads the system identifier from the data directory for each status request, and that
request then fails. The monitor checked the directory only in the states `empty` and `starting`.

**Fix.** It also checks the directory in the state `unreachable`.

**Tests.** `test_members_report_or_repair_damage_and_keep_their_data`. Its steps failed in 2 of 3 runs under load without the fix.
