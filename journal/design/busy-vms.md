# Scheduling on busy VMs

## Problem

On 14 eight-core VMs with 14% of steal time, 40% of 70 requests/s were good, and a third of the admitted requests missed their mean gap.
The simulation had 99% of admitted requests good in any overload. Samples of each worker, every 2 s, showed why:

- Five workers had passes of 110 to 118 ms, seven of 103 to 160 ms that changed every few seconds, and two of over 200 ms.
- The middle ones got sessions whenever their average of 2 s dipped, although a stream lasts 20 s.
- Once under a fifth were below 90% of the limit, every worker got sessions. The two far ones took the most, since their limit becomes three round trips.
- On calmer VMs, passes of 80 ms ran as one cohort and were paced to 110 ms. A surge of steal time then made a quarter of the streams miss.

## The simulation

It was too kind in two ways. Its delays were constant, and its arrivals ended with the window, so most of a measured stream ran in an emptying cluster.
`--overrun` and `--busy-vms` correct those. `--busy-vms 0.14` at 70 requests/s has 37% good, as measured, but 84% of the admitted and two thirds of the
measured throughput. Its added delay stands for wake-ups of halted vCPUs, which real runs count as queue time. A first model with stalls of up to 1 s
was dominated by single stalls: one costs every stream of its orchestrator, and no scheduling prevents that.

All figures below are single runs of `--layout both-roles --cores 8 --machines 17 --gateways 2 --gap-limit 0.12 --warm-up 25 --duration 20 --overrun 5`,
seed 1. Between equivalent settings, mean-gap misses varied from 12 to 28, so only large differences count. A run of 230 workers had not
passed its fifteenth second after 11 minutes, and was abandoned.

## Changes

| Change | Case | Without | With |
|---|---|---|---|
| Predict from the slower of 2 s and 10 s, with hedges and stalls | Admitted and good: 0.14 at 70; 0.08 at 95 | 77%; 86% | 89%; 91% |
| A request without an alternative may use 60% of the headroom | Good: 0.08 at 95 | 68.7% | 71.6% |
| Plan for round trips that are 30% longer | Good: 0.02 at 85, with 1.2 ms more for 12 s | 94.3% | 96.6%, for 7% more CPU time |
| The slow bound follows the fastest fifth, in place of a quorum | Not measured alone | | |

**Together, the first, second and fourth change little in the simulation:** 37.5% good became 38.4% at 0.14, where admitted and good rose from 84% to 89%,
and 71.6% stayed 71.6% at 0.08. At 0.06 and 85 requests/s, 99.3% became 98.8%, within the noise. The longer memory only repays the laxer bounds.
The capacity is set by round trips, and 99% of admitted requests are not good at this noise: an episode on one machine costs its short streams more than they can recover.

## A prediction that refused everything

In a simulated overload of 14 four-core workers, nearly all late first tokens came within a second of the same instant. One congested prefill pass had made every prompt look late
on the nearest workers. They refused all, so they got no sample to correct that, until the samples expired after 10 s. The overload state expired with them, and they admitted a flood.
Prefill's queue time and error now halve every 0.5 s while none is in flight. At 280 requests/s with outputs of 80 tokens, for seeds 1 to 3:

| | Admitted and good | Goodput per core |
|---|---|---|
| Before | 98.7%, 99.9%, 94.3% | 80, 79, 71 |
| After | 100%, 99.5%, 100% | 90, 94, 93 |

## Three workers at five times their capacity

Slack costs prefill time, so none is built in an overload. For seeds 1 to 3, that changed the goodput per core from 105, 98 and 106 to 116, 105 and 105.
The admitted prompts were then 87 to 94% as long as the offered ones. A shorter wait limit did not help. The cause was the rank for the cached fraction, since a tenant's prefix is less of a long prompt.
Ranking all hits equally gave 92 to 97%, at a goodput of 100 to 105, and ranking by cached tokens 100 to 104%, at 93 to 100. A hit now counts as at least half of its prompt,
which keeps the preference for next turns. With seed 1 that gives 92% and 107, so the test still passes narrowly.

## All changes together

These include other changes to routing and to the size of prefill cohorts.

| Steal time; requests/s | Good, before and after | Admitted and good |
|---|---|---|
| 0.14; 70 | 37.5%, 38.1% | 84%, 91% |
| 0.08; 95 | 71.6%, 76.9% | 91%, 91% |
| 0.06; 85 | 99.3%, 98.9% | The same; 99.9% of the first 20 s were good afterwards |

## What failed

| Attempt | Result |
|---|---|
| Splits for a third or half of the gain | 65% good instead of 90%; 34% instead of 38%. More calls lengthen every round trip |
| Fewer splits; prefill cohorts of 256 or 1,536 rows | 84 to 90% instead of 90% |
| Prefill calls to the hosts that decode avoids, up to three times their latency | 66 to 71% instead of 72%. Decode layers were no shorter |
| Launches spaced by 60% of a pass over the cohort count | 97.1% instead of 98.9%. First gaps of 150 to 190 ms are half of the excess of most misses, but the waits cost more |
| A routing cost for the time of a pass; earlier migrations; a memory of 30 s | Within the noise |
| No migrations | 171 mean-gap misses instead of 122 |
| Host latencies averaged over 30 calls instead of 10 | 77% instead of 72% in one case, and nothing in another. Worth more runs |

## Workers on a data-center network

Six real 4-core workers on Zen 3, `peak` at 45 requests/s, which is an overload, for 22 s. Every refusal was for the prefill queue; in the simulation, whose event loops
wake too slowly for this network, most are for the gap limit. That is why its gains did not appear.

| | Throughput per core | Decode rows; µs per row | Prefill rows; µs per row |
|---|---|---|---|
| One machine | 184 | 219; 62 | 1,835; 37 |
| Workers | 77, 80 | 11; 114 | 527; 52 |
| Always paced | 81, 91 | 17; 104 | 540; 52 |
| That, with a window of 0.4 s | 81 | 16; 108 | 550; 50 |
| That, with prefill cohorts of 384 rows | 109 | 21; 99 | 323; 44 |

Rows cost 1.4 to 1.8 times as much, which alone bounds the workers near 65%. The rest is idle time: a prefill layer took 20 ms, 12 of them in a host's queue, so a worker
could keep only two cohorts of 768 rows in flight within the first-token limit. Twelve cohorts leave some of six machines without work.
