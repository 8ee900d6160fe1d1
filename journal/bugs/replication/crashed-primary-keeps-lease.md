# A crashed primary keeps its lease during its recovery (open)

**Found by** an operator tester, a model. After SIGKILL of the postmaster, with 2.9 GB of WAL since the last checkpoint, no request succeeded for 27 to 42 s on busy cores.

**Cause.** Patroni restarts PostgreSQL, and keeps the leader key for `primary_start_timeout`, which is 300 s.

**A rejected attempt.** With a value of 0, the test passed in one trial. But Patroni 3.0 then releases the key as soon as any standby answers, and sleeps
for 2 s before it starts the crashed server. If the election rule needs that server, the candidate waits for its recovery anyway, and may then yield
to it, which keeps the candidate out of the race for 20 s.

I killed PostgreSQL with unsent WAL and a short recovery, alternating both values on busy cores. Seconds until there was a primary:

| Case | 300 | 0 |
|---|---|---|
| Two current standbys | 18.3 | 13.9 |
| The successor crashes too | 18.4 | 11.1 |
| The primary's disk is full | 7.1 | 4.5 |
| No standby for the first 5 s | 23.3 | 22.3 |
| One standby has an old disk | 14.9, 8.7, 8.7, 4.8, 5.3, 3.4, 4.0 | 5.7, 8.0, 6.4, 5.8, 6.5, 4.4, 4.9 |
| All three servers crash | 14.9, 7.2, 3.4, 3.4 | 22.6, 9.8, 8.0, 6.8 |

None of 182 confirmed requests was lost. The machine's load varied, so single pairs say little, but the last case was slower in all four, as the source predicts.
The value therefore stays at 300, and I ran no random faults with 0. A crashed backend would probably also need `restart_after_crash = off`.
An untried alternative is that the monitor releases the key only while all others are `standby`, as it does for a hung disk.

**Test.** `test_a_standby_leads_during_the_crash_recovery_of_the_primary` is an expected failure. So that it cannot pass by chance, it extends the lease,
and lets Patroni start the server only after the old processes have exited.
