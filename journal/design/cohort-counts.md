# Cohort counts, and the time outside tasks

Release 0.5.0 replaced this mechanism; see [deadline-scheduler.md](deadline-scheduler.md).

## Problem

A saturated cluster on 24 cores spent 15% of its CPU time outside tasks. In an open-loop run just above
capacity, 511 of 2,963 first tokens were late, although admission should have refused those requests.

## Method

The traced build of [polling-event-loops.md](polling-event-loops.md), on 24 of 32 vCPUs in a closed loop, with
variants alternated every 25 to 600 ms in random order. Throughput is in equivalent tokens/s per core, weighted by
context length. Two identical variants differed by up to 4% with 100 ms slices, and by 1 to 2% with 25 ms slices.
Between runs the host dominates: the same code did 370 to 780 tokens per second of task time within
25 minutes. Only figures from one run are compared below, unless a row says otherwise.

I suspected that open-loop runs were slower for a reason of their own, because four in a row were. A fifth was
fast, and the next closed-loop run slow.

## Changes

| Change | Without | With | Kept |
|---|---|---|---|
| 7 prefill cohorts instead of 4: time in short yields, which counts idle time twice | 4.0%, 6.9% | 3.1%, 4.3% | Yes; the cap is gone |
| The same, late first tokens in separate open-loop runs | 511 | 0, 171 | |
| One decode cohort instead of two: expert time per decode row, 24 cores | 10.2 µs | 7.3 µs; the layer takes 1,833 µs, not 1,373 | While it fits |
| The same on 8 cores, separate runs | 13.5 µs | 9.1 µs | While it fits |
| `SCHED_BATCH` for the gateway and PostgreSQL: tasks per second that take over 0.8 ms | 107 | 44; the layer is 4% shorter | Yes |
| `SCHED_IDLE` instead; cores of their own instead | 107 | 14; 20 | No: they could starve; it costs 2% |
| Event loops take prefill tasks, except when a decode step is due | 653 | 682; the layer is 3% longer | Yes |
| They take them at all times | 653 | 668; the layer is 6% longer | No |
| Decode rows of one tenant ordered by prefix length: blocks prefetched, separate runs | 91% | 86% | Yes |
| `M_TOP_PAD`, because `brk` waits for the KV cache's page faults | The orchestrator's loop was halted for 5% of one profile | Not measured alone | Yes |
| Three running batches on the host instead of two | 683 | 669 | No |
| Projection and attention of a prefill chunk in one task | 618 | 610: tasks wait for their predecessors | No |
| Expert batches of up to 96 or 192 rows instead of 60 | 618 | 625, 628 | No: scratch memory |
| Yield at most every 100 or 200 µs instead of 50 | 618; 566 | 612; 576, with an 11% longer layer | No |
| Each core prefers one process, which yields every 400 µs | 618 | 645, with a 24% longer layer | No: excludes a single cohort |
| `prefetchnta` for the KV cache | 327 | 327 | No |
| Software prefetch in the reply's checksum | 640 | 631 | No: the checksum takes 2% of one core |

`SCHED_BATCH` had shown no change before; throughput indeed does not change, but stalls do.

**The cap on prefill cohorts also broke admission.** The cost window shrinks only after a late pass. With
at most 4 × 2,048 rows in flight no pass was late, so the window kept the highest rate that it had ever seen.

**The decode window had a similar fault.** It ignores late passes that fill under a quarter of it. `large`
reaches its limit at 13% of the former initial window, so a run at 4 requests/s on a slow host admitted 68 of 100
requests and none was good. With a smaller initial window, on a less slow host, 41 of 42 admitted were good.

**The decode cohort count** came from a formula that split at about 230 streams on 8 cores, where one cohort
needs 30 ms for 260. It now follows measured passes: two consecutive late ones split, and the limit recovers by 5% per
second. Admission must not refuse before that split. Where cores are plentiful it therefore assumes a
speedup of 1.25; elsewhere the split comes at 80% of the gap limit.

## Admission near capacity

After a burst, the overload level refused 117 requests in 12 s and drained the queue, which looked like an
overreaction. In the admission simulation at 77 requests/s, the share of 60 s runs with under 1% refusals was:

| Load over nominal capacity | 1.01 | 1.05 | Small tenants refused at 1.2 |
|---|---|---|---|
| As it is | 96% | 51% | 0.7% |
| Overload must also last 20 s | 96% | 60% | 0.9% |
| No overload level | 96% | 60% | 15% |

That is under 1% of the passing rate, so nothing changed. Letting streams spend their accumulated slack during a
prefill burst would enlarge the buffer by about a quarter, by estimate also under 1%, and was not built.

## Large experts in parts

One expert of `large` takes 0.5 ms to read. With 26 invocations on 23 threads a layer took two rounds, and a
decode call waited up to 1 ms for a prefill task. An invocation is now three tasks: two halves of the activations,
and the down projection, which waits for them.

| Decode layer, µs; prefill µs per row | 24 cores, 57 streams | 8 cores, 10 streams |
|---|---|---|
| Whole invocations | 2,900; 83 | 2,032; 82 |
| Parts for small batches only | 2,560; 86 | 1,740; 81 |
| Parts, at most 60 rows. **Kept** | 2,243; 88 | 1,413; 88 |
| Parts, at most 36 rows | 2,271; 91 | 1,354; 95 |

`large` is limited by its gap, not by CPU time, so the 7% on prefill is worth paying. Its next cost is that each
decode task of the orchestrator reads 2.6 MB of projections for one or two rows.
