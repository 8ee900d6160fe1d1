# Sharing cores between nodes, and when to poll

## Problem

Release 0.4.0 needed `--cores` and `--event-loop-core` to reach its capacity. It polled for 20 ms after any
task, so 4% of the capacity kept 15 of 28 cores busy. Two roles shared a core through `sched_yield`, which had
been measured only under `up`, where they are in one scheduling group.

## A yield does not cross scheduling groups

A probe pinned two processes to one core. One ran background tasks of 100 µs and yielded after each. The other
got an urgent task of 300 µs about once per millisecond. Microseconds until that task started, as median,
p75 and p99; one run of 0.4 s each:

| The second process is | One session | Two sessions (autogroups) |
|---|---|---|
| Also in background tasks | 101, 153, 203 | 94, **2,279, 5,730** |
| The same, both with a 10 ms time slice | 177, 347, 370 | 92, 196, 499 |
| Asleep | 53, 82, 109 | 72, 102, 529 |
| Asleep; the first has a 10 ms time slice | 30, 34, 77 | 38, 44, 110 |

## Options

| Design | Verdict |
|---|---|
| Yields, with long time slices | Depends on the kernel's version, and alternates processes after every task |
| Sleeping urgent threads that preempt background threads | Not built: a wake-up per core and step |
| `SCHED_IDLE` for background threads | Not built: it orders threads only within a group |
| One awake thread per core, which passes it on by futex; demand in shared memory | **Kept**, with a 4 ms slice so that sleeping event loops preempt it |

The shared memory has no lock. Byte-range locks on its file show which members are alive, and a timeout of
10 ms takes a core from a stopped one.

## Results

All on an otherwise idle 32-vCPU Zen 3 VM, which has only AVX2, with `up` on 28 cores and `standard`. Its speed
drifted by 30% within minutes. Equivalent tokens count a prefilled token as 0.7.

**Polling.** Each core earns a budget from its task time. Busy cores, with the fraction changed within one run:

| Requests/s | Cores in tasks | Unlimited budget | 0.75 (kept) | 0.4 |
|---|---|---|---|---|
| 1, about 4% of capacity | 0.7 to 1.0 | 8.2 | 2.5 | |
| 5, about 20% | 9.5 to 11.8 | 27.1 | 21.4; 17.2 | 17.3 |

With the previous scheduler, three alternations at 2 requests/s gave 17.5, 17.3 and 17.7 cores before, and 5.4, 5.2 and
5.1 after. A layer at that load takes 20% longer, and one idle stream 5.1, 4.9 and 5.3 ms per token instead of 4.5, 4.9
and 4.9. Task time at 20% is twice that share of the capacity, because small batches cost more per row.

**Saturation.** Cores in tasks, in four alternations of 2 s:

| Variant | Cores |
|---|---|
| Processes alternate after every task, as before | 24.3, 24.3, 24.0, 24.1 |
| Each millisecond (kept) | 24.8, 24.8, 24.9, 24.9 |
| Every 3 ms | 24.8, 24.5, 24.7, 24.7 |
| Each millisecond, and no yield between background tasks; a tunnel needs that yield | 25.1, 25.2, 25.1, 25.2 |
| The gateway has no core of its own; a separate run, without a test of floods; not kept | 25.5, 25.2 |

I expected 5% more throughput from that, and found none. With the previous scheduler, equivalent tokens/s per
core went from 628, 574 and 653 to 549, 570 and 628 in separate runs. Side by side, as means of six runs, they went from 495 to
489 on 8 cores, from 464 to 447 on 4, and from 399 to 388 on 2. These include [repeated tasks](straggler-tasks.md).

With the deadline scheduler too, and prompts of σ 0.3, saturated throughput equals that of release 0.4.0:

| Cores | 0.4.0 | Now |
|---|---|---|
| 28, alternated | 557, 623, 638 | 557, 591, 656 |
| 8, side by side | 533, 564, 490 | 461, 549, 511 |
| 4; 2, in the same runs | 444, 570, 476; 441, 452, 405 | 415, 476, 415; 343, 407, 397 |
| 4, with longer windows and rotated cores; mean of 12 | 506 (444 to 587) | 510 (417 to 574) |
| 2, likewise; mean of 6 | 429 (375 to 504) | 440 (416 to 474) |

In the last runs on 4 cores, the kernel's default time slice gave 490, and an owner timeout of 1 s gave 524. Both are
within the noise. A decode layer was 7% shorter than in 0.4.0.

## CPU time of an idle pool

In one run of the whole test suite, an expert host with 30 threads used 3.27 s of CPU time in the 58 s after its last call. The limit is 0.58 s.
That figure was not reproduced in about 70 runs beside other tests. Loads had ended by then, and after 1.25 s a host uses 0.06% of a core.
Two causes of wake-ups in that first interval were found. Each wake-up costs about 28 µs.

| 18 or 24 threads, until they exit | Wake-ups in 0.85 s | CPU time, s |
|---|---|---|
| The owner timeout applies for 1 s after a submission | 1,800 to 2,500 | 0.08 to 0.11 |
| And a busy pool's member index differs by 32, so that the two share a futex bit | 5,000 to 11,600 | 0.16 to 0.45 |
| A bit for each member, and the timeout applies for 250 ms (kept); beside the same busy pool | 290 to 370 | 0.01 to 0.04 |

Only the second grows with the load of other programs, and it needs over 32 pools on one machine, as the test suite has. It is thus the probable cause.

## CPU time per token

Saturated, at 159 output tokens/s per core with 3.65 prefilled tokens each. The limits are the arithmetic at 87
GMAC/s, the rate of the plain AVX2 loop in [expert-kernel.md](expert-kernel.md). That was measured on Zen 5, so they
are too low for this VM.

| Stage | Share | µs | Limit, µs |
|---|---|---|---|
| Experts | 52.2% | 3,280 | 2,020 |
| Attention | 25.2% | 1,580 | 520 |
| Projections, router and output head | 7.4% | 470 | 240 |
| Context switches, yields and polling | 5.3% | 330 | 0 |
| Norms, KV stores, sampling and copies | 3.2% | 200 | |
| The idle part of the gateway's core | 3.0% | 190 | 0 |
| Event loops, sockets, the gateway and PostgreSQL | 3.0% | 190 | |

So the event loops and the third join of a layer can give at most a few percent, and I changed neither. Nor did I
pin experts to cores: a core's share of all layers is 22 MB, far above its cache.

## `large`

A decode task reads 2.6 MB of projections, so tasks no longer shrink below one per thread. Three alternations, decode only:

| | Cores in attention tasks | Step, µs |
|---|---|---|
| 28 cores, 48 rows | 4.0, 4.0, 4.1 → 3.3, 3.4, 3.6 | 658, 685, 728 → 632, 696, 709 |
| 8 cores, 12 rows | 1.2, 1.2, 1.2 → 0.9, 1.0, 1.0 | 441, 452, 459 → 413, 363, 372 |

The expert calls took 2,300 and 1,500 µs, so a layer gains only 1 to 4%. Dividing the projections by columns was
therefore not built.

With weights in cache, 247 GMAC/s and 10.8 GB/s, the roofline of `large` is 98 tokens/s per core. But 20 passes/s that each read 25
experts of 4.7 MB in 24 layers need 57 GB/s, whatever their row count. This VM read 117 GB/s on all 28 cores, so
these reads alone take half of the gap limit. It decoded 22 tokens/s per core there without prefill, at gaps of
77 ms. Half of the roofline was not shown; no machine with VNNI was quiet enough to try.
