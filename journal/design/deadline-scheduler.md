# A deadline scheduler with one cost model

## Problem

The orchestrator of 0.4.0 had fifteen feedback mechanisms, each added to correct another. It refused work while cores
were idle, needed five hand-set flags between machines, and lost a third of its throughput in some overloads. Fairness
ended at admission: beside 250 long streams, 2% of the other tenants' requests were good, and beside a flood of prompts 57%.
Its cost window remembered slow passes, so block loads shrank the cohorts, which caused more block loads.

## Design

[architecture.md](../../docs/architecture.md#the-orchestrator) describes the result. Three choices shape it:

- **Fit costs, not windows.** Task times are linear in rows, positions and experts, and do not depend on the load. Network
  and queue times are separate means. Every limit is recomputed from these, so none can stay closed.
- **Admit at launch.** 0.4.0 predicted each request's wait at its arrival. Now a request waits until it is launched or
  can no longer be on time, so only its own pass is predicted.
- **Keep fairness after admission.** A large tenant's streams are slowed or preempted. Reserving for `max_tokens` was the
  alternative; it held 77 streams without `max_tokens` where 143 with it fitted.

Figures marked "simulated" are from `simulation_benchmark`. The others are single runs on noisy machines.

## Each mechanism's own gain

Simulated at 81fc4d1 with one constant changed, as the mean of three seeds on 8 cores. Cells hold the goodput per core, the
good fraction of admitted requests, and the mean admitted prompt over the mean offered one.

| | 22 requests/s | 44 | 110 |
|---|---|---|---|
| Defaults | 528, 100%, 99% | 591, 100%, 96% | 541, 100%, 101% |
| No own service time in the rank | 524, 100%, 100% | 560, 100%, 101% | 489, 99.8%, 109% |
| No burst credit | 529, 100%, 99% | 675, 100%, 88% | 785, 100%, 73% |
| Headroom of 2% | 528, 100%, 99% | 604, 100%, 96% | 555, 99.8%, 99% |

Goodput under overload follows the mix: the cores are 92% to 94% busy in all of these overloads. At 5× it is 102% of that at capacity, but only
92% of that at 2×.

The next table has three orchestrators and three hosts on their own machines, outputs of 100 tokens, and two seeds.

| | Good at 36 requests/s | Goodput at 72 |
|---|---|---|
| Defaults | 100% | 120 |
| One decode cohort | 88.4% | 92 |
| Prefill cohorts of 1,024 rows, not 256 | 98.9% | 107 |
| No prefix affinity | 100%, with 27% cached, not 30% | 121 |
| The window ignores queue time | 99.9% | 124 |

The last two show no gain at this size. The queue term is meant for hosts that are the bottleneck, which this case does not have.

[bursts-and-overload.md](bursts-and-overload.md) replaces the order of prompts and the headroom that the rest of this file describes.

**The overload tests passed narrowly.** The burst credit (1 s), own-service fraction (0.18) and affinity factor (3) were chosen
on the seed of `SchedulingTest`. Of 20 combinations, only this one passed on both one machine and the cluster. The others
had 89% to 100% of the peak goodput at 5×, and mixes of 81% to 104%. A window has about 750 admitted requests, so sampling noise is a few percent.
The next unrelated change did fail the cluster's test, with a mix of 89%.

Between machines, a long prompt has less slack than a short one, so counting its service time was the wrong correction. Since caa90b9 the rank counts the time
that a prompt can wait instead. Weights of 0 to 0.025 pass on the cluster, but only 0.017 and 0.02 of those tried pass on one machine, where the mix at 2× is 91%.
That margin is as narrow as before, so compare several seeds before concluding that a change is worse.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| 10% headroom on the whole pass, with prefill stopped by late decoding (652b5ab) | Worse than tuned 0.4.0 on 16 machines: 92.7% against 100% good simulated, and 73% against 85% on VMs at 74 requests/s. Most of such a pass is network time, so 10% of it is a large part of the capacity | Half of the 8% headroom between machines |
| No margin for the wait until the next cohort | 89.5% of admitted requests good at 2×, simulated | With it, 99.8% |
| Prefill cohorts of 512 rows between machines | 95.1% good, simulated | 256 rows: 98.7% |
| A window that ignores late decoding | Goodput of 147 on 16 simulated machines | With it, 220 |
| Shrinking the window by queue time on one machine too | Decoding causes that queue. Cohorts fell to 64 to 100 rows, and 49% to 65% of the others' requests were good in `prompt-flood` | Only between machines: 100% |
| Headroom of 6%, 8% and 10%, at that stage | 96.9%, 99.6% and 99.7% of admitted requests good at 5×, simulated | 8% |
| A second tier for requests that are likely to be late; newest first across tenants | No gain | Removed |

### Small tenants beside long streams

At b7e5f40, `long-streams` had 95.5% and 92.0% good requests on a VM, and `kv-memory` 89% to 100% of the admitted ones. Most
misses were mean gaps. A trace showed three causes. Slowing switched off whenever one plan happened to fit. Streams ran ahead with
the time that was cut for prompts. And a decode-bound machine was admitted up to 96% of the gap limit, with no prefill time to give up.

| Simulated, at 0.6 of the speed | 250 streams | 500 streams |
|---|---|---|
| b7e5f40 | 97.2% | 95.0% |
| Pacing whenever a tenant is slowed (a wrong guess: short streams cannot catch up) | 90.4% | 91.3% |
| Pacing when a prompt queues | 98.3% | 95.7% |
| Slowing that persists | 98.0% | 96.0% |
| Both | 97.6% | 97.1% |
| Both, with 2, 3 and 4 times the headroom while slowing | 99.1%, 98.4%, 98.6% | 98.3%, 98.4%, 98.2% |

Admitting up to 84% of the limit on one machine raised the admitted good fraction of a decode-bound load from 98.7% to 100%, and cost it 12% of its
goodput. `peak` never reaches that limit. At 0.4 of the speed, every variant stayed at 70% to 77%.

### Two large tenants

Persistent slowing then broke `fairness`, which the simulation tests do not cover.

| On VMs | Calls of weight 3 over weight 1 | Median gap |
|---|---|---|
| 272fa62 | 1.27, 2.81, 2.82, 3.06, 3.32 | 83 and 90 ms in two runs: a slowed tenant was admitted more streams, and stayed slowed |
| No admission while slowed | 1.19, 1.21, 1.22, 1.54, 2.21, 2.37, 2.77, 2.78 | 46 ms where it was read |
| Also, no slowing for a backlog of over 8,192 prompt tokens (a08b0f1) | 3.00, 3.04, 2.98, 2.80, 2.90, 2.54, **2.13 (miss)** | 46 ms where it was read |

The first guess for the 1.27 was a fast VM that the load did not saturate. In fact the lighter tenant was under the 15% share, so its whole backlog counted as a small tenant's need.

### `large`

Three streams of `large` counted as a negligible load, because their marginal time is small and their weight reads are not. Testing the busy time too
lowered the admitted streams that miss their mean gap from 31 of 55 to 14 of 43 on Zen 3; 0.4.0 had none. On two VMs restricted to AVX2, goodput was then 1.6, 7.6, 7.3 and
14.4, 12.7, 12.0, against 5.0, 5.1, 4.7 and 14.1, 11.2, 11.9. The likely remaining cause is that prefill's long tasks delay decoding, and nothing pauses prefill now.

## The network of four-core VMs

An echo program sent the expert traffic of a loaded node between two VMs. It cost about 1.5 of the 4 cores, in the kernel and the
user-space tunnel: roughly 7 ns per byte and 200 µs per call. With 2, 3 and 4 busy threads beside it, the mean round trip was 2.7, 3.9 and
7.5 ms, and the p99 reached 35 ms. That bounds goodput near 330 per core. More needs fewer bytes or calls, not better scheduling.

These 41 s runs on 16 VMs, at 76 requests/s from a cold start, led to leaving one core free:

| | Missed, of about 1,553 |
|---|---|
| 0.4.0, tuned, separate roles | 182; 348 |
| Separate roles, 3 compute cores | 118 |
| Separate roles, 4 | 432 |
| Both roles on each machine, 3 | 281 |
| Both roles, 4 | 874; 674 with less polling |

In one saturated run, constants were changed every 16 s or so. The defaults alone gave 10,400 to 11,800 tokens/s, and no variant was outside that range:
a queue limit of 0.25 s, fewer decode cohorts, 448-row prefill cohorts, yielding between urgent tasks, or less polling.
