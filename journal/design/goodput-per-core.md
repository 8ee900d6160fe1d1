# Goodput per core on one machine

## Problem

The kernels reach 80% of their limits alone, but a saturated cluster spent 20% of its samples polling
on 8 cores, and 45% on 28. A token passes 48 fork-join steps, and each waits for its slowest thread.

## Method

Tuning figures come from overloaded clusters, 18 to 22 s each. The mix of prefill and decoding has not
settled by then, so they are in equivalent tokens/s, as in `cohort-scheduling.md`. The 8-vCPU VMs
(Zen 5) share their hosts: the same binary gave 2,600 and 5,400 on one of them within half an hour.
Variants were therefore alternated three times on one VM, and gains under 10% are uncertain. The
28-core tuning runs were on a Zen 3 VM, which has only AVX2.

## Changes, each by itself

| Change | Without | With | Kept |
|---|---|---|---|
| Compute threads on 8 of 8 cores, not 7; VM 1 | 3,849 / 4,314 / 4,747 | 4,401 / 4,973 / 5,235 | Yes |
| The same, VM 2 | 3,415 / 3,495 / 3,237 | 3,871 / 3,898 / 3,426 | Yes |
| The same, 28 of 28 cores, not 26; AVX2, one run | 3,407 (4,096-row cohorts) | 3,609 | No; see below |
| Prefault KV slabs in background jobs | 3,297 / 3,069 / 3,211 | 4,077 / 3,487 / 3,217 | Yes |
| Expert batches as short tasks, and row prefetch (prefault off) | 2,566 / 3,280 / 2,914 | 3,297 / 3,069 / 3,211 | Yes |
| Those, prefault and task sizes by instruction set; AVX2, 8 cores | 1,047 / 891 | 1,118 / 1,377 | Yes |
| Prefetch a decode task's rows: their share of samples on `tiny` | 2.4% / 2.6% | 1.5% / 1.3% | Yes |
| Prefill pass of 300 ms, not 180; VM 2 | 3,415 / 3,495 / 3,237 | 3,730 / 3,867 / 3,776 | 240 ms |
| Prefill pass of 450 ms on `large`: prefilled tokens/s | 923 / 584 | 1,070 / 1,047 | Yes |
| Prefill pass of 450 ms on 2 cores | 920 / 922 | 838 / 996 | No |
| Three prefill cohorts, not two; VM 2 | 3,415 / 3,495 / 3,237 | 3,214 / 3,632 / 3,495 | No |
| Interleave large and small expert invocations | 3,602 / 3,561 / 3,387 | 4,077 / 3,487 / 3,217 | No |
| A 10 ms scheduler slice for compute threads, so that event loops preempt them | 4,352 / 4,639 / 4,512 | 4,632 / 4,332 / 4,440 | No |
| Tasks half as long | 4,352 / 4,639 / 4,512 | 4,488 / 4,190 / 4,701 | No |
| Two orchestrators and two hosts on 28 cores; AVX2, one run | 3,407 | 2 × 1,300 | No |

**Page faults.** Generating `large` took 36 s of system time for 7.2 GB: in these VMs the first touch
of memory costs 5 s per GB, or 10 ms per huge page. A growing KV cache takes such a fault inside a
layer step, and every row of the cohort waits. The pass time then exceeds its target although the
cores are idle, the window shrinks, and smaller batches make it worse. The pool now keeps 256 free
pages resident, from jobs that no cohort waits for. I found this from the generator's system time; a
profile shows only 2% in the fault handler, and the rest as polling.

The generator now writes each expert back and evicts it at once, so it reuses a few pages of the page
cache: `large` on 8 cores takes 3.2 and 3.4 s instead of 30 and 41 s.

**Expert tasks.** A thread used to claim its next invocation early, to prefetch it, and then yield its
core between invocations while it still held the claim. Invocations are now grouped into pool tasks of
at most 120 µs, with the prefetch chain inside a task, so a thread that yields holds nothing.

**Task sizes.** Sizes came from AVX-512 VNNI rates, so with AVX2 an urgent step waited five times as
long for a background task. They now follow the instruction set.

