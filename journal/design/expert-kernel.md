# The expert kernel

## Problem

Matrix products are 60% of the roofline of a token. An expert must run near the `vpdpbusd` limit at large
batches, and at the DRAM rate at small ones, with both overlapped in between.

## Method

All figures are for tuning only: one core of a shared EPYC (Zen 5) VM, `standard` shape, GMAC/s. The same
binary gave 222 and 335 within a second, and a register-only `vpdpbusd` loop moved between 230 and 410
with it, probably because of another hardware thread on the core. Sequential runs were useless for
comparisons. Variants were therefore built as shared libraries and alternated in 1 ms slices for 60-200
rounds. Gains are medians of the per-round ratios. "DRAM" cycles through 600 MB of experts.

## First design

Weights are panels of 64 rows, followed by their scales, so an expert is one sequential stream. A tile of
6 inputs by 4 vectors keeps 24 accumulators. Panels are the outer loop: a panel stays in L1 for all
inputs, and the prefetches of a later panel are spread over those passes. Gate and up rows share a panel,
so SiLU and the running maximum for quantization run on registers. The first version reached 82-85% of the
`vpdpbusd` loop in cache (for example 323 of 394).

## Experiments

| Change | Effect | Kept |
|---|---|---|
| No software prefetch | DRAM batch 1 / 6 / 12 / 24 / 96: ×0.98 / 0.82 / 0.70 / 0.70 / 0.90. In cache ×1.00 from batch 6, ×1.18 at batch 1 | No |
| `prefetcht0` instead of `prefetcht1` | DRAM: ×1.06 / 1.12 / 1.26 / 1.08 / 1.00. In cache, batch 1: ×1.19. The guess that a 32 KB distance belongs in L2 was wrong | Yes |
| `prefetchnta`; `prefetcht2` | Equal to `prefetcht0`; equal to `prefetcht1` | No |
| Four prefetch streams per panel | DRAM batch 1 and 6: ×0.82 | No |
| `vreduceps`, `vscalefps` and `vrangeps` in SiLU (22 to 16 instructions) | ×1.00-1.01 | No |
| `-fschedule-insns -fsched-pressure` | ×1.00-1.02 | No |
| A branch in the loop that skips redundant prefetches | ×0.43: GCC 12 spilled the accumulators. As inline assembly ×1.00-1.02 | No |
| Prefetch up to the whole next expert during large batches (commit 2eab40d) | Batches alternating 60 and 3: ×1.02-1.09. Shuffled sizes: ×0.98-1.01. Descending sizes: ×0.93-0.99. Batch 96: ×0.93-0.99 | No |

The last one was expected to win. Two experts and the scratch rows fill the 1 MB L2, which probably
evicts the prefetched lines. It was measured with about 25 GB/s available to the core, and may deserve
another trial at 11 GB/s. The next design replaces it.

## First AVX2 version

The first version widened the activations in every tile and spilled four accumulators: 52 GMAC/s at batch
24. Widening once per batch, with a compiler barrier that fixes the order of the additions, gave ×1.17
(61); the two were not measured separately. One prefetch per step instead of four, with a mask instead of
two shifts, gave ×1.04 (×1.13 at batch 1). Four vector instructions per 32 products bound this path at
about 100 GMAC/s. At times of heavy load on the machine it measured 31-33.

## Result of the first design

`kernels_benchmark`, one run:

| Batch | 1 | 6 | 24 | 96 |
|---|---|---|---|---|
| `standard`, in cache | 79 | 311 | 316 | 323 |
| `standard`, DRAM | 25 (25 GB/s) | 136 (23 GB/s) | 314 | 326 |
| `large`, in cache / DRAM | | | 370 / 365 | |
| `tiny`, in cache | | | 206 | |

Projections and the output head run at 340-360 from batch 8. The remaining 15-20% below the limit is
SiLU, quantization and tile start-up, which do not overlap the dot products.

## Overlapping DRAM and arithmetic

In the running system a decode call of about 290 rows cost 1.95 ms plus 4.8 µs per row: the time to read
the cold experts was added to the arithmetic of the hot ones. A profile put 9% of the experts' time in
copying and quantizing rows, half of it in cache misses on the inputs and outputs.

The harness now ran whole layers: 5 experts take 60% of the calls, the others have log-normal shares,
and weights, inputs and outputs come from DRAM. Running the same calls on one cached expert bounds the
gain at ×1.37 for 250 rows per call, ×1.16 for 500 and ×1.05 for 1,000. The core read about 24 GB/s,
twice its rate on a fully loaded machine, where the bound should be higher.

`RunExperts()` takes a list of invocations and alternates the panels of those above and below the mean
row count (`PanelSchedule`). One cursor prefetches that sequence at a constant rate. It runs only as far
ahead as one panel of a large batch takes, where the failed attempt above needed a whole expert in L2.

