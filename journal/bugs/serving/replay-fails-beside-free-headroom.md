# A lone tenant's replay failed after a failover, with 35% of the KV memory free

**Found by** the tester of the latest fixes, a model. Three streams of one tenant fitted one orchestrator to their end. After the other
orchestrator was killed, the third got a retryable error after 20 s. 0.6.0 continued it after 0.6 s.

**Cause.** The [fix of a preemption loop](waiting-prompt-blocks-others.md) kept every replay of the largest tenant out of the headroom,
whether or not anything would preempt it there.

**Fix.** That rule holds only for 10 s after a replay of the tenant was preempted during its prefill, which is the loop's symptom. The gap is now 0.4 s.
A lasting loop can discard one prefill every 10 s, against two a second in 0.6.0. The tester's case of that loop had one preemption in 29 s.

Waiting whenever another tenant is active was rejected: one stream of five tokens would bring the failure back.

**Test.** `LivenessTest.ReplayOfTheLargestTenantMayUseTheHeadroom`, which has such a stream.