**Wrong guess: interleaving.** Sorted by size, all threads reach the DRAM-bound invocations at once, so
spreading them between the large ones should have eased the memory bus. It gained nothing measurable.

## 28 cores

With AVX2 the event loops were nearly idle, and I concluded that they needed no cores of their own. That
was wrong for Zen 5, which sends them four times the rows. They cost about 0.6 µs per row and layer on
the orchestrator and 0.4 µs on the host, spread over socket copies, allocation and cache misses on
segments; no function has over 5%. That time is serial, so a single decode cohort of 680 rows took 59 ms
per pass with little prefill. One 20 s open-loop run each; steal time varied between 0 and 6%:

| Variant | Requests/s | Result |
|---|---|---|
| One decode cohort, no reserved cores | 85 | Passes over 50 ms from about 500 streams |
| Two decode cohorts | 65 | 433 of 1,014 missed |
| Two decode cohorts, 3 reserved cores | 65 | 20 of 1,020 missed; kept |
| Two decode cohorts, 1,024-row prefill cohorts, 150 ms pass, 10 ms slice | 65 | 148 of 1,015 missed |
| Three orchestrators and three hosts | 58 | 304 of 867 missed: 150 rows still took 2 ms per layer |
| Before and after `--local-experts` with at most 4 prefill cohorts | 58 | 7-11 cohorts of 900-1,000 rows and a 1.6-2.2 ms round trip, then 4 of 1,500-2,100 rows and 0.5-0.8 ms |

The pacing policy had read the loops' queueing delay as network latency, and relaxed its target. The
last change did not by itself make 58 requests/s pass while 1-2% of the CPU time was stolen. Without
steal time, 63 was 98.9% good.

## Runs of commit 984b763

In order: a search on 28 cores ended at 42.8 requests/s (305 per core), because its probes failed suddenly, probably in
bursts of steal time. Two minutes later 74 requests/s passed (515). Then 82 failed, and a run at 79 was void because the
previous load generator was still running. An hour later 80 failed. On 8 cores, 23 and 20 failed twice each, a run at 18 with
13 misses lost its report, and 19 passed (441). `overload --rate 74` on 28 cores was stopped before its report; at twice that
rate it delivered only 9,100 to 10,800 tokens/s, and still missed about 10% of the requests afterwards.

A profile at saturation showed no cost over 2.5% outside the matrix and attention kernels. Shared prefixes already save
14% of the KV reads, of an estimated 16% possible. The largest remaining loss is the sensitivity to a descheduled vCPU.

## What remained at 984b763

The second item was a wrong diagnosis; see `polling-event-loops.md`.

- When the hypervisor takes CPU time from the VM, a descheduled vCPU stalls the step whose task it
  holds. On the Zen 3 VM, runs with 0.1-0.3%, 3% and 8% of steal time gave about 3,500, 2,300 and 340
  on 28 cores (the last also had cold memory). Re-executing a straggler's task would fix that, but tasks
  update residuals in place.
- The serial cost per row on the event loops, and decode admission, which at 28 cores refuses while
  the median mean gap is 37 ms.
- Short outputs miss the mean gap first, because a new stream waits for the next decode cohort.
- Prefill attention runs at 55% of the dot-product limit; see `attention-kernel.md`.
- Decode rows that share a prefix share only the cache, not the reads.

## The deadline scheduler against 0.4.0

The targets were 1.25 times the goodput of fad4777 on `peak`, 1.4 times on `bursty`, and no regression elsewhere. All three
were missed. Each subsection had a fresh, otherwise idle VM with 32 vCPUs. All were Zen 3, so nothing here shows VNNI. The new
version's `bench` generated the load for both, and clusters had default flags. Rates are tokens/s per core, in run order.

### Closed loops, commit 9869b07

Five clusters of one version ran at once, and the versions alternated. Outputs had σ 0.3, to shorten the wait for the last stream.
I chose the client counts for a VNNI machine, so most cases were overloads. Steal time was at most 0.13%.