| Change, against the first design | 250 rows | 500 rows | Kept |
|---|---|---|---|
| Old kernel, tasks that mix large and small invocations | ×1.00-1.02 | ×1.00 | |
| New kernel, tasks sorted by size | ×1.00-1.02 | ×1.00-1.03 | |
| Both | ×1.17, 1.17, 1.13 | ×1.10, 1.09, 1.06 | Yes |
| Mixed tasks, invocations one after the other, 256 KB ahead | ×0.95 | ×0.94 | No |
| `prefetcht1` instead of `prefetcht0` | ×0.93 (against 1.10) | ×0.97 (1.05) | No |
| Touch each 4 KB page 32 KB early, for the TLB | ×1.08 (1.12) | ×1.03 (1.05) | No |
| At most 64 KB ahead instead of 256 KB | ×1.08 (1.12) | ×1.06 (1.05) | No |
| Switch queues only every 64 to 400 KB | ×1.19-1.21 (1.18); at 128 rows ×1.09-1.13 (1.17) | ×1.10 (1.10) | No |
| No `prefetchw` of the outputs, which no other core held in this test | ×1.11 (1.12) | ×1.05 (1.05) | No |

Neither half gains without the other. With the host's real planners, three runs
([expert-batching.md](expert-batching.md)):

| Rows per call | 128 | 290 | 500 | 1,500 |
|---|---|---|---|---|
| Planned for 14 threads | ×1.07, 1.09, 1.12 | ×1.15, 1.15, 1.15 | ×1.07, 1.08, 1.06 | ×1.03, 1.04, 1.03 |
| Planned for 27 threads; the old plan for 27 gave ×0.97-1.01 | ×1.02, 1.03, 1.06 | ×1.10, 1.10, 1.12 | ×1.07, 1.09, 1.06 | ×1.03, 1.03, 1.05 |
| Bound: all weights in cache | ×1.53-1.59 | ×1.29-1.31 | ×1.13-1.19 | ×1.05-1.07 |

The cost is 1-2% with everything in cache, and 8-15% for `tiny` at 24 rows, from planning and from
prefetching rows. Layers of `tiny` from DRAM gained ×1.15, 1.22, 1.16 and 1.22 at 500 rows with the real
planners, and ×1.01-1.04 with other task sizes at another time. `large` is unchanged
(×0.99-1.01 at 1 to 96 rows; ×1.04 for a layer of 200 rows).

Two findings on the way:

- GCC 12 treats a function that only prefetches as pure, and deletes its calls. The input prefetches
  were missing from the binary until `Prefetch()` got an empty `asm volatile`.
- One sequential stream is fastest. A loop with 24 `vpdpbusd` per 256 bytes read 22.6 GB/s with one
  prefetched stream, 13.8 with two, 14.9 with four, and 12.8 without software prefetch.

## What did not speed up the arithmetic

The inner loop alone runs at the `vpdpbusd` limit (371 of 372 GMAC/s). Without its epilogue the kernel
is 10% faster, and without quantization 4%.

| Attempt | Effect in cache |
|---|---|
| Unroll the inner loop four times | Equal on a free core; 262 against 302 GMAC/s in the slowest tenth of the slices |
| One prefetch per step instead of four | None |
| Broadcasts as memory operands, for 2, 3 or 6 of the 6 rows | ×1.00, ×0.98, ×0.72 |
| SiLU breadth-first over 2, 3 or 6 rows | At most ×1.01 |
| Software pipelining: a tile's SiLU inside the next tile's loop | ×0.97-1.01 |
| Reduce the magnitudes and sums of a pass's rows together, with one vector division | ×1.00; `tiny` ×0.95-1.05 |
| Copy and quantize rows one pass, or a whole batch, ahead | ×0.99-1.01 |
| `vrangeps`, `vreduceps` and `vscalefps` in SiLU | ×1.00-1.01; kept, because it is five lines |

I expected 5% from pipelining. Six of the operations of SiLU need the multiply pipes, and when another
hardware thread is active it probably fills the gaps anyway.

## Without VNNI

Inner loops in assembly, AVX2, GMAC/s as the median and the 98th percentile of alternated slices:

| Loop | Vector operations per 32 products | GMAC/s |
|---|---|---|
| `vpmaddwd` on widened bytes, 4 rows (the first version) | 4.5 | 61, 71 |
| The same with 6 rows; with weights widened beforehand | 4.3; 4 | 66, 74; 70, 78 |
| Winograd's inner product on 16-bit values | 4 | 68, 80 |
| `vpsignb`, `vpmaddubsw`, `vpmaddwd` | 4.25 | 69, 72 |
| `vpmaddubsw`, `vpmaddwd` | 3 | 87, 91 |
| 2, 4 or 8 `vpmaddubsw` added in 16 bits | 2.5, 2.25, 2.1 | 88, 100; 114, 126; 124, 138 |

