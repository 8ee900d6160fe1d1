# A new orchestrator refused a light load on a slow network

**Found by** a reviewer of the release's checks, a model. It had been listed as a known issue.

**Symptom.** If round trips alone exceeded `--gap-limit`, an orchestrator refused most requests during its first 48 passes, although no refusal could help a stream.

**Cause.** The limit [rises only after 48 passes](../../design/cohort-feedback.md), because a step of load can lengthen round trips by itself. Every sample came from a loaded network,
so nothing told a slow network from a congested one. `RoundTripTest` slowed the network only after 5 s, and checked only from 15 s.

**Fix.** An orchestrator pings each expert host on another machine when it connects. If the shortest of those pings and the calls both exceed the limit, it rises at once.

| Simulated one-way delay; 417 requests in 20 s; a limit of 50 ms | 0.8 ms | 1 ms | 1.5 ms | 3 ms | 10 ms |
|---|---|---|---|---|---|
| Refused before | 302 | 8 | 41 | 127 | 384 |
| After | 257 | 0 | 0 | 0 | 0 |

**Cost.** One ping for each connection. An orchestrator that starts while all of its hosts are congested raises its limit without first trying refusals.

**Not fixed.** In the first column, round trips are just below the limit and any pass is above it, so only a small load is admitted, at any age of the orchestrator.
A network that slows after the start still takes 48 passes.

**Test.** `ColdRoundTripTest` in `liveness_test.cc`.
