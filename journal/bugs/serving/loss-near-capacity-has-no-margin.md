# The loss of a worker near capacity stalls some streams for over 2 s (open)

**Found by** the simulation test of that case. It began as an expected failure, and became a requirement when three seeds passed, [without a margin](../../design/move-policy.md#choices-for-a-replay).
Changes to the controller and the ledger then shifted the simulation's timing, and two seeds failed again.

**Symptom.** With 14 workers and 70 requests/s, the longest stalls of four seeds are 1.81, 2.02, 1.91 and 2.01 s; 2.19 s was seen too. Up to two new requests of 650 get a late first token.

**Cause.** Detection takes 0.6 s. About 40 replays then share the prefill windows of the other workers with new requests.

**Attempt.** A larger prefill window while a replay is queued. At 1.5 times, nothing changed. At 2.5 times, the longest stalls were 1.56, 1.79, 1.55 and 1.87 s, but three of the seeds refused one or two new requests, which the target also forbids.
Any client's resumes could have opened that window, too. It was not kept.

**A second attempt.** Urgent prompts, which include replays near their deadline, may fill 1.5 prefill windows. These variants were tried:

| | Longest stall of seeds 1 to 3, s | Other misses | Seeds 4 to 8: longest stall; other misses |
|---|---|---|---|
| Unchanged | 1.80, 2.02, 1.65 | 1 | 2.02 s; 3 |
| Two windows for urgent prompts | 1.69, 1.87, 1.73 | 1 | 1.89 s; 0 |
| 2.5 windows | 1.82, 1.85, 1.76 | 1 | 1.90 s; 0 |
| 2.5, with urgency from 0.4 s of slack | 1.92, 2.03, 1.54 | 6 | |
| A double window while a lost worker's replay is queued | 1.64, 1.69, 1.57 | 15, with 6 refusals | |
| That, and two windows for urgent prompts | 1.62, 1.81, 1.48 | 4 | |

Two windows keep every stall of eight seeds under 2 s, and are the best lead. They were not kept: seed 3 still has a late first token, `ClusterKeepsGoodputUnderOverload` then misses its limit
(104.72 against 104.73), and they were not measured on real machines.

**Tests.** `LossOfTheFastestWorkerNearCapacityStallsOnlyItsStreams` requires the whole target on seed 1, as in 0.8.0. `KnownIssueLossOfTheFastestWorkerNearCapacity` has the unchanged target. `LossOfTheFastestWorkerNearCapacityMissesOnlySlightly` requires that all requests complete, with stalls of at most 2.3 s and three other misses.
