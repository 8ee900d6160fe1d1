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

## What remains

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