| Case, cores, clients | Version | Goodput | Throughput | Good of sent | Late first token | Late mean gap | Median first token, ms | Median mean gap, ms | p99 gap, ms |
|---|---|---|---|---|---|---|---|---|---|
| `peak`, 8, 50 | 0.4.0 | 148, 129, 149 | 148, 125, 145 | 126/135, 104/126, 121/121 | 0 | 0 | 309, 428, 342 | 40, 44, 42 | 52, 51, 52 |
| | New | 155, 129, 153 | 162, 127, 153 | 131/131, 107/116, 124/124 | 0 | 0 | 244, 420, 252 | 39, 46, 41 | 69, 70, 69 |
| `peak`, 2, 20 | 0.4.0 | 108, 86, 120 | 123, 103, 126 | 53/219, 38/239, 55/213 | 9, 11, 6 | 0 | 565, 528, 586 | 38, 38, 39 | 51, 49, 49 |
| | New | 133, 101, 100 | 137, 111, 121 | 63/187, 43/210, 44/196 | 2, 7, 8 | 0 | 479, 453, 549 | 41, 43, 41 | 68, 69, 70 |
| `peak`, 2, 40 | 0.4.0 | 98, 106, 137 | 136, 141, 158 | 47/505, 47/518, 61/513 | 15, 12, 10 | 0 | 586, 614, 520 | 41, 39, 39 | 52, 53, 48 |
| | New | 121, 81, 98 | 142, 108, 121 | 57/504, 39/547, 47/522 | 7, 8, 11 | 0 | 532, 651, 578 | 45, 45, 45 | 67, 67, 67 |
| `chat`, 8, 130 | 0.4.0 | 152, 148, 169 | 160, 151, 183 | 95/506, 94/508, 102/460 | 0 | 0 | 479, 469, 422 | 42, 42, 42 | 49, 49, 46 |
| | New | 119, 132, 127 | 132, 144, 150 | 72/434, 82/400, 79/414 | 1, 0, 0 | 0 | 639, 569, 594 | 46, 46, 46 | 60, 60, 61 |
| `non-streaming`, 8, 130 | 0.4.0 | 189, 169, 174 | 147, 137, 154 | 113/474, 101/509, 106/481 | | | | | |
| | New | 166, 138, 123 | 165, 160, 157 | 95/375, 84/399, 77/401 | | | | | |
| `short`, 8, 200 | 0.4.0 | 368, 336, 391 | 372, 342, 389 | 2744/2780, 2509/2553, 2941/2941 | 0 | 36, 44, 0 | 401, 483, 334 | 45, 46, 45 | 65, 66, 63 |
| | New | 322, 349, 349 | 319, 352, 348 | 2402/2518, 2608/2666, 2616/2715 | 0 | 4, 4, 6 | 408, 362, 362 | 45, 46, 45 | 72, 71, 71 |
| `large`, 8, 10 | 0.4.0 | 1.1, 2.9, 2.0 | 2.9, 5.0, 4.2 | 1/83, 3/83, 3/85 | 3, 1, 2 | 0 | 1180, 371, 905 | 34, 31, 28 | 58, 54, 55 |
| | New | 0, 0, 0 | 6.0, 4.8, 7.6 | 0/69, 0/74, 0/60 | 5, 6, 4 | 3, 0, 3 | 1262, 2195, 1073 | 56, 54, 54 | 82, 79, 80 |
| `large` with 250 + 50 tokens, 8, 30 | 0.4.0 | 5.8, 6.6, 6.1 | 6.4, 7.3, 5.9 | 15/172, 17/167, 15/165 | 1, 0, 1 | 0 | 276, 303, 291 | 37, 41, 40 | 68, 65, 65 |
| | New | 2.5, 1.3, 2.9 | 7.5, 6.5, 7.5 | 7/170, 4/163, 7/168 | 1, 4, 1 | 11, 8, 12 | 346, 430, 362 | 52, 50, 50 | 73, 75, 70 |

All other misses were refusals. The throughput of `large` did not collapse, but its streams ran just over the gap limit.
The 15 s windows of `chat` and `non-streaming` are too short for streams of 9 s: goodput and throughput disagree by up to a quarter.

### A ladder of rates, commit 59c72dc

