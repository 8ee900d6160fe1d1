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

## Design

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
another trial at 11 GB/s. The kernel prefetches only the first panels of `next_weights`.

## AVX2

The first version widened the activations in every tile and spilled four accumulators: 52 GMAC/s at batch
24. Widening once per batch, with a compiler barrier that fixes the order of the additions, gave ×1.17
(61); the two were not measured separately. One prefetch per step instead of four, with a mask instead of
two shifts, gave ×1.04 (×1.13 at batch 1). Four vector instructions per 32 products bound this path at
about 100 GMAC/s. At times of heavy load on the machine it measured 31-33.

## Result

`kernels_benchmark`, one run:

| Batch | 1 | 6 | 24 | 96 |
|---|---|---|---|---|
| `standard`, in cache | 79 | 311 | 316 | 323 |
| `standard`, DRAM | 25 (25 GB/s) | 136 (23 GB/s) | 314 | 326 |
| `large`, in cache / DRAM | | | 370 / 365 | |
| `tiny`, in cache | | | 206 | |

Projections and the output head run at 340-360 from batch 8. The remaining 15-20% below the limit is
SiLU, quantization and tile start-up, which do not overlap the dot products.
