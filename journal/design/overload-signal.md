# An overload that gateways announce

## Problem

In an overload, 92% of the admitted requests were good on 20 VM workers, and 73% at full size; the target is 99%. A step from 150 to 280 requests/s on 20 Zen 4 workers showed when they miss:
9 to 11% in the 15 s around the step, and about 1% afterwards.

- **Each orchestrator had to find the overload by 20 refusals of its own.** Until then it treated the load as a burst, and used up its margins. The slower workers get only the excess of the others,
  and refused 0.1 to 0.5 requests a second. In a simulation of 20 workers, detection took 7 to 14 s after the step.
- **A prompt could start at the last moment that the orchestrator's own prediction allowed.** The client's limit also covers its connection and the gateway. There, clients counted 131 late first tokens, and gateways 83.

## Design

A gateway sees the final refusals of all orchestrators. While they exceed a fifth of its requests, it marks each new session. An orchestrator then admits as in an overload, and between machines a marked prompt
must start 150 ms earlier, though it can always wait 100 ms. With that much excess, a newer prompt takes its time.
The threshold has [since become a third](../bugs/serving/mild-overload-loses-goodput.md).

## Each change's own gain

`simulation_benchmark --layout both-roles --shared-vms --gap-limit 0.12`, over the 20 s from a step to about twice the capacity, so mostly the transition. One seed each; a few percent of throughput are noise.
"Late" is the expected fraction of late first tokens with a log-normal client delay (p50 40 ms, p99 250 ms), which the simulation lacks. These runs marked sessions from a tenth of refusals, and gave the margin to all prompts of an overload.

| Good of admitted; late; tokens/s per core | 5 workers of 8 cores | 14 of 4 cores |
|---|---|---|
| Before | 98.8%; 1.1%; 132 | 96.8%; 2.1%; 120 |
| Faster detection alone: a local bucket of 5 | 99.3%; 0.4%; 130 | 98.7%; 1.2%; 122 |
| That and the margin | 99.3%; 0.3%; 129 | 98.3%; 0.9%; 121 |
| The gateways' signal and the margin | 99.2%; 0.9%; 130 | 99.0%; 1.2%; 120 |
| The local bucket and the margin, with 0.17 s of queueing | 99.0%; 0.3%; 131 | |
| The same with 0.07 s, and 0.15 s in a burst | 99.7%; 0.4%; **119** | 98.9%; 0.5%; **114** |

The margin raised the slack of the latest tenth of first tokens from 0.26 to 0.33 s. A local bucket of 5 does as well as the signal here, but reaches no worker that rarely refuses, and a burst could trip it.

On 20 noisy VMs (11% of steal time, calls of 4.2 ms), a step from 120 to 300 requests/s had 215 late first tokens before, and 12 with the signal and the margin. That is one run each, and the VMs had become worse for the second,
which refused 7,516 requests against 6,127.

## One machine

Its orchestrator sees all refusals, so it ignores the signal. But two of its tests had so little margin that unrelated changes of timing failed them.

Tenants of weights 3 and 1 got a ratio near 2.45. An overload limits waits, which kept the lighter tenant's backlog near the 8,192 tokens that mark a flood. Below them it counted as a small tenant,
for whose prompts the heavier one was slowed. In an overload, the threshold is now 4,096. That also allows larger prefill cohorts, which used to spoil the ratio. Eight simulated cores, seeds 1 to 3:

| | Ratio of work | Goodput at twice the capacity |
|---|---|---|
| The start of this work | 2.45, 2.58, 2.41 | 550, 552, 566 |
| Just before the change | 2.69, 2.31, 2.39 | 526, 582, 553 |
| The lower threshold | 2.79, 3.15, 3.00 | The same |
| Also an overload's window of 1.3 times the usual, not 1.1 | 2.73, 2.96, 2.88 | 555, 585, 567 |

Small tenants were 100% good in all of these runs.

## What failed

**A signal from a tenth of refusals.** The admission of an overload has less capacity than that of a burst, so it prolonged mild overloads. With a worker in ten cut off near the capacity, goodput was 81 to 83% of that without the fault,
and the test requires 85%. Ten workers at 1.25 times their capacity had 96.1 tokens/s per core before, 95.0 with the margin, 94.4 with the signal, 92.9 with both, and 93.9 if the window also allowed 0.2 s of queueing, not 0.13.

**Cheaper planners.** Nothing was kept. Five workers near their limit, whose round trips rise by 0.6 ms in the window, with 1,159 requests and one seed:

| | Mean-gap misses | Median mean gap, ms | CPU µs per token | Calls/s |
|---|---|---|---|---|
| As it is | 4 | 109.6 | 3,642 | 5,446 |
| A split must gain 5%, not 3% | 5 | 110.1 | 3,538 | 4,930 |
| It must gain 7.5% if the pass already fits the period | 5 | 111.6 | 3,439 | 4,506 |
| No slack for drift | 3 | 112.6 | 3,387 | 4,357 |
| Slack for a drift of 50%, not 30% | 0 | 108.0 | 3,685 | 5,776 |
| Prefill cohorts of 1,100 rows | 1 | 110.1 | 3,622 | 5,292 |

Fewer cohorts save up to 7% of the CPU time, but lengthen gaps, and the counts of misses are too small to rank them. With a data-center network, requiring 8% or 15% of a split changed the CPU time by under 1%, at 18.5 requests/s for each worker.

**The first gap** is a pass plus 15 to 20 ms in the median, and up to two passes, because cohorts drift together: launches were often 1, 2 and 85 ms apart. It makes streams of under 60 tokens miss once a pass exceeds about 115 ms.
Spacing the launches would, by estimate, delay all streams by more than that. It was not built.

## What stands in the way

**Mean gaps.** When the fast workers saturate the hosts, every pass lengthens by 25 to 30 ms within 3 s. Workers with longer round trips then exceed the limit with the streams that they had before the step, and no refusal helps those.
On the noisy VMs, where the mean gap was 118 ms and workers were a third idle, about 1,300 streams missed it with and without this change: a quarter of the admitted ones. The target is not met there.
