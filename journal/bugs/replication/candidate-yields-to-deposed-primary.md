# A candidate yielded to the primary that it had deposed

**Found by** a developer, a model, while looking for the states in which [a one-way partition](sql-error-ends-caught-up-marker.md) leaves no primary. On busy cores, one of the first four runs with the fix reached the state in which the candidate used to yield.

**Cause.** Until the other standby follows it, a candidate lacks evidence, and then yields to any member with newer WAL. A deposed primary that it can still reach is often a few records ahead.
Without a leader, both standbys stop streaming. The former primary then writes its shutdown checkpoint, and Patroni lets nobody race while a reachable member is ahead, although that one cannot reach etcd.

**Fix.** A candidate does not yield for newer WAL while a primary runs, since Patroni would start no race then. Nor does it yield before its first poll of each member has ended. That turns only a yield into a wait, so the same states allow a promotion as before.

**Cost.** The wait ends when the primary stops, within its lease. If a host is silent, a yield comes up to 3 s later.

**Test.** `ElectionRuleTest.CandidateDoesNotYieldWhileDeposedPrimaryRuns`.
