# A stall during a migration replayed the stream on two orchestrators

**Found by** the design reviewer, a model. An orchestrator was throttled until an urgent migration started, and then stopped. Two others prefilled 3,705 and up to 3,391 of the stream's tokens.

**Cause.** The migration and a stalled session shared one slot. With a migration in it, a stall closed the stalled session and started a recovery. A disconnect, a preemption and a drain did the same.

**Fix.** `ReplaceSession()` handles all of them, and makes a running migration the stream's session. That session may repeat known tokens. The stalled one takes the slot, so it can still continue first.
A migration that is still fetching from the lost orchestrator is dropped. The same case now prefills 3,703 and 0 tokens.

**Cost.** An adopted session first decodes the tokens by which it was behind, which [needed a limit](lagging-migration-is-adopted.md).

**Tests.** `StallAdoptsItAndKeepsTheStalledSession` and `LossOfSlowSessionAdoptsItAndRepeatsNoToken`. The second replaces a test that required the duplicate session.
