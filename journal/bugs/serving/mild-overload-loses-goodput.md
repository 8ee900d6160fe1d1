# A mild overload lost more goodput than it had to

**Found by** two simulation tests, which the speed changes of 0.9.0 had [turned into expected failures](../../design/move-policy.md#three-simulated-cases-at-their-limits).

## A worker is cut off near capacity

Goodput fell to 0.81 of that without the fault; the limit is 0.85, and the lost worker is an eighth of the capacity.

**Cause.** An overloaded orchestrator kept all of its headroom and half as much prefill queued, which costs about 8% of its capacity. That began at 2% of refusals, and the gateways' signal spread it to all workers from a fifth, in bursts of ten.
So a small excess of load enlarged itself, while every admitted request was good.

**Fix.** Those two margins now apply only while a gateway reports an overload, which it does from a third of refusals, in bursts of 30. Below that, an overloaded orchestrator still starts no prompt that might be late, and orders them fairly.

| Goodput per core with the fault; seeds 1, 2, 3 | | | |
|---|---|---|---|
| Before | 83.3 | 89.1 | 86.3 |
| No signal at all | 84.4 | | 93.0 |
| The later signal, and the burst's prefill queue without it | 86.9 | 91.6 | 92.4 |
| Also the burst's headroom (chosen) | 90.3 | 95.8 | 96.7 |
| That, without the fault | 100.8 | 109.5 | 107.8 |

**Cost.** In those runs 99.6 to 100% of the admitted requests were good, instead of all. An overload of up to 1.5 times the capacity now plans passes of up to 118 ms instead of 114, at a limit of 120, which was not measured on VMs.
Gateways of 0.8.0 send no signal, so during an upgrade every overload counts as mild.

**Little margin.** The table is from a build with switches. The final code keeps 0.852, 0.870 and 0.908, and any change of simulated timing moves such a ratio by about 0.03.
With one slow worker of ten in such an overload it keeps 0.91 to 0.97, so that case is now required too, at 0.9. The build with switches had 0.88 to 0.95 there.

## One machine prefers short prompts

At five times its capacity, admitted prompts were 10.5% shorter than offered ones; the limit is 10%.

**Cause.** The fair queue ranks a prompt earlier by its cached fraction, and a tenant's prefix is more of a short prompt. Without that credit the bias is 1%, but goodput is 7 to 12% lower, partly because short prompts inflate it.

**Fix.** On one machine the credit is 0.15 s instead of 0.2, and the bias 5.7% at 2% less goodput. With 0.1 s, the bias was 1 to 6% in four seeds, but one seed's goodput fell to 89% of its peak. Ranking any cached prefix as half of its prompt, as between machines, cost 12%.

**Tests.** `CellsSeedTest.KeepsGoodputWhileATenthOfTheWorkersIsCutOffInAnOverload` and `OneSlowWorkerInTenCostsAtMostTenPercentInAnOverload`; `SchedulingTest.OneMachineKeepsGoodputUnderOverload`.
