# The budget for moves left streams on starved workers

**Found by** comparisons with 0.8.0 [on twenty VMs](../../design/full-size.md#against-080): 44 to 560 gaps over 500 ms in each of five runs, against 0 to 3, and more replays near capacity.

**Evidence.** Nearly all those gaps had the cause `network` on the stream's own orchestrator. In the worst run they continued for 35 s of one starvation, so streams were not leaving. That run had 888 moves with pages and 426 urgent ones; 0.8.0 had 213 and 621.
The first pass after an abrupt starvation did not differ (395, 481 and 522 ms, against 432, 493 and 499) in that cluster. One burst of 192 gaps was a pause of a whole VM.

**Causes.**

1. A gateway could replay 15% of its streams, and that refilled in two minutes. Episodes of steal time come far more often, and cheaper moves kept the budget below the cost of one replay.
2. All streams of an orchestrator left at once when its passes reached 200 ms. Most such episodes end before the replays do, so these wasted prefill and spent the budget.
3. A stream with passes of 400 ms stayed if every target's pass was just over the gap limit.

The earlier simulations had one slow worker, so they never exhausted the budget.

**Fix.** The budget is gone. All streams leave from passes of 300 ms, and below that each waits for its own late gaps. A target may be late if the source is starved.

Ten simulated workers of four cores on shared VMs, with an episode on a random worker every 8 s, for 55 s. *Severe* episodes add 4 to 19 ms to each round trip over 6 s, at 34 requests/s, in three seeds.
*Mild* ones add 5.5 ms for 1.5 s, at 42 requests/s, in two seeds. "Rules of 0.8.0" is this code with that release's conditions for a move.

| | Severe: gaps over 500 ms | Severe: misses | Mild: migrations started | Mild: misses | Mild: prefilled tokens, millions |
|---|---|---|---|---|---|
| Rules of 0.8.0 | 1,084 | 390 | 677 | 33 | 3.61 |
| With the budget | **3,853** | 635 | 371 | 18 | 3.36 |
| Without it | 830 | 344 | | | |
| And late targets | 724 | 324 | **997** | **86** | 3.75 |
| And 300 ms (chosen) | 839 | 359 | 599 | 43 | 3.62 |
| And no common departure | 982 | 366 | 599 | 43 | 3.62 |

The last row fails `StreamsLeaveAWorseningOrchestratorBeforeALongGap` for one seed.

**Cost.** The budget did save replays in mild episodes: 7% of the prefill there. But a gateway cannot know which episode will worsen. As in 0.8.0, only the targets' spare capacity bounds replays.

**Tests.** `RoutingSeedTest.StreamsLeaveEachOfSeveralWorseningOrchestrators`, which has 160 to 213 long gaps with the budget; `StreamLeavesStarvedOrchestratorForOneThatIsSlightlyLate`.

## The first second of an episode

Twenty Zen 4 VMs then ran three pairs at 150 requests/s, with four episodes each. 97.9, 78.2 and 89.0% of the requests were good, against 83.2, 70.9 and 85.7% with 0.8.0. But there were still 0, 110 and 53 long gaps, against 1, 0 and 1.
The 53 were in the first second of two episodes, with the cause `network`. No move can be in time for those, so the starved pass itself was longer.

The suspect is the event loop that [borrowed its core from prefill](../../design/preemption.md). On a starved worker all cores are in prefill, so the loop always computed, and replies waited in its socket whenever it lost that core. That wait counts as `network`.
The borrowing had no measurable gain for a layer, so it is removed; it had shortened the queues by 57 µs. This cause is inferred from the code. The simulation does not model it.
