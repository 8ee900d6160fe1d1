# Replays counted as cached tokens

**Symptom.** After a preemption, an orchestrator's `cached_tokens_total` exceeded the cached tokens of the bills (O76).

**Cause.** Every admitted sequence was counted, and a replay finds its own prompt in the prefix cache.

**Fix.** Only a new request counts. `is_recovery` alone does not identify one, because a migration clears it. The demand estimator now sees a replay only as the tokens that it computes.

**Test.** `SchedulerTest.CachedTokenStatisticOmitsReplays`.
