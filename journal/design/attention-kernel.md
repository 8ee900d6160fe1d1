# The attention kernel

## Problem

Decode attention reads 3.6 MB per token from KV blocks of 8.4 KB that are scattered over DRAM. Prefill
attention is bound by arithmetic. Both must give the same bits, so they are one kernel: four query heads
by one 256-position span, with the rows of a sequence inside the loop over spans.

Figures are for tuning only, by the method of `expert-kernel.md`, on the `standard` shape.

## First round: decode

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

## First round: prefill

A profile of the first version showed the key product at 38% and the value product, which has as many
instructions, at 25%: GCC had hoisted loads out of the page loop and spilled the tile.

| Change (64 rows, context 1,000) | Effect | Kept |
|---|---|---|
| Key product in its own function, masks only on the last page, and packs instead of `vpmovdb` | ×1.10-1.17, not measured separately | Yes |
| `vreduceps` and `vscalefps` in the exponential | ×0.99 | No |
| `-fschedule-insns -fsched-pressure`; with `-mtune=znver3` | ×1.01-1.04; ×0.95 | No |

The result is 190-225 GMAC/s, 50-55% of the `vpdpbusd` limit (`large` 238, `tiny` 108). The two products
take half of the time, softmax 23%, scaling the scores 12% and merging spans 9%.

## Second round

Attention took 716 µs per output token of `peak`, against a limit of 412.

**Method.** Each version was built as a shared library. One process called them in turn, 100 to 600 times,
on fresh random pages of a 0.6 to 2 GB pool. A ratio is the median of the paired ratios. The machine was
busy, and the core behaves as if it shared its pipes with another thread: the same assembly loop took 10.8
or 21 ns from one moment to the next. Absolute times move by a factor of two, ratios by about 0.05.

| Case, `standard` unless named | Speed-up in three runs | New time per row, µs |
|---|---|---|
| Prefill, 64 rows, context 1,024 | 1.18, 1.20, 1.20 | 3.11, 2.70, 2.62 |
| Prefill, 16 rows, context 2,048 | 1.16, 1.16, 1.17 | 6.28, 5.70, 5.49 |
| Prefill, 64 rows, context 320 | 1.24, 1.23, 1.25 | 0.99, 0.90, 1.02 |
| Prefill, `large`, context 1,024 | 1.07, 1.07, 1.09 | 11.3, 10.2, 10.3 |
| Prefill, `tiny`, context 1,024 | 1.11, 1.13, 1.12 | 1.48, 1.42, 1.33 |
| Prefill, AVX2, context 1,024 | 1.27, 1.25, 1.21 | 12.5, 11.0, 9.3 |
| Decode, 1 row, log-normal context of mean 1,150 | 1.12, 1.12, 1.14 | 10.4, 11.5, 11.0 |
| Decode, 12 such rows | 1.06, 1.08, 1.06 | 10.6, 11.8, 10.9 |
| The same; groups of four share 40% of the shorter context | 1.04, 1.08, 1.07 | 10.9, 10.2, 9.6 |
| Decode, `large`, 4 rows | 1.13, 1.16, 1.10 | 38.0, 32.4, 38.4 |
| Decode, AVX2, 12 rows | 1.13, 1.12, 1.14 | 21.3, 19.5, 16.7 |
| KV store, 64 prefill rows | 1.03, 1.03, 1.03 | 0.14, 0.13, 0.14 |
| KV store, 12 decode rows | 1.63, 1.65, 1.67 | 0.25, 0.25, 0.25 |
| KV store, 24 decode rows, `tiny` | 2.00, 2.02, 2.00 | 0.14, 0.14, 0.14 |
| Store and attention, 24 decode rows, `tiny`, contexts 8 to 69 | 1.24, 1.29, 1.31 | 0.51, 0.48, 0.48 |

The limit of 412 µs is not reached. It prices prefill attention at the speed of a matrix product, but the
specified softmax adds 16 vector instructions to every 32 dot products.

### The prefill roofline

On Zen 5, `vpdpbusd`, multiplications and FMA share two pipes. Additions, maxima, conversions and shifts
can use the other two. `vscalefps` and `vreduceps` run at one per cycle, which explains why they never
gained. A 64-byte store costs 1.3 to 1.7 cycles. For four heads and 16 positions, in assembly, as the
minimum and the 90th percentile:

| Loop | ns |
|---|---|
| Keys or values: 64 `vpdpbusd` with their loads | 10.8, 20.9 |
| Softmax after the maximum; with four chains interleaved | 7.4, 10.4; 6.9, 9.9 |
| Values and softmax in one loop | 15.5, 29.1 |
| Values with embedded broadcasts | 14.9, 20.9 |

Both products and the softmax need at least 26 ns, or 310 GMAC/s, before the scores are scaled and stored
and the spans merged. In quiet moments the kernel reaches 250 to 260 GMAC/s, against 215 before and 380 for
dot products alone.

