# With gateway groups, a spool had no replica for up to 9 s after an orchestrator's loss

**Found by** the core tester, a model.

**Symptom.** In a ledger outage, the replica's orchestrator lost power, and 5.5 s later the gateway lost its disk. 82 of 468 read tokens were billed.

**Cause.** The replica could be on another group's link. That link is idle, so its loss takes 7.5 to 9 s to notice, not 1.5 s.

**Fix.** The replica is on an orchestrator of the gateway's own group, unless none of those is connected.

**Tests.** `ListsOtherGroupsForAReplicaOnlyWithoutItsOwn`.
