# Targets that were missed on many machines (open)

**Found by** the runs in [scale.md](../../../docs/scale.md) and [autoscaling.md](../../../docs/autoscaling.md). The first and the fourth are [fixed in simulation](../../design/misses-on-idle-cores.md).

| Miss | Expected failure |
|---|---|
| In an overload, 86 to 97% of admitted requests are good | `KnownIssueAdmittedRequestsAreGoodDuringAnOverload`, with 96% at round trips of 2.9 ms |
| The autoscaler trails a sevenfold ramp | `KnownIssueFleetFollowsASevenfoldRamp`, in the fluid model |
| A lost worker stalls other streams | `KnownIssueLossOfTheFastestWorkerNearCapacity`, with 14 workers |
| A next turn in another group pays for its history | `KnownIssueEveryGatewayReachesTheCacheOfAConversation` |
| On 247 machines, 80% of requests are good; a lost gateway host costs 5.5 s, not 5 s; a lost ledger primary 32 s, not 25 s | None. They have not been reproduced on one machine, and a timing test without a known trigger would pass or fail by chance |
| Below capacity, some requests miss the mean gap, and bursts are refused | None |
