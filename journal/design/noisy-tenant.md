# A tenant far over its quota

## The problem

One run of `noisy-tenant` with ordinary requests raised the other tenants' p99 time to first token by
1.36× and their p99 gap by 1.16×, against limits of 1.10×. Two equal baselines had once differed by
1.7×, so I expected noise. That was wrong.

## Method

The p99 of a 60 s run rests on about five long prompts. The scenario now runs four pairs in the order
A B B A, with one trace for the other tenants in each pair, and pools them. The runs in the table are from one
8-vCPU VM, at `--rate 16`, with under 4 s of steal time per pair or 18 s for all four.

| Others' p99 first token, at quota → flooding (ms) | Trace 1 | Trace 2 | Trace 3 | Trace 4 |
|---|---|---|---|---|
| Earliest deadline first (23c4551) | 758 → 1,028; 1.36× | 733 → 1,466; 2.00× | 520 → 745; 1.43× | Not run |
| The flooding tenant's prompts last | 598 → 778; 1.30× | 815 → 1,090; 1.34× | 469 → 524; 1.12× | 483 → 569; 1.18× |

The p99 gap ratios were 1.01, 1.15 and 1.06 in the first row, and 1.03, 1.05, 1.02 and 1.05 in the
second. The rows ran one after the other, and the second also has faster kernels, so only the ratios
are comparable. Pooled, the second row is 1.31×: **still a miss**.

On ab9ab52, one pair with full contexts gave 1.20×, also a miss; at its quota that tenant received only
58%. Two pairs with short requests gave 0.81× and 0.67×, with 28 and 11 s of steal time. There the baseline
already receives 94% to 100% of its quota and the flood causes 3,500 refusals/s, which points to the
extra work, not the refusals, as the cause. (That was wrong too; see below.)

Eight more pairs before the change, on AVX2 cores that served only 3.5 requests/s, gave 0.57× to 1.26×.
Their 40 s windows had about 80 requests each, so they show nothing.

## Causes, as first understood

| Cause | Evidence | Action |
|---|---|---|
| The flooding tenant does more work | At its quota, its bursty arrivals overflow a bucket of 2 s, and it receives 76% to 83%. Flooding, it receives 100%. That is 2% of the capacity, and 2% to 5% more output tokens | None. It must receive 90%, and a larger bucket would only make the baseline worse |
| Its short prompts overtake long ones | The p99 consists of long prompts, which have late deadlines | After ten 429s per admitted request, its requests get the latest deadline. The cost is its own: 5 of about 390 first tokens were late |
| Refusals take gateway time | 0.06 → 0.12 cores for 160 refusals/s, each on a new connection, on cores that the cluster shares. No body is parsed | None |
| Tokenizing before the quota check | Does not happen | |

A tenant at its quota gets one 429 per two to four admitted requests, and a client with two retries cannot
reach ten, so neither is deferred.

## Separating the causes

Sequential runs could not do it. A log of every pass showed that the time of a decode pass with a given number of
rows moves between 80% and 150% of its mean on these VMs, often in a step in the middle of a run and without steal
time. Three traces on three VMs, with 12 s of warm-up, pooled:

| Build | Others' p99 first token, at quota → flooding (ms) | Mean for prompts over 2,000 tokens | p99 gap |
|---|---|---|---|
| 0.2.0 | 428 → 476 | 238 → 265 | 50.6 → 55.7 |
| 0.2.0 with a quota of 0, so only refusals | 340 → 377 | 187 → 225 | 41.7 → 50.0 |
| Pace by the larger of the smoothed and the present backlog | 350 → 377 | 189 → 192 | 50.6 → 51.4 |
| Deferred prefill | 428 → 367 | 238 → 212 | 50.6 → 45.9 |
| Both | 350 → 402 | 189 → 188 | 50.6 → 50.2 |

A second round of 24 runs lost one VM to steal time, and 24 runs with full contexts on AVX2 cores had p99s from 0.9
to 4 s in any build. Neither ranked the designs. The load generator is not a cause: its p99 send lag was 2 to 3 ms
with and without the flood. Two other methods worked.

**Switching the flood within one run.** With a quota of 0, the flood ran in every other half second, and the
logarithm of the decode pass time was regressed on that and on the cohort's cost:

| Longer decode passes during | Default policy | Gateway under `SCHED_BATCH` |
|---|---|---|
| 160 refusals/s | 2.5%, 2.9%, 3.0%, 3.0% | 0.8% |
| The same on overloaded VMs | 5.7%, −0.3% | 0.9% |
| 3,500 refusals/s | 14% | 6% |
| The same on an overloaded VM | 8% | 0.4% |

At 160/s a refusal costs 250 µs, which is only 0.6% of seven cores. But the gateway preempts a pinned thread within
a task, and the other threads wait at the join. `up` now starts it under `SCHED_BATCH` (5769ed4).

**A queueing simulation**, not kept: a decode pass of 6 ms + 0.2 ms per row, prefill at a quarter of its speed during
one, the real pacing, window and token bucket, and 100 traces. Its baseline has a p50 of 99 ms and a p99 of 466 ms,
against 82 and 428 measured. Refusals slow everything by 3% unless noted, which overstates them for full contexts.

