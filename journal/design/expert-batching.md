# How an expert host runs a batch

All timings here come from a shared 32-core machine at load averages of 20 to 55.
They are for tuning only; profile shares are more trustworthy than rates.

## Problem

Rows per expert decide the cost of an expert call by up to 20×, and a single
stream has 250 µs per layer in total. The host has to serve both, with one event
loop that must not become the bottleneck.

## Design

- **No merge timer.** At most two batches are in the pool (more if they are too
  small to occupy the threads). Everything else waits in a queue and merges by
  layer, so batches grow exactly when the host is busy.
- **Rows are never copied.** The kernel takes pointers into the received frame.
  Sums and partial outputs are written straight into the reply. Outputs that
  are summed go to scratch memory in expert order, because in row order two
  threads would share a cache line at every 260-byte boundary.
- **Two stages.** Summing a row in the thread that finishes its last expert would
  need four contended atomic operations per row; I did not build it.
- **Short batches run on the event loop**, but only if nothing else is queued.
  Without that condition, many one-row calls would saturate the loop while the
  pool slept.

`expert_call_benchmark`, `standard`, 24 layers in turn so that weights come from
DRAM, 4 threads, both ends of the call in the CPU time, one run:

| Rows per call | Calls in flight | Time per call | GMAC per CPU second |
|---|---|---|---|
| 1 | 1 | 157 µs | 11 |
| 8 | 3 | 159 µs | 20 |
| 64 | 3 | 519 µs | 44 |
| 256 | 3 | 674 µs | 138 |
| 1,024 | 3 | 1,888 µs | 201 |

## Changes, each by itself

Shares of the compute threads' samples at 1,024 rows, two runs each:

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the four outputs of the row four ahead of the sum | sum 4.7%, 4.4% | 2.8%, 2.7% | yes |
| Prefetch an invocation's inputs, and its outputs for writing | copy and quantize 8.4%, 8.6% | 7.8%, 8.4% with the prefetches | no |

I expected the second to recover the 3.7% that the profile showed on those loads
and stores. It only moved the misses into the prefetch loop.

## Tasks that mix large and small invocations

Below about 500 rows per call the cold experts are bound by DRAM while the hot
ones are bound by arithmetic. The kernel overlaps the two within a task
([expert-kernel.md](expert-kernel.md), which has the measurements). Tasks used to
follow the order of size and shrink towards the end, so each had only one kind.

My first planner cut hot experts to a fixed size and gave each part to the
shortest task. When there were a few more parts than tasks, some tasks got two
and no small invocation. `PlanExpertTasks()` instead fills each task to the mean
row count from the largest remaining expert, and to the mean number of experts
from the smallest. Parts of 48 rows instead of 96 gained less (×1.07 against
×1.17 at 128 rows per call), because every part reads all weights.

Tasks are equal, at most 160 µs, and a multiple of the thread count. Fewer and
longer tasks would save another 5% of the CPU time at 290 rows on 27 threads, but
would lengthen the call. For `large` the limit is two reads of an expert, 820 µs.
Decode tasks are no longer equal; see [expert-task-sizes.md](expert-task-sizes.md).