Twelve searches would have taken too long, so each run replayed one trace whose rate rose every 20 s, by 10% (`peak`) or 12% (`bursty`).
The eleventh step lasted 10 s. Four clusters of 7 cores ran at once, and changed cores between seeds. Window K is steps K to K + 2,
counted from 0, and passes with 99% good requests; windows 1 to 7 count. Each ladder was centered on the previous seed's result, which put
the second too low. Steal time was at most 0.03%, and the roofline was 315 (68.2 GMAC/s, 12.1 GB/s).

| Trace, first rate, requests | Version | Misses in each step | Passing windows | Goodput of the highest | Of the whole trace | Median mean gap, ms |
|---|---|---|---|---|---|---|
| `peak` 1, 2.62, 917 | 0.4.0 | 0 0 0 0 0 10 0 0 27 38 17 | 1-2 | 95 | 106.4 | 31 |
| | New | 1 0 0 0 2 12 0 0 17 27 9 | 1-2 | 94 | 110.5 | 38 |
| `peak` 2, 2.17, 755 | 0.4.0 | None | 1-7 | 143 | 102.4 | 25 |
| | New | 0 0 0 0 0 0 3 0 0 0 0 | 1-3, 7 | 143 | 102.2 | 33 |
| `peak` 3, 2.89, 980 | 0.4.0 | 0 0 0 0 0 0 0 0 13 17 17 | 1-5 | 125 | 125.9 | 27 |
| | New | 0 0 0 0 0 0 0 3 13 47 11 | 1-4 | 125 | 123.1 | 34 |
| `bursty` 1, 2.50, 976 | 0.4.0 | 0 0 0 0 0 0 0 0 6 0 1 | 1-5 | 75 | 74.2 | 25 |
| | New | 0 0 0 1 0 0 0 0 6 0 5 | 1-5 | 75 | 73.6 | 33 |
| `bursty` 2, 2.80, 1,147 | 0.4.0 | None | 1-7 | 142 | 96.5 | 24 |
| | New | 0 0 0 0 0 0 2 0 1 0 1 | 1-7 | 142 | 96.2 | 32 |
| `bursty` 3, 3.93, 1,652 | 0.4.0 | 0 0 0 0 0 0 0 1 11 32 47 | 1-5 | 133 | 128.6 | 31 |
| | New | 0 0 2 0 1 5 6 6 12 39 58 | 1-2 | 100 | 126.2 | 39 |

One burst of arrivals decides a window, so the seed matters more than the version. The new scheduler refused 281 requests and
served 9 late; 0.4.0 refused 228 and also served 9 late. The new one began to miss at a lower step in all six traces.

### Closed loops, commit 272fa62

This commit changed the admission of `large` and the ranking of prompts. Both versions ran at once, with at most 0.19% of steal time.
One run of 0.4.0 exceeded my timeout of 35 s and has no report.

| Case, cores, clients | Version | Goodput | Throughput | Good of sent | Late first token | Late mean gap | Median first token, ms | Median mean gap, ms | p99 gap, ms |
|---|---|---|---|---|---|---|---|---|---|
| `chat` for 50 s, 7, 114 | 0.4.0 | 147, 155, 142 | 140, 158, 144 | 259/1520, 272/1448, 258/1543 | 0 | 0 | 455, 467, 451 | 42, 42, 42 | 55, 57, 57 |
| | New | 114, 108, 100 | 114, 107, 108 | 198/1321, 189/1355, 178/1360 | 3, 1, 7 | 0 | 631, 635, 655 | 46, 46, 46 | 59, 58, 57 |
| `large`, 8, 10 | 0.4.0 | 1.1, 1.4, 0 | 1.9, 3.1, 4.0 | 1/78, 1/79, 0/83 | 1, 1, 3 | 0 | 623, 348, 3703 | 35, 31, 40 | 82, 72, 70 |
| | New | 0, 0.9, 0 | 5.5, 5.0, 4.8 | 0/69, 1/75, 0/75 | 4, 5, 5 | 0 | 1982, 1401, 2081 | 54, 50, 53 | 90, 84, 88 |
| `large` with 250 + 50 tokens, 8, 30 | 0.4.0 | 5.7, 6.3 | 5.3, 6.4 | 14/172, 15/170 | 0, 1 | 0 | 295, 276 | 38, 30 | 72, 55 |
| | New | 5.9, 2.0, 1.9 | 6.9, 5.0, 5.1 | 13/170, 6/156, 4/154 | 2, 2, 2 | 2, 6, 6 | 393, 442, 322 | 48, 49, 50 | 79, 91, 82 |

