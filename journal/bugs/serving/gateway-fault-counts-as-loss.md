# A disconnect by the gateway's own network fault counted as a lost orchestrator

**Found by** a tester of the move policy, a model, for pauses of the gateway. Those were exempted first, and network faults were not.

**Symptom.** Three such faults during one prefill ended a request with "three orchestrators were lost". Running streams were replayed on the first link that reconnected, although their orchestrators still had their sessions.

**Cause.** Only a silence was checked against the other links. The disconnect that follows it was not.

**Fix.** A disconnect after a silence in which no other link worked is the gateway's fault. It does not count, and a stream waits for the report of its detached session, for up to 0.6 s after the first link is back. A crash closes the connection without a silence, so it still counts.
With 170 streams on four orchestrators, a fault of 1.2 s now adds no replay: under 80 tokens were prefilled, for the new requests, against 8,600 to 10,200.

**Cost.** If an orchestrator is really lost while all other links are interrupted too, its streams stall up to 0.6 s longer.

**Tests.** `DisconnectsAfterASilenceOfAllLinksAreNoLosses`; `WaitsForItsDetachedSessionAfterASilenceOfAllLinks`.
