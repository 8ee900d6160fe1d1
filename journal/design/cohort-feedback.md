# Load that lengthens its own round trips

## Problem

[A step from idle to 1,500 requests/s](full-size.md#a-step-from-idle-with-pairs) never recovered. Each VM's packets pass one tunnel thread, so round trips grow with the traffic.
I suspected the cohort planner: longer round trips make it split, and more cohorts send more packets.

## Method

`simulation_benchmark --layout both-roles --machines 11 --gateways 2 --cores 8 --gap-limit 0.12 --shared-vms --serial-fraction S`, so eight workers, from idle, with windows of 10 to 14 s after 20 to 25 s.
Each figure is one run, and a few percent are noise. On Zen 3 VMs, the tunnel's thread took 0.32 cores for 5,100 packets and 90 MB a second, which is about S = 0.5.
S = 0.4 gives the last full-size run's median gap within 6 ms. With S = 0.55, 8 requests/s for each worker were 99.2% good from idle, so without pairs the simulation does not fail at that step's 6.75.

## The feedback was in the gap limit

If round trips alone exceed the gap limit, the limit becomes three times their duration, since refusals would gain nothing. But the first samples of a step already
include the step's prefill traffic. If they exceeded 5 ms, every orchestrator tripled its limit and admitted every request, which kept the round trips long. Nothing was refused, and nothing was good.

The limit now rises only after the round trips have exceeded it for 48 passes, in which admission is limited to a small load. That ends a congestion, but not a slow network.

| Good | Before | After |
|---|---|---|
| S = 0.5, 160 requests/s; two seeds | 0%, 0% | 43%, 44%, and over 99% of the admitted |
| S = 0.7, 120 requests/s; two seeds | 0%, 4% | 38%, 36% |
| S = 0.9, 60 requests/s | 0% | 49% |
| S = 0.9, 70 requests/s for 10 s, and then 35; two seeds | 78%, 84% | 75%, 94% |
| S = 1, 120 requests/s | Not run | 0.5%, with nearly all refused. Not solved |
| Refusals at 40 requests/s with a one-way delay of 3 ms | None | None; 104 with 96 passes |

One machine is not affected. A slow network could refuse requests during its first 48 passes, which [a ping later fixed](../bugs/serving/new-orchestrator-refuses-on-a-slow-network.md). The simulation has no pairs, and the full-size step's calls took 4.6 ms on average,
so I cannot say that this was its cause.

## What failed

**A higher price for splits.** A further cohort on all workers adds 0.1 to 0.2 ms to a round trip, or 2.5 to 5 ms to a pass, and a split must already gain 3.6 ms. So the price was about right.
The best variant multiplied it by the cohort count, which ran 2.2 to 2.8 cohorts instead of 3.0 to 3.9:

| Good, % | As it is | That variant |
|---|---|---|
| S = 0.6, 68 requests/s | 76, 78 | 83, 84 |
| S = 0.45, 76 requests/s | 98.1, 100, 100 | 99.3, 97.3, 100 |
| S = 0, 115 requests/s | 81 | 78 |
| `--busy-vms 0.08`, 55 to 58 requests/s | 74, 51, 66 | 69, 45, 60 |

It gains where the traffic causes the delay, and loses as much where the hypervisor does. On real VMs, a worker's round trip follows its steal time and not its load, so it was not kept.

| Attempt | Result |
|---|---|
| One cohort; at most two; no slack for drift | At S = 0.7 and 64 requests/s: 66%, 80% and 76% instead of 69%. At S = 0.55, one cohort and no slack gave 70% and 87% instead of 99% |
| Prefill cohorts of 384 or 192 rows, to shorten the wait behind a long message | 57% and 0% instead of 63%: more packets |
| Raising the limit only by the round trips of 8 or 16 passes without own prefill | Still 0% at S = 1, since the other workers' prefill remains. With 48 passes, a slow network kept refusing |
