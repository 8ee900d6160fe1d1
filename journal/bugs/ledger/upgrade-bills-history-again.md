# During an upgrade, next turns pay for histories that 0.8.0 gave free (partly fixed)

**Found by** the bills tester, a model, before the release.

**How it showed.** With upgraded orchestrators, a gateway of 0.8.0 and a ledger pause of 0.7 s, 5 of 5 next turns had no cached token, and cost 48,304 expert calls instead of 556.

**Cause.** [The ledger's index](../../design/paid-prefixes.md) replaced the orchestrator's 2 s wait, its credits and its reports of abandoned streams. But orchestrators are upgraded first, and a gateway of 0.8.0 bills by their hit.

**First attempt.** An upgraded gateway set a new field of `StartSession`, and an orchestrator ran the three mechanisms, restored from 0.8.0, for 5 minutes after a session without it. They applied to all sessions then, because a gateway of 0.8.0
also records no prompt, so its conversation depends on the hit on an upgraded gateway too. All 5 turns then cost 556 calls, and the test below passed.

But seeds 2 and 3 of the simulation's `KeepsGoodputWhileATenthOfTheWorkersIsCutOffInAnOverload` failed, the first with a goodput of 92.6 against a limit of 93.6. The mechanisms are off there, so the suspects are the field's 3 bytes in each simulated
message, and that this was no unity build. Neither was confirmed, and the change is not included.

**Another order.** Gateways could be upgraded before orchestrators. But an orchestrator of 0.8.0 refuses the new grammars, so requests with a schema would get 503 until the orchestrators follow. That was not run.

**Fix.** A prompt that extends the whole prompt of pending positions waits 2 s for them again, whichever gateway sent it. That needs no field: an upgraded gateway waits for the same commit before its accept, and the wait saves it the prefill.

**Cost.** If the commit never comes, as for a client that acknowledges nothing, the gateway's wait follows the orchestrator's 2 s instead of its 0.2 s.

**Still open,** on a gateway of 0.8.0: a turn in which the previous prompt's last tokens have merged with the reply waits only 0.2 s, and pages that a slow read or an abandoned stream has lost get no credit. Those need the rest of the first attempt's 300 lines, for the minutes of one upgrade.

**Test.** `test_next_turn_waits_for_the_late_bill_of_a_previous_gateway`. Its merged case is an expected failure.
