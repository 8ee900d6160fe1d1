# Pairing decode tasks with prefill tasks

## Problem

A decode row's attention takes 5 µs from the L2 cache and 18 µs from DRAM, and half of a decode call's
expert time is weight reads. Prefill is bound by arithmetic. If a prefill task's arithmetic hid those reads, I
expected 15 to 20% more throughput.

## Design

Commit a3b84f5. An urgent task claims a queued background task, and one kernel call runs both. Attention
alternates the spans of the two batches under one prefetcher; experts concatenate their invocations.
Optionally the newest prefill job is reserved for 2.5 ms, so that decode tasks find a partner.

## In a microbenchmark

Microseconds per call, all threads running the same variant, alternated every 15 ms:

| | 26 threads | 8 | 1 |
|---|---|---|---|
| Attention of 12 decode rows; of 32 prefill rows | 222; 108 | 146; 92 | 133; 93 |
| One after the other | 300 | 233 | 228 |
| Interleaved | 271 | 223 | 202 |
| Experts: 46 calls on 3 experts; 108 calls on 2 | 134; 182 | 94; 156 | 84; 147 |
| One after the other | 292 | 252 | 232 |
| Interleaved | 283 | 242 | 231 |

Half of the gain on 26 threads comes from threads being out of phase, which the system already has. The
rest is small because a prefetch from DRAM still costs 2 to 4 ns per line. With 12 decode and 64 prefill rows on 26
threads, against 342 µs, and 294 µs from the L2 cache:

| Attempt | µs |
|---|---|
| Touch each 4 KB page 1 or 24 blocks early, for the TLB | 344, 348 |
| `prefetcht1` | 391 |
| The four blocks of a span contiguous; all blocks contiguous | 334; 324 |

Alternating every 4, 8 or 32 prefill rows instead of 16 changed the first table's 271 to 270, 277 and 288.

## In the system

Tokens per second of task time, relative, and the time of a decode layer. The method is that of
[cohort-counts.md](cohort-counts.md), which resolves about 2%.

| Paired | 24 cores | 8 cores |
|---|---|---|
| Nothing | 1.00; 1,270 µs | 1.00; 1,380 µs |
| Experts | 1.01; 1,570 µs | 1.00; 1,690 µs |
| Attention | 1.01; 1,520 µs | 1.02; 1,630 µs |
| Both | Not run with this method | 1.02; 2,010 µs |

A first run with nine samples per variant had shown 4 to 6%; longer ones did not repeat it. The reservation
paired 55% of the decode rows instead of 40%, and lost as much to idle cores. On `large` and on 2 cores, pairing
gained nothing.

## Decision

Removed. The same latency is better spent on a single decode cohort, which gains 4 to 10%.

A KV layout with contiguous spans would make decode attention alone 7% faster on 26 threads (227 to 212 µs) and 17% on
one. That is under 2% of a token on a full machine and needs an allocator of page runs, so it was not built.