The sign trick gains nothing. The last two rows are exact only if no 16-bit sum overflows. Weights are at
most 255, so a sum is safe if its positive inputs total at most 128, and its negative ones too. That is a
property of the input row alone. `InputBatch` removes the groups that violate it, once per row, and each
pass adds their products separately. A few percent of the pairs of a normalized row violate it, which rules
out longer sums there. SwiGLU activations are heavy-tailed, so most are small and sums of four fit.

| Step, `standard` in cache | Against the first version |
|---|---|
| As first compiled | ×1.17-1.23 |
| Additions as inline assembly, because GCC copied all sums in each step; 5 rows | ×1.31 |
| Inputs with 20 large channels, as the generated models have | ×1.23 |
| Outliers added in registers | ×1.32 |
| Final, three runs | ×1.37, 1.37, 1.36; a layer of 500 rows ×1.33, 1.34, 1.34 |
| Sums of one instead of four for the down matrix | ×1.16, against 1.23 in the same run |

The gain is larger when the core is shared (×1.20 for a layer in a run on a faster core). `large` gained
×1.44 at 30 rows. `tiny` lost: ×0.85 for a layer of 500 rows, because a third of its inputs are large and
its rows are too short to repay the search. I accepted that for a preset that exists for tests. AVX2
remains about four times slower than VNNI, which is the ratio of the multiply pipes' limits.

### Longer sums for all inputs

A 16-bit sum may wrap around if a constant per run first removes the bias of the weights. It is then exact whenever the magnitudes of its
inputs total at most 255, which by estimate holds for 99% of the runs of two groups in a normalized row. By the count of multiplications
I expected ×1.33. Inner loops in assembly on two cores of Zen 4, the first probably shared with another thread; median GMAC/s:

| Groups per 16-bit sum | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Without the constant | 70; 94 | 73; 115 | 85; 130 | 95; 139 | |
| With it | | 64; 100 | 77; 118 | 89; 132 | 96; 141 |

The addition and its broadcast cost what the multiplication saves, so it was not built. Unrolling the loop twice gave ×0.99 to 1.03.

## Shorter parts for `large`

A decode step waits for the prefill task on each core, and a part with 60 rows took about 0.6 ms with VNNI on Zen 4 and 1.4 ms with AVX2.
Fewer rows per invocation would read the weights more often. The activations are therefore divided by columns, into up to six parts, and only
the down projection by rows, into up to three. Calls of 24 and 256 rows run at ×0.99 to 1.01. Projections are divided by rows likewise.

On 28 cores of Zen 3 with 10 clients, on a host with steal time, two runs each: the p99 gap fell from 87 and 88 ms to 79 and 75, and throughput
was 5.7 and 4.9 tokens/s per core before, and 5.4 and 5.7 after.

## Work per row

| Change | Before | After |
|---|---|---|
| Top-4 by a sorting network instead of four dependent reductions, with one vector of exponentials | 123, 131, 102 ns | 56, 68, 54 ns |
| Sampling at a temperature: four interleaved exponentials | 4.2, 5.1, 4.7 µs | 3.2, 2.9, 3.1 µs |

In the system's profile, most time in the other row kernels was one cache miss at a time: 82% of
`AddQuantizedVector()` on the residual, 38% of `CombineExpertOutputs()` on the gates and 19% of
`NormalizeAndQuantize()` on its output. Those lines are now prefetched. One core cannot show that gain,
and I did not measure it separately.

## The limit of weight reads on Zen 5

Decode calls of 28 to 33 rows read their weights at an estimated 7 GB/s per core. A read-only probe over shuffled experts reached 8.6 GB/s per core on 8 cores of a
shared VM, and 8.0 to 11.0 with software prefetch at 2 to 16 KB, which is within its noise. Four to 16 interleaved streams gave 5.4 to 6.8. So the kernel was not changed.

## Not built

- Several threads on one invocation of `large` were built later; see [cohort-counts.md](cohort-counts.md).
- A faster `top_p`, which takes 12 to 14 µs per token, under 1% of a token on `standard`. The largest of
  3 or 6 samples as the pivot gave 10 to 14 µs, within the noise, and was not kept.

## Scratch memory

With two batches in progress and parts of up to 96 rows, a host with 30 threads and a budget of 100 MiB
peaked at 141 to 144 MB, over the 138.4 MB that its test allows; the previous release took 127.

| Change, each on top of the last | Peak, MB | Time of a task with a 72- or 84-row part |
|---|---|---|
| Growing the arrays by powers of two | 141 to 144 | Not kept |
| Reserving the largest batch at once, which leaves no freed blocks | 139.5 to 139.9 | |
| Batches of at most 48 rows | 135.7 to 136.2 | 2 to 4% more; not kept |
| At most 72 rows, and the state on the heap instead of in every thread's TLS | 137.2 to 137.5 | Not kept: too near the limit |
| At most 60 rows | 136.3 and 136.7 | Not measured; kept |