| Simulated design | Baseline p99, ordinary (ms) | Ratio: ordinary | Full context |
|---|---|---|---|
| 0.2.0 | 466 | 1.15 | 1.22 |
| 0.2.0 on a 12% slower machine | 777 | 1.22 | 1.28 |
| 0.2.0 with free refusals | 466 | 1.03 | 1.09 |
| Deferred prefill alone, in cohorts of 1/4 of the window | 466 | 1.07 | 1.04 |
| Pace by the larger backlog alone | 416 | 1.19 | 1.28 |
| The same, with deferred cohorts of 1/2, 1/4, 1/8 | 416 | 1.09, 1.08, 1.07 | 1.08, 1.05, 1.02 |
| Pace by the present backlog alone | 343 | 1.14 | 1.16 |
| The same, with deferred cohorts of 1/4 | 343 | 1.08 | 1.06 |
| That, fully paced from a backlog of 30 ms instead of 100 | 350 | 1.10 | 1.08 |
| That at 100 ms, and the flooding tenant's streams skip passes while others' prefill waits | 343 | 1.04 | 1.06 |
| **Present backlog, cohorts of 1/4, refusals at 0.8%** | 343 | 1.01 | 1.00 |
| The same on a 12% slower machine | 541 | 1.01 | 1.06 |

So with ordinary requests the refusals are most of the rise: 3% less speed is 12% more p99, since slower passes also
keep more streams running. With full contexts the prefill in flight matters as much.

## What was chosen

- **Pacing by the present backlog.** I expected the late start of pacing to be the problem. Its late end costs more:
  streams were held back on idle cores, and were still running when the next prompt came. It lowers both p99s
  and hardly changes their ratio. At 16.8 requests/s on two VMs, with `SCHED_BATCH`, the median gap fell from 44 and
  46 ms to 22 and 24, and the p99 first token from 575 and 865 ms to 526 and 640. Pacing by the larger backlog
  gave 45 and 47 ms, and 541 and 937 ms.
- **Deferred prefill**, one cohort of a quarter of the window at a time. An eighth gains at most 0.04, and raises
  the flooding tenant's own p99 by up to 80%.
- **A partial deferred cohort starts at most every 300 ms** while streams decode. Without this, two pairs with short
  requests gave 1.11× and 1.26×. Its own gain was not measured.
- Not the skipped passes: a quota is documented never to slow a stream. Four real runs showed no gain beyond the noise.

The final twelve pairs are in `docs/tenant-scenarios.md`. Their first-token ratios range from 0.46 to 1.66, with
geometric means of 0.81, 0.83 and 1.02. Both extremes are from one VM, whose median gap moved between 10 and 22 ms.

| Near the peak, before → after | Good requests | Goodput (tokens/s) |
|---|---|---|
| 7 cores at 20 requests/s, a fast VM | 100% → 100% | 3,825 → 3,825 |
| The same, a slow VM | 74.2% → 74.8% | 3,057 → 3,042 |
| 28 AVX2 cores at 24 requests/s, 30 s windows, seed 1 | 80.8% → 84.0% | 3,856 → 4,076 |
| Seed 2 | 86.1% → 94.6% | 4,444 → 4,936 |
| Seed 3 | 100% → 100% | 4,445 → 4,445 |

With seeds 1 and 2, refusals fell from 138 and 101 to 106 and 30, but late first tokens rose from 1 and 5 to 10 and 11.

## Pooled runs of the final design

One pair per kind on each of four VMs gave geometric means of 0.81×, 0.83× and 1.02× for the p99 first token. Four
pooled pairs on one busy VM then gave 1.01×, **1.51×** and 0.70×. There the full-context pairs were 2.40×, 0.98×, 1.36× and
1.86×, and the ordinary ones, which ran beside them in the same order, 1.77×, 0.67×, 1.11× and 1.22×. That
correlation points to the host, but full contexts are worse in every pair, so I count it as a real miss. Running a
baseline and its flood at the same time on two core sets would remove the host's drift.

## Pairs at the same time

The scenario now runs a baseline and its flood together, on two halves of the cores that swap with each trace. With 14
cores each, on 984b763, the first-token ratios were 1.02, 0.80, 1.01 and 1.02 (ordinary), 0.82, 0.75, 1.03 and 0.88
(full context), and 0.90, 0.83, 1.18 and 1.17 (short). One earlier pair with full contexts on 12 cores gave 0.88.
So the miss above did not repeat. The clusters are twice as large and have the changes of
[prefill-pauses.md](prefill-pauses.md), so this does not prove that it was noise. A functional trial on `tiny` with two
cores per cluster gave 8.7, before the changes of [refusal-cost.md](refusal-cost.md).

## A share for deferred prompts

The fault audit saw first tokens of 1.5 and 2.8 s for a tenant with two streams and prompts of under 160 tokens. On
a busy orchestrator some prefill is always in flight, so a deferred prompt waits for its promotion, however little it costs.
Deferred segments now join ordinary cohorts, at 2% of their cost. I did not choose 5%, because the others' p99 rises about
as much as the work in a busy period. Promotion at the ordinary deadline would add the tenant's whole load to just the
periods that make the p99. The next audit had no late first token, but with other requests, so only the unit test shows the fix.

## Left open in 0.3.0

- At 5,000 refusals/s the p99 of a 429 is 36 to 281 ms, while the generator's send lag stays under 16 ms. A core for the
  gateway, or a second gateway, was not tried.
- On a slow host, small tenants were 90.5% good in `fairness`. In a later pair at the same time, 956ba00 had 82.6% and
  984b763 100%. I suspect the decode window: once it falls below the running streams, every tenant is refused.

Both were taken up in [refusal-cost.md](refusal-cost.md#a-core-for-the-gateway) and [overload-margin.md](overload-margin.md).
