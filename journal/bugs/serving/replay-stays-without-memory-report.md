# Replays stayed on a full orchestrator of 0.6.0, while a new one was empty

**Found by** the tester of the scheduler's fixes, a model. With a new gateway and orchestrators of both versions, three of three replays failed after 20 s.

**Cause.** A replay [left an orchestrator](replay-waits-for-memory.md) only if that reported a lack of KV memory. No report means
ample memory, and 0.6.0 sends none.

**Fix.** A replay that has waited for 3 s moves whatever its orchestrator reports, if another has memory. That needs no knowledge of versions, and
covers any other wait that a report does not show. The gaps in the same case are now 3.2 s. A replay keeps its deadline when it moves, and so its rank in the next queue.

Trying the others whatever they report was rejected. A waiting replay of a small tenant holds back new prompts until enough streams have ended,
and each move would give that memory away.

**Test.** `GenerationTest.WaitingReplayLeavesOrchestratorWithoutAMemoryReport`.
