# Streams that started on a worsening orchestrator had long gaps

**Found by** the reviewer of weakened checks, a model. A simulation test skipped the streams that arrived during the slowdown. With them, 4 of 127 had gaps of up to 1.2 s.

**Cause.** The reported speed was a mean of 16 passes, which is several seconds once passes are slow. A new stream also needed two late gaps of its own before it could leave.

**Fix.** Orchestrators report the time of their last few layers. A [starved](../../design/move-policy.md) one gets no new streams, and its streams leave without waiting for their own gaps.

**Test.** `RoutingSeedTest.StreamsLeaveAWorseningOrchestratorBeforeALongGap`, for all streams and three seeds.