| Change | Effect on prefill | Kept |
|---|---|---|
| 16 instead of 18 arithmetic instructions per score vector; sums in registers; scales decoded once per span; one `exp2` for four heads | ×1.06-1.11, not measured separately | Yes |
| Scores of the next row before the values of this one | ×1.03 | Yes |
| Softmax of a row inside the value loop of the previous row | ×1.05-1.08; `tiny` ×1.12 | Yes |
| Softmax inside the value loop of the same row, two slices ahead | ×0.97-1.03 | No |
| Unrolled loops without prefetch steps after the first eight rows | ×1.01; `large` ×0.98 | No |
| One addition moved to the FMA pipes | ×1.00 | No |
| Prefetch steps without a branch, which repeat lines | ×0.86-0.96 against no prefetch | No |
| Without VNNI: values by `vpmaddubsw`, with pairs of weights above 258 split | AVX2 ×1.09-1.12 | Yes |

On `standard` with a 2,000-token prompt, the split pairs take 0.6% of the value product. The key product
cannot do the same cheaply, because large pairs are common in a quantized query.

Two traps. GCC 12 seemed to spill the tile, whatever the register pressure. It had never put the tile into
registers, because the operand of the `vpdpbusd` statement was a struct member; a local copy fixed it. And
adding the exponent bias 127 to the rounding constant rounds ties to odd, which random inputs did not
detect; `RoundsExponentTiesToEven` does.

### Decode is at the core's streaming limit

A read-only probe gave 17-18 GB/s in address order and 15-16 on scattered blocks, whatever the hint or the
distance. The first round's kernel was already there. Another probe showed that the first access to a block
takes about 250 ns for address translation, and that the core drops prefetches beyond about 128 pending
lines.

| Change | Effect on decode | Kept |
|---|---|---|
| One list of blocks per call, without padding of short spans; loads instead of prefetches for the first four | ×1.03-1.07; one row ×1.07; `tiny` at context 100 ×1.14 | Yes |
| No prefetch of pages that the previous row shares, and an even pace, so memory works ahead meanwhile | ×1.06 with shared pages, in one noisy run | Yes |
| Blocks of 16 positions, to read less of the last page | ×0.93-0.96 | No |
| Skipping the unused values of the last page | ×0.94-1.01 | No |
| Three lines per stream in every fourth step | ×0.93-0.98 | No |
| A load of an earlier line in each step, to bound the pending prefetches | ×0.99-1.03 | No |
| Touching each 4 KB page one or two spans ahead | ×0.93-0.99 | No |
| `prefetchnta` | ×0.96-1.00. After 18 MB of KV, reading 0.5 or 2 MB of other data again took as long, and 8 MB was ×1.04-1.09 faster | No |
| KV store: one short loop over all rows' page tables and pages, then each row's lines two rows ahead | Store ×1.55; `tiny` ×1.85 | Yes |
| The same without the short loop | Store ×0.7-0.8 | No |
| KV store: heads in registers, masked stores of values | Store from cache ×1.07; `tiny` ×1.2; AVX2 ×0.8-1.0 | Yes |
| KV store: prefetching the whole block for the attention that follows | ×0.95-1.01 | No |

Not built:

- A kernel for several queries on shared pages. A decode row takes 2.5 ns per position from L2 and a prefill
  row 2.0, against 9 from DRAM, so adjacent rows already get nine tenths of the gain.
- Decode rows and prefill rows in one task, so that arithmetic hides the reads. Two thirds of a decode row's
  time is waiting, so this is the largest remaining gain. The prefetcher can pace such a call, but urgent
  steps would wait for background work. Built later, it gained 1%; see [task-pairing.md](task-pairing.md).

## Fewer instructions with AVX2, which was slower

With AVX2, the keys take 47% of prefill attention, the values 37% and the softmax 13%. I replaced both products. Keys used `vpmaddubsw`, with a list of
each head's overflowing pairs. Values added four groups in 16 bits, and groups whose weights could overflow that sum were multiplied separately.
The bits were equal, and the inner loops had about a quarter fewer instructions.

| Speed, by the method of [prefetch-level.md](prefetch-level.md) | Zen 3 | Zen 4 |
|---|---|---|
| Prefill at context 1,000 | ×0.97, 1.00, 0.99 | ×0.95; 0.90 with flatter attention |
| Prefill at context 330 | ×0.93, 0.94, 0.94 | ×0.94 |
| Decode | ×0.94, 0.96, 0.94 | ×0.93 |

The key product has two multiplications per 32 products either way, and those pipes bound it. The value product lost its gain to
finding and multiplying the outliers. Not kept.

## Cost

Three head sizes, three group sizes and five targets make 45 unrolled instances. With full ASan and UBSan
instrumentation `attention.cc` took ten minutes to compile on a loaded machine; the tests passed in that
build. Sanitizer builds therefore instrument the kernels less. With those flags GCC needs 27 s of CPU for
it, measured before the interleaved loop was added.
