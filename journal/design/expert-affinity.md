# Where expert affinity was lost

## Problem

On 14 VMs, a decode call of 33 rows read about 30 experts and took 49 µs per row. One topic needs 11 experts. In simulation, a tripled weight of the
[routing term](routing-by-reports.md) had gained nothing.

Figures are simulated, with one seed, unless stated: `--layout both-roles --shared-vms --gap-limit 0.12 --cores 8 --machines 17 --gateways 2 --rate 130
--output-sigma 0.4`, measured for 6 to 10 s after 22 to 25 s. A temporary patch counted the distinct experts of each call.

## Two causes

**The simulation was wrong.** Its streams continued in the topic of the prompt's last token, so a tenth of them were entirely off topic. The real model follows its
context, and 99.8% of its tokens are on topic. Simulated prompts now end on topic.

**Tenants could not move.** A tenant's first request has no signature, so a hash chose its orchestrator. Its prefix was then cached there, and the expert term was not
allowed to cause a cache miss at any weight. That rule predates [KV transfers](kv-transfers.md), with which the tenant pays nothing for a move.

| Decode calls of about 83 rows | Experts | µs per row |
|---|---|---|
| Before | 34.3 | 21.0 |
| Prompts end on topic | 30.9 | 18.1 |
| And a prefix can move, at 1 s × its speedup | 25.5 | 16.0 |
| At 0.25 s | 24.6 | 15.5 |
| At 0.25 s, with a tripled expert weight | 24.2 | 15.4 |
| Bound: `--topics 1` | 11.0 | 9.5 |

The product uses 0.5 s. The effect on goodput was not measured.

Prefill calls of 500 rows read 42 experts in every row of the table. A tenth of the prompt tokens are off topic, so no routing helps prefill.

**A regression.** At first, prefixes also moved in an overload, where most fetches precede a refusal. They now move only while some orchestrator has spare capacity. Four seeds of
14 four-core workers at 280 requests/s, with outputs of 80 tokens:

| Prefixes move | Admitted requests that were good, % | Goodput per core |
|---|---|---|
| Only for load | 100, 99.5, 99.5, 98.1 | 95, 93, 96, 93 |
| Always | 98.2, 97.4, 99.9, 99.3 | 82, 85, 96, 102 |
| **With spare capacity** | 99.9, 100, 99.5, 99.9 | 94, 93, 96, 102 |

A fifth seed had 97.7% with the last rule.

**A higher bill.** I had assumed that a move is free, but a fetch can fail. With three real orchestrators that could not reach each other, 27 of 1,128 requests paid for a prefix that
was cached. The gateway now checks the cached count at the admission, before it commits it. After a shortfall or a refusal it routes the request again, without moves. That also covers
a 0.7.0 receiver, which fetches nothing. The same test then had 302 failed fetches and no miss in 1,448 requests. Each failure still delays its request's first token.

## Cohorts by similarity: not kept

Near capacity, a fast orchestrator has three to five cohorts. In a prototype, a new stream waited up to one pass for the cohort in flight that would share most of its
weight reads. That alone gained nothing: the limit on a cohort's size moves each stream to the next cohort about four times in its life. So the second variant
also moved the least similar streams, among those with enough slack, instead of those with the most slack. Cores had `--speed 0.75`, and three workers 3 ms more delay.

| Requests/s; seed | Variant | Experts in calls of 38 to 49 rows | Good, % | Admitted requests that were good, % |
|---|---|---|---|---|
| 100; 1 | None; new streams wait; both | 24.2; 23.9; 20.2 | 72; 73; 82 | 98.9; 98.4; 95.2 |
| 88; 2 | None; both | 23.9; 19.7 | 66; 86 | 98.1; 94.5 |
| 88; 3 | None; both | 23.1; 19.6 | 100; 100 | 100; 100 |

It reads a sixth fewer experts and admits more, but then 4 to 5% of the admitted streams miss their mean gap. I suspect that a stream which fits no cohort is moved again
whenever it has regained slack. A limit on the moves of one stream is the next thing to try.

## Experts owned by cores: not built

On 230 simulated workers with `--speed-sigma 0.2 --speed 0.7` at 1,400 requests/s, nine hosts in ten spent their time on one layer, or 25 MB. A batch had 1.02 decode calls or
1.08 prefill calls, so larger cells would merge nothing. All requests were good from the fourth second on, with 13.4 copies and 1.3 cores for the controller's messages. Outputs
had only 100 tokens, and that run predates the moving prefixes.

With one layer per host, caches could hold the weights. A probe ran the real kernels and task planner on eight Zen 5 cores of a busy VM, with 950 kB of other reads on each
core between calls. Medians of 11 alternations, in µs per row; single ones differed by up to 50%:

| | Decode, 50 rows | Prefill, 400 rows |
|---|---|---|
| 12 layers | 25.1 | 11.3 |
| 1 layer, any core | 18.2 | 9.8 |
| Each expert always on the same core | 11.2 | 8.6 |
| The same as far as tasks stay equal | 14.1 | 9.1 |
| And other cores take the tasks of half of the calls | 17.6 | 9.9 |
| Bound: all weights in cache | 7.3 | 6.9 |

Only strict ownership pays. A call would then wait for the slowest of eight cores, and on the VMs one takes 0.1 to 1 ms to wake, against the 0.04 ms that ownership saves.
Prefill could afford that wait, for an estimated 3% of the CPU time. Non-temporal prefetches of the other reads gained 5 to 7%, within the noise.
A weaker form was built later; see [expert-task-sizes.md](expert-task-sizes.md).

One layer per host also rules out [delta coding](call-cost.md#delta-coding-not-built), which needs consecutive layers on one host. Of the other bytes of a row and its reply, a host
could derive only the 20 of the experts and gates, or 4%, and the router's product costs about as much as sending them.

## More prefill on distant hosts: no gain

On VMs, the three hosts with the most steal time got a quarter of the others' prefill rows. The discount of [cells.md](cells.md#choosing-among-the-copies) uses a decode
latency that decays without calls, so it is small for exactly those hosts. In simulation, the undecayed latency, an exponent of 6 and a limit of 3 raised their rows by half.
Decode calls stayed at 4.2 ms, and good requests went from 99.7% to 99.1%.