A request counts under its first miss, so `large` with 10 clients still exceeds the gap limit too. `chat` lost a quarter of its
throughput, in every run. A possible cause is that 0.4.0 admits shorter prompts in overload, but I did not record their lengths.

`noisy-tenant --rate 9 --seed 1 --select "full context, trace 1"` met every target, in one run with each version's own binary:

| | Others' p99 first token, ms: at and over quota | Their p99 gap, ms | p99 refusal, ms | Served over quota |
|---|---|---|---|---|
| 0.4.0 | 502, 469 (0.935) | 50.7, 49.7 (0.980) | 2.0 | 1.03 |
| New | 872, 852 (0.977) | 71.7, 71.7 (1.000) | 3.1 | 1.03 |

### 28 cores, commit 272fa62

I took 18 requests/s from the ladder's goodput per core. That was too low to test steal time: both versions lost nothing.
Steal time was emulated by a real-time process on each core, in bursts of 10 ms. The planned third runs were not made.

| Run | Goodput | Good of sent | Median first token, ms | Median mean gap, ms | p99 gap, ms |
|---|---|---|---|---|---|
| No steal time, 60 s, seed 1; roofline 218 (53.1 GMAC/s, 4.1 GB/s) | 132.4 | 1092/1092 | 226 | 38 | 71 |
| 3%, 30 s, seed 1 | 120.4 | 517/517 | 188 | 33 | 74 |
| The same with 0.4.0 | 120.4 | 517/517 | 245 | 39 | 78 |
| 3%, 30 s, seed 2 | 140.2 | 596/596 | 128 | 33 | 75 |

`light-load --rate 18 --time-scale 0.5` passed with seeds 1 and 2: 1.82 and 3.06 busy cores at 4% (8 and 12 requests), 9.89 and 7.20 at
20% (49 and 40 requests), and 4.00 and 3.98 ms per token for one stream. The peer was not measured again.

## Earlier commits

These have not been measured with the present scheduler. They are single runs on Zen 5 (AVX-512 VNNI), on a shared host whose
speed varied by a factor of two within minutes.

| | Commit | Measured |
|---|---|---|
| Goodput, 28 cores, every token verified; the target is 550 | 984b763 | 515 at `--rate 74`, or 54% of the roofline of 957; 305 from `--search` with 1% of steal time |
| The same, 8 cores | 984b763 | 441 at `--rate 19` |
| Goodput of `no-prefix`, 28 cores, on a busy host | 984b763 | 242 at `--rate 37` |
| Throughput of `long-prompt`, 8 cores, `--concurrency 24` | 984b763 | 54, and 2,500 prompt tokens |
| One idle stream after 1,000 prompt tokens, 28 cores | 984b763 | 3.5 ms per token; first token after 32 ms |
| `moeserve model generate`, 8 cores | 984b763 | 0.5 s for `standard` and 4.3 s for `large`; `up` is then ready in 1.3 to 2.4 s |

![Latency against load](../../docs/images/latency.png)

The plot shows 25 s runs of release 0.2.0 on an 8-vCPU VM; the last two had 83% and 75% good requests. Long prompts have
first-token limits above the dashed line.

### Against the baseline

`baseline` is commit a5556cb, the first complete system. The two versions alternated on 28 cores of a Zen 3 VM,
which has only AVX2, with `--rate 26 --seed 8 --warm-up 20 --duration 20 --verify-fraction 0.01`.

| | `baseline` | 984b763 |
|---|---|---|
| Goodput | 36, 58, 52 | 172, 172, 164 |
| Good requests | 21%, 31%, 28% | 100%, 100%, 94% |

### Against one process and against the peer

