# The loss of a worker near capacity stalls some streams for over 2 s (open)

**Found by** the simulation test of that case. It began as an expected failure, and became a requirement when three seeds passed, [without a margin](../../design/move-policy.md#choices-for-a-replay).
Changes to the controller and the ledger then shifted the simulation's timing, and two seeds failed again.

**Symptom.** With 14 workers and 70 requests/s, the longest stalls of four seeds are 1.81, 2.02, 1.91 and 2.01 s; 2.19 s was seen too. Up to two new requests of 650 get a late first token.

**Cause.** Detection takes 0.6 s. About 40 replays then share the prefill windows of the other workers with new requests.

**Attempt.** A larger prefill window while a replay is queued. At 1.5 times, nothing changed. At 2.5 times, the longest stalls were 1.56, 1.79, 1.55 and 1.87 s, but three of the seeds refused one or two new requests, which the target also forbids.
Any client's resumes could have opened that window, too. It was not kept.

**Tests.** `KnownIssueLossOfTheFastestWorkerNearCapacity` has the unchanged target. `LossOfTheFastestWorkerNearCapacityMissesOnlySlightly` requires that all requests complete, with stalls of at most 2.3 s and three other misses.
