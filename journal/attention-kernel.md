# The attention kernel

## Problem

Decode attention reads 3.6 MB per token from KV blocks of 8.4 KB that are scattered over DRAM. Prefill
attention is bound by arithmetic. Both must give the same bits, so they are one kernel: four query heads
by one 256-position span, with the rows of a sequence inside the loop over spans.

Figures are for tuning only, by the method of `expert-kernel.md`, on the `standard` shape.

## Decode

The first version prefetched one block at a time, four blocks ahead, and read 14 GB/s, while experts
streamed at 26. A read-only probe over shuffled 8,448-byte blocks showed why:

| Access pattern | GB/s |
|---|---|
| One block at a time, no prefetch | 11.7 |
| The same, prefetching 1 / 2 / 4 blocks ahead | 14.8 / 15.7 / 14.4 |
| The same, also touching each 4 KB page early | 17.4 |
| 2 / 4 blocks interleaved by cache line, with prefetch | 18.4 / 20.3 |
| Blocks in address order | 22.0 |

Distance does not matter; the number of parallel streams does. The kernel now prefetches the four blocks
of the next span in parallel, across KV heads and sequences.

| Change (8 sequences of 1,150 positions) | Effect | Kept |
|---|---|---|
| Four streams, in bursts between tiles | ×1.08, together with the prefill changes below | Replaced |
| The same prefetches, paced inside the dot-product and softmax loops | ×1.15-1.20 more; prefill ×0.95-0.99 | Yes |
| A burst for the first span of a call | ×1.00; ×1.02-1.05 for 1-4 sequences | Yes |
| Touching each 4 KB page two spans ahead | ×0.97 | No |
| Eight streams, keys and values separately | ×0.80 | No |
| `prefetchnta`; `prefetcht1` | ×1.00; ×0.70-0.84 | No |
| Prefetching the 22 lines that each row's KV store writes | Stores of decode rows ×1.57 | Yes |

The result is 16-19 GB/s, against 20 for the read-only probe. From cache the kernel reads 53 GB/s, so
sequences that share prefix pages gain from running on one core.

## Prefill

A profile of the first version showed the key product at 38% and the value product, which has as many
instructions, at 25%: GCC had hoisted loads out of the page loop and spilled the tile.

| Change (64 rows, context 1,000) | Effect | Kept |
|---|---|---|
| Key product in its own function, masks only on the last page, and packs instead of `vpmovdb` | ×1.10-1.17, not measured separately | Yes |
| `vreduceps` and `vscalefps` in the exponential | ×0.99 | No |
| `-fschedule-insns -fsched-pressure`; with `-mtune=znver3` | ×1.01-1.04; ×0.95 | No |

The result is 190-225 GMAC/s, 50-55% of the `vpdpbusd` limit (`large` 238, `tiny` 108). The two products
take half of the time, softmax 23%, scaling the scores 12% and merging spans 9%. Not tried: running the
softmax of one page inside the value product of another, which needs more than 32 registers.

## Cost

Three head sizes, three group sizes and five targets make 45 unrolled instances. With full ASan and UBSan
instrumentation `attention.cc` took ten minutes to compile on a loaded machine; the tests passed in that
build. Sanitizer builds therefore instrument the kernels less.