The peer is ik_llama.cpp 08f38a35, serving the same weights from `tools/export_gguf.py` and the same
workload; its tokens are not verified. The three closed-loop runs ran one after the other on the same 8
cores, once each, with `--warm-up 25 --duration 35`.

| 8 cores | Throughput |
|---|---|
| moeserve 956ba00, `--concurrency 300`, `--first-token-limit=60`, 5% verified | 460 |
| `single_process_benchmark --concurrency 300` | 490 |
| Peer, 8 servers of one thread, `--routing tenant --concurrency 24` | 83; 52 with three slots per server |

The peer's commit 8337e4cd reached 104 on another VM, where 0.2.0 reached 496. Its goodput was measured on three 8-vCPU VMs, with 4 servers of two threads and
`--routing least-loaded --rate 0.6 --duration 150`: **10.5**, **14.8**, and 16.6 with 97.3% good. At `--rate 1` it
gave 24.1 with 98.8% good. Each server is pinned to its cores. More threads or more slots per server met the
limits less often.

```sh
llama-server -m standard-q8_0.gguf -t 2 -tb 2 -np 1 -c 4096 -rtr -thp -ctk q8_0 -ctv q8_0 \
  -cram 2048 -crs 0.05 -sps 0.05 -ctx-ckpt 0 --min-p 0 --threads-http 64 --log-disable
```

## Is 0.6.0 slower than 0.4.0 at saturation?

On three Zen 5 VMs with 213 clients on 8 cores, commit b4cf045 delivered 510, 488, 488; 385, 318, 325; and 594, 541, 546 tokens/s per core.
Release 0.4.0, which always ran first, delivered 501, 641, 550; 404, 377, 368; and 599, 569, 587. Yields and context switches had 13 to 17% of the profile,
so I suspected the yield between prefill tasks.

One Zen 3 cluster of 8 cores switched between variants every 68 ms for 110 s. Rows per second have a standard error of 2 to 3%.

| Variant | 55 clients: rows/s; cores in tasks | 100 clients | `tiny`, 300 clients |
|---|---|---|---|
| Unchanged | 4,738; 6.14 | 5,568; 6.63 | 24,121; 5.83 |
| A yield between prefill tasks only each millisecond | 4,768; 6.14 | 5,640; 6.67 | 24,114; 5.85 |
| Polling with `pause` instead of yields | 4,639; 6.10 | 5,546; 6.67 | 24,737; 5.89 |
| Event loops start prefill tasks at any time | 4,791; 6.16 | 5,645; 6.67 | 23,784; 5.79 |
| Event loops have no cores of their own | 4,858; 6.04 | 5,379; 6.50 | 23,488; 5.58 |
| No repeated tasks | 5,027; 6.24 | 5,498; 6.64 | 25,748; 5.93 |

The last row looked like 6%, but whole runs on rotated cores did not repeat it. Mean output tokens/s:

| | 0.4.0 | Unchanged | The first three variants together | No repeated tasks |
|---|---|---|---|---|
| `tiny`, four runs | 5,613 | 5,440 | 5,412 | 5,362 |
| 55 clients, two runs | 1,016 | 977 | 985 | 956 |

So the yields are idle polling, not a cost. Release 0.4.0 spends 13% of its samples there with 55 clients, and this version 15%. With 110 clients, which keep prompts queued,
that falls to 5 to 7% and 7 to 11%, and the throughputs are within 2% on average. Starting unpaced decode passes without a delay changed nothing there (124, 123 and 128 per core,
against 124, 117 and 133). Nothing was kept, and the cause of the remaining two points of idle time was not found.

The kernels leave little: on Zen 4, a large expert call runs at 83% of a loop of bare dot products, and prefill attention at 76%. What limits searched
goodput is the first refusal in a burst. In five of twelve searches, this version failed a probe and ended at 54 to 72% of the rate of 0.4.0. The logs that were kept
show one to six refusals per failed step.

With 360 clients and both orders, six more pairs on Zen 5 gave 0.96, 0.92, 0.82, 0.98, 1.11 and 1.06 times the throughput of 0.4.0. Polling had 9 to 12% of the samples
against 6 to 9%, and row operations and copies 6% against 5%. So a loss of about 3% is probably real there.
