# During an upgrade, next turns pay for histories that 0.8.0 gave free (open)

**Found by** the bills tester, a model, before the release.

**How it showed.** With upgraded orchestrators, a gateway of 0.8.0 and a ledger pause of 0.7 s, 5 of 5 next turns had no cached token, and cost 48,304 expert calls instead of 556.

**Cause.** [The ledger's index](../../design/paid-prefixes.md) replaced the orchestrator's 2 s wait, its credits and its reports of abandoned streams. But orchestrators are upgraded first, and a gateway of 0.8.0 bills by their hit.

**Attempt.** An upgraded gateway set a new field of `StartSession`, and an orchestrator ran the three mechanisms, restored from 0.8.0, for 5 minutes after a session without it. They applied to all sessions then, because a gateway of 0.8.0
also records no prompt, so its conversation depends on the hit on an upgraded gateway too. All 5 turns then cost 556 calls, and the test below passed.

But seeds 2 and 3 of the simulation's `KeepsGoodputWhileATenthOfTheWorkersIsCutOffInAnOverload` failed, the first with a goodput of 92.6 against a limit of 93.6. The mechanisms are off there, so the suspects are the field's 3 bytes in each simulated
message, and that this was no unity build. Neither was confirmed, and the change is not included.

**Test.** `test_next_turn_waits_for_the_late_bill_of_a_previous_gateway`, an expected failure.
