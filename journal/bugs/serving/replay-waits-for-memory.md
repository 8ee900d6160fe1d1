# Replays waited on an orchestrator without KV memory, while another was 90% free

**Found by** the stress tester, a model. After one of three orchestrators was killed, 8 of 60 streams stalled for up to 16.5 s, and two failed.

**Cause.** An orchestrator that is limited by memory has few streams, so replays preferred it. It never returns a replay, and the
gateway waited on that session for the whole recovery timeout.

**Fix.** An orchestrator reports the longest replay that would get memory, once that is scarce. Replays avoid orchestrators
without room. Several gateways can still overfill one at once, so a waiting replay also moves if its orchestrator has no room for it and
another has. The longest gap in the same case is now 0.7 s. An orchestrator of 0.6.0 reports nothing, and counts as having room.

Avoiding `is_full` was rejected: it is also set by a prefill queue or by decode time, neither of which keeps a replay out.

The first version subtracted every waiting replay and array prompt. A later tester, a model, showed that one array then hid
27% of free memory, although a replay passes prompts that wait for memory. These no longer count.

**Tests.** `ReplayThatWaitsForMemoryCommitsNoPositions`, `LivenessTest.ReplaysFindTheOrchestratorWithFreeMemory`, `GenerationTest.WaitingReplayMovesToOrchestratorWithFreeMemory` and
`RecoveryPrefersAnyDelayToLackOfMemory`.
