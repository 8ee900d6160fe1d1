# The cache level of prefetches

## Problem

The kernels were tuned on Zen 5. On Zen 4, memory and arithmetic did not overlap: an expert call of 50 rows took 16.7 µs per row,
although its arithmetic took 10.7 and its weight reads about 12. Decode attention read 12 GB/s on a core that streams over 20.

## Method

Each variant is a shared library. One process alternates them for a second or two per case, on 600 MB of weights or KV pages, and
compares their outputs. A gain is the median of the paired ratios; identical variants differ by under 1% with VNNI and 2.5% with
AVX2. Expert calls use the host's planner for four threads, and give 60% of the rows to five experts.

## A probe

It reads blocks of 8,448 bytes on Zen 4, with seven dot products per 256 bytes. GB/s:

| Prefetch | Scattered blocks | Runs of 4 | Runs of 16 |
|---|---|---|---|
| None | 9.0 | 15.9 | 23.5 |
| `prefetcht0`, one stream; four | 9.9; 13.6 | 15.8; 14.9 | 22.9; 16.6 |
| `prefetchnta`; loads; every other line. Four streams | 13.5; 13.5; 13.4 | 14.9; 15.3; 15.8 | 16.7; 16.4; 19.3 |
| `prefetcht1`, one stream; four | 19.8; **20.8** | 22.6; 24.1 | 24.9; 25.3 |

On Zen 5, `prefetcht1` had lost 6 to 30%; see [expert-kernel.md](expert-kernel.md) and [attention-kernel.md](attention-kernel.md).

## In the kernels

| Change and case | Zen 4, VNNI | Zen 4, AVX2 | Zen 3 |
|---|---|---|---|
| Weights into L2: expert calls of 16, 50 and 256 rows | ×1.14, 1.28, 1.09 | ×1.55, 1.21, 1.03 | ×1.00, 1.00, 1.00 |
| The same: a projection of 8 rows; `large`, 24 rows | ×1.39; 1.08 | ×1.03; 1.17 | ×1.00; 1.00 |
| KV blocks into L2: decode attention | ×1.23 to 1.31 | ×0.75 | ×1.00 |
| And each tile prefetches the next into L1 | **×1.51 to 1.60**; `large` ×1.44 | About ×0.9 | ×1.03 |
| The same: prefill attention | ×0.985 | | |

On three Zen 5 VMs with VNNI, L2 gave ×0.95 to 1.00 for experts and ×0.93 to 0.96 for prefill attention. With L1, the tiles' prefetch alone gave ×1.04 to 1.10
for decode attention.

The level therefore depends on the CPU family, and attention uses L2 only with VNNI. I do not know why AVX2 attention loses: its
profile shows the loads of the keys missing as if nothing had been prefetched. Intel CPUs were not measured, and keep L1.

## What failed

| Attempt | Effect |
|---|---|
| Weights twice as far ahead; half; a quarter | ×0.95 to 1.00; 0.88 to 1.00; 0.70 to 0.90 |
| A second prefetch of the weights, into L1 | ×0.89 to 0.99 |
| KV blocks 8 or 16 ahead instead of 4 | ×1.00; 0.97 |
| Touching the 4 KB pages of 4 or 16 blocks at once, so that their page walks overlap | ×0.93; 0.96 |
| The first panel of a task into L2 too; its first KV span | ×0.98 to 1.02; 0.97 to 1.00 |
| Expert tasks of 400 instead of 160 µs, so that each has a hot expert | ×1.08 at 50 rows (AVX2: 1.02), 1.01 at 256. That is under 1% of a token, and leaves one task per thread, so a late thread would delay the layer |
