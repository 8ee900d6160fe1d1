# The tasks of an expert batch

## Problem

On 20 Zen 4 workers, a decode call of 57 rows took 158 µs of computing for each thread and 597 µs of queueing. A row cost 22 µs in decode and 15 µs in prefill.
A trace of one loaded worker showed that threads joined a decode batch after 137 µs, because they were in prefill tasks of 322 µs. Each thread had one equal task,
so the last task started after 293 µs and then ran for 288.

Of the 33.8% of a saturated worker's samples that were in the compute threads' own code, 30.0 were the passes over weights, 2.9 copying and quantizing rows, and 0.5
combining and planning. Those threads had 3.1 more in the operating system. Grouping and parsing on the event loop had under 0.1, so they were left.

## The limits

A probe ran the real kernel and planner on all cores of 20 eight-core Zen 4 VMs at once. It mixed four decode calls of 50 rows with one prefill call of 550, and read
55 kB of other memory for each row, as attention does. Medians in µs per row, for decode and, in parentheses, for all rows:

| Layers of the host | 1 | 2 | 8 |
|---|---|---|---|
| As it was | 18.7 (14.3) | 25.1 (16.7) | 29.1 (17.9) |
| Each expert always on one core | 15.5 (13.4) | 21.1 (15.7) | 25.4 (18.0) |
| And one expert in each task | 16.7 (14.1) | 22.0 (16.4) | 26.7 (18.3) |
| And 30% of the experts on the wrong core | 17.7 (14.3) | 22.6 (16.6) | 26.0 (18.4) |
| Bound: all weights in cache | 13.2 (11.8) | 14.0 (12.4) | 13.3 (12.0) |
| Bound: only reading the weights | 12.6 (5.8) | 18.1 (8.3) | 21.9 (10.0) |
| Bound: only the `vpdpbusd` instructions | 8.8 (9.0) | 9.1 (9.4) | 9.4 (9.4) |

## Changes

1. **Preemption.** The kernel calls `TaskPool::YieldToUrgentTasks()` after each panel. A preempting task gets a second set of scratch memory.
2. **Shrinking decode tasks.** Each takes half of a thread's share of the remaining work, which is soon one expert. A hot expert is not divided more than before, and keeps as many small
   ones as its arithmetic hides. Without that last rule, the probe's decode calls were 10% slower with AVX2, and with it 4%.
3. **A preferred core for each expert.** A thread claims its own tasks first and then any other, so no call waits for a core. [Strict ownership](expert-affinity.md#experts-owned-by-cores-not-built)
   would. Prefill tasks group their small experts by core. The parts of `large` experts have no preferred core.

Temporary builds switched between the variants every 80 ms, on seven busy Zen 4 cores, with about 3,500 decode calls for each variant and one run for each column. A host with one layer was emulated by using
one layer's weights for all. Each cell has the experts' queue in µs, and the decode CPU time in µs per row; each row adds to the one above.

| | Tunnel, 1 layer | Tunnel, 24 layers | One machine, 1 layer | One machine, 24 layers; two seeds | The same with AVX2 |
|---|---|---|---|---|---|
| Rows of a call | 54 | 41 | 128 | 140; 86 | 56 |
| Before | 549, 35.3 | 379, 28.8 | 420, 19.3 | 341, 15.6; 497, 27.7 | 256, 43.4 |
| Preemption | 464, 36.1 | 337, 31.1 | 347, 20.5 | 268, 16.4; 421, 29.4 | 221, 44.1 |
| Shrinking tasks | 423, 36.6 | 294, 31.2 | 260, 20.9 | 210, 17.1; 409, 29.9 | 176, 42.8 |
| Preferred cores | 423, 34.0 | 294, 31.2 | 279, 18.9 | 239, 17.3; 371, 28.4 | 215, 42.5 |

Preferred cores gained nothing in a run with 24% of steal time and a third of the cores idle. Prefill's CPU time per row changed by under 3% in all runs.
With 24 layers, preferred cores save nothing, and added 30 to 40 µs of queue in two of four runs, probably because a thread runs its own small experts before another's hot one.

**Preemption costs a saturated machine 3% of its throughput.** In a run of 70 s with 140 rows, the three changes shortened a decode layer from 1,376 to 1,229 µs, and prefill fell from
225,000 to 218,000 rows/s. Without preemption they gave 1,348 µs and 226,000 rows/s. It is kept, because gaps limit a cluster; whole runs on one machine were not compared.

Two smaller changes to the kernel, measured with the probe:

- **Prefetches per pass.** A pass prefetches contiguous weights, so the last one of a range fell short, and the next panel, usually of a small batch, waited for the rest: 2,146
  cycles against 688 from cache. The panel's other passes now make up for it. Prefill calls gained 2 to 3% on one machine in three runs, and the mix above 1% on the VMs.
- **At most 18 rows in the second queue** of `PanelSchedule`. That lowers the peak memory of a host with 32 threads by 1.3 MB, where preemption had added 0.4. Prefill calls gained 0 to 3%.

With the planner's new order of small experts and no preferred cores, prefill calls are only 0 to 2% faster than before all of this, and decode calls from DRAM 8% slower.

## What failed

| Attempt | Effect |
|---|---|
| Decode tasks of a whole share of the remaining work, not half | Queue of 439 µs against 423, and 381 against 347 on one machine |
| Prefill tasks of 80, 320, 640 or 1,280 µs instead of 160. I expected 10% from fewer reads of hot experts | ×1.03, 1.01, 1.01, 1.04; nothing in the running system |
| Prefill calls of 600 or 1,200 rows instead of 300, which bounds the gain of waiting to merge calls | 11.9 and 11.4 µs per row against 11.5, with one layer. Not built |
| One prefetch in each step where that covers the pass's range | ×1.00 to 1.01 |
| Prefetching 16 to 64 KB further ahead; touching each page early, for the TLB | ×0.92 to 1.00; ×0.98 to 0.99 |
| Spreading the prefetches of rows over the passes, or starting them earlier | At most ×1.01. Rows that are always in cache bound it at ×1.04 |
| Prefetching every other line in passes that are bound by DRAM | Decode ×1.02 to 1.05 and prefill ×0.99, on Zen 4 only. That is 1% of a host for a third form of every pass, and was not kept |
| Allocating the outputs of repeated tasks at the first repeat | The same peak memory |

## What stands in the way

The aim was 850 µs for each token on Zen 5, from 1,146, and a queue of 250 µs for each call. **The CPU time was not reduced:** a decode row costs 2 to 4% less on a host with one layer, and up to 11% more
on one with 24. The queue fell by 16 to 34%, to 294 and 423 µs through the tunnel.

- With all weights in cache, a host with one layer would be only 1.18 times as fast, and one with eight 1.49 times. The aim needs 1.35.
- A decode call reads 24 experts for 50 rows, and reading them alone takes two thirds to three quarters of its time. Only fewer distinct experts in a call, or one layer on each host, lower that.
- In cache, the kernel runs at 82% of the bare instructions on a free core, and at 76% on the VMs. [The rest](expert-kernel.md#what-did-not-speed-up-the-arithmetic) is activation and quantization.
- Threads still join a decode batch after 118 µs on average, and one thread in seven never does. The two hand-offs with the event loop are most of the remaining queue.
