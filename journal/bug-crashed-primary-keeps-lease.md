# A crashed primary keeps its lease during its recovery (open)

**Found by** an operator tester, a model. After SIGKILL of the postmaster, with 2.9 GB of WAL since the last checkpoint, no request succeeded for 27 to 42 s on busy cores.

**Cause.** Patroni restarts PostgreSQL, and keeps the leader key for `primary_start_timeout`, which is 300 s.

**Not fixed.** With a value of 0, the test passed in one trial. That changes when every starting leader gives up its key, so it needs the random fault runs
first, for which no time was left. A crashed backend would probably also need `restart_after_crash = off`.

**Test.** `test_a_standby_leads_during_the_crash_recovery_of_the_primary` is an expected failure.
