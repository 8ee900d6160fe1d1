# One policy for moving a stream

## Problem

A stream could move for its mean gap, for two long gaps, for a silence, a disconnect, a failure or a drain. These shared one slot and one timer, and none had a budget. That caused four bugs
([1](../bugs/serving/stall-during-migration-replays-twice.md), [2](../bugs/serving/slow-migration-restarts.md), [3](../bugs/serving/gateway-fault-replays-all-streams.md), [4](../bugs/serving/failovers-without-a-limit.md)),
and at full size the replays added up to 31% to the prefill. The only measure of speed was the predicted pass of one stream, averaged over 16 passes: it ignores a target's load, and lags a slowdown by seconds.

## Design

[The manual](../../docs/routing.md#migrations) has the rules.

- **A current measure.** Orchestrators report the time of their last six layers. The gateway's own gaps would have needed no new field, but they also show its own pauses and slowed tenants, and say nothing where it has no stream.
- **Starvation** is relative to the median, so a cluster that is late as a whole has none.
- **The budget,** [since removed](../bugs/serving/move-budget-causes-long-gaps.md), refilled with time, in proportion to the streams. At 1,000 streams and 47 requests/s, that is 2.7 replays for 100 requests, or about 4.5% more prefill, after a burst of 150. This is computed; the simulated runs whose trace I read never exhausted it.
- **The penalty** scales a share of streams. The [earlier attempt](long-gaps.md#a-memory-of-slow-machines-not-kept) lost goodput in overloads, so this one fades once half of the orchestrators lack spare capacity. It uses passes and not
  steal time, which an idle VM shows more of, so avoiding a VM would confirm itself.
- **Urgent migrations use any group,** as failovers do. One worker's 200 streams are 7,500 replayed tokens for each other worker of its group, but 1,500 for each of 150.

## Simulated results

Ten workers of four cores with both roles, 50 requests/s, outputs of 100 tokens, a window of 30 s with 1,490 requests, **one seed**. Worker 0 has 50% of steal time in bursts of 10 ms, and the listed time more in each round trip.
Cells hold the misses, and the prefill over that of a run without a fault. The first version had the current measure, the budget and the penalty, and checked for starvation at each token. The second checks every 0.1 s, shortest replay first.

| Fault | 0.8.0 | First version | Second |
|---|---|---|---|
| 6 ms, for good | 0; +4.3% | 0; +3.6% | |
| 5 ms, and 20 ms after 0.7 s; three episodes of 3 s, 10 s apart | 16; +6.4% | 19; +4.9% | 14; +5.2% |
| 20 ms at once; the same episodes | 21; +4.6% | 24; +4.8% | 27; +4.6% |
| 20 ms at once; two episodes, 38 s apart; 2,120 requests | 43 | | **14**, with 1.7% less prefill |
| The second row's episode, once, on 56 workers in two groups; 2,266 requests | 5 | | 4 |
| All workers 2 ms later for 4 s: moves | 0 | 0 | |
| `--busy-vms 0.14` in an overload: good | 57% | 54% | |

**The gain is the penalty's.** With episodes 10 s apart, the slow mean of 0.8.0 already keeps the worker nearly empty. I had expected more from the earlier trigger. The trace shows why it gains little: the replays start 0.3 s into an episode and
end 0.5 to 1.2 s later, as 43 of them queue on nine workers, and each must then decode the tokens that the first session has added. **An abrupt episode with passes of over 500 ms makes every stream of that worker miss**, and no move can be in time.
The earlier trigger and the exclusion of starved orchestrators do protect [streams that start during a gradual slowdown](../bugs/serving/streams-start-on-worsening-orchestrator.md).

The simulation never showed the 31%, so the stricter gain and the budget have no measured gain of their own, only the bound.

## Choices for a replay

All gateways replay at once from equal reports, so each replay chose among four random orchestrators. With few gateways, more choices are safe: they now share 16. After the loss of one of 14 workers near capacity, with two gateways and seeds 1 to 3:

| Stall, s | Median | Longest |
|---|---|---|
| Four choices | 1.53, 1.41, 1.52 | 1.79, 1.92, 2.06 |
| Eight (chosen) | 1.41, 1.36, 1.35 | 1.88, 1.97, 1.96 |
| Twelve | 1.40, 1.27, 1.29 | 1.84, 2.05, 2.02 |

The medians show a gain. The longest stalls differ by less than their noise, so **the limit of 2 s has no margin**. Detection takes 0.6 s of it, and the rest is the slowest replay. Detecting a silence sooner would replay every stream of a machine that pauses for 0.4 s.

Eight was also the count with which all three seeds passed at the time, which is chance. Making replays due 0.3 s earlier shortened no stall, and made more first tokens late.

## An emptied orchestrator

At first an orchestrator without sessions reported no current pass. Its streams now leave after two or three slow passes, which barely move the mean of 16, so it looked healthy and took another stream.
`DistantOrchestratorCausesNoLongGapAndGetsNoStream` showed that. It now stays starved until a probe says otherwise. An old pass starts no starvation, since it may be noise.

## Three simulated cases at their limits

Any change of simulated timing flips some of their seeds. These are seeds 1 to 6, with all other changes of 0.9.0 to scheduling, admission and tasks:

| | Limit | Before those and this policy | With them |
|---|---|---|---|
| Longest stall after a loss near capacity, s | 2 | 1.82, 2.03, 1.77, 1.93, 1.52, 1.61 | 1.75, 1.90, 1.95, 1.96, 1.66, 1.45 |
| Admitted prompts are shorter than offered ones, on one machine at five times its capacity, % | 10 | 8.6, 4.9, 6.0, 7.7, 10.8, 6.2 | **10.5**, 3.8, 5.8, 8.4, 8.8, 7.3 |
| Goodput that remains while the fastest of ten workers is cut off in an overload | 0.85 | 0.851, 0.858, 0.858, 0.853, 0.886, 0.891 | **0.809, 0.832, 0.806, 0.808**, 0.888, 0.853 |

The first two have the same means as before. The first is required for seeds 1 to 3, and the second was an expected failure on its seed.

The second and third were [fixed later](../bugs/serving/mild-overload-loses-goodput.md). **The third was a regression,** from a mean of 0.866 to 0.833. This policy alone does not cause it: with the cut at 4.8, 4.9, 5.0 and 5.1 s, seed 1 had a goodput of 87.5, 84.4, 88.1 and 90.4 before, and 89.9, 87.9, 87.0 and 87.9 with it.
Two of the ten workers are too slow for streams, so the lost one is at least an eighth of the capacity. The rest is the [overload signal](overload-signal.md), which puts all orchestrators into their cautious mode: without it the goodput during the cut is 3.7% higher,
but in one seed only 98.98% of the admitted requests are good. I kept the signal. Two changes to routing, each on two seeds, gained nothing: a cost for a long present pass (−3.4%, −3.6%), and retries that skip full orchestrators in an overload (−3.3%, +3.2%).
