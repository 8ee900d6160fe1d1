# Weight reads on workers

## Problem

The same cores reach about half of their goodput as 4-core workers. `moeserve bench --scenario call-cost` was built to see why. Its delay comes
from a forwarder on TUN devices, because the kernel had no netem.

Single runs of `peak` for 18 s at 81b1858, on 26 cores of an AMD EPYC without VNNI. Both layouts were overloaded, and nearly all misses were refusals.

| | One machine, 32 requests/s | Six workers, 22 requests/s |
|---|---|---|
| Good requests | 87% | 45% |
| Rows of a decode call | 230 | 12 |
| Decode, CPU µs per row and layer: step; experts | 33; 29 | 37; 91 |
| Prefill, the same | 14; 24 | 20; 32 |
| A prefill call's time in the host's queue; computing, ms | 4.0; 1.8 | 11.1; 4.1 |

The workers spent 16.3 of 24 cores in tasks, 2.4 outside tasks, and 5.3 idle. Decode experts took 4.1, of which about 3 are weight reads. So idle cores cost
more than reads: a worker had only 1.5 prefill cohorts in flight.

## Experiments

One core of a busy Ice Lake Xeon with VNNI, 600 MB of experts, and the host's planner for four threads. Variants alternate in one process, and a
gain is the median of the paired ratios of thread CPU time. Identical variants differed by up to 4%.

A read-only probe got 12.1 GB/s from one prefetched stream, 14.9 from four and 16.2 from eight. Prefetching into L2 stayed under 13.

| Change | `standard`, 12; 48; 200; 500 rows | `large`, 4; 32 rows | Kept |
|---|---|---|---|
| Prefetch into L2, as on Zen 4 | ×0.99; 0.98; 1.01; 1.01 | ×0.99; 0.99 | No |
| A quarter of the distance | ×1.02; 1.02; 1.02; 0.97 | ×0.99; 0.99 | No |
| Tasks four times as long | ×1.00; 0.98; 1.03; 1.05 | | No |
| Four streams in every pass | ×1.14; 1.12; 1.00; 0.92 | ×1.18; 1.20 | No |
| Eight streams in every pass | ×1.10; 1.09; 0.95; 0.91 | ×1.25; 1.21 | No |
| Four streams in passes of up to four rows | ×1.10; 1.07; 1.01; 1.00 | ×1.20; 1.18 | **Yes** |
| Bound: all weights in cache | ×3.3; 3.5; 2.1; 1.3 | | |

I expected the gain from the cache level. It came from the streams, which [lost on Zen 5](expert-kernel.md), so only Intel CPUs with VNNI use them.
The effect on a cluster's goodput was not measured.

Fixed experts for each core were not built. Each of six hosts holds 12 layers, or 77 MB per core, against 0.5 to 1.25 MB of L2 cache.
