# Pausing prefill for late decoding

Release 0.5.0 replaced this mechanism; see [deadline-scheduler.md](deadline-scheduler.md).

## Problem

Under overload, 1 to 15% of the admitted streams missed their mean gap, mostly by under 3 ms. A log of every pass showed
why. Admission fills the decode window until passes take 44 to 46 ms, and the speed of a shared host changes by 20% for
half a second at a time. Fifteen passes of 57 ms are more than a short stream can make up. Refusing requests is too slow
a remedy, since streams last 10 s.

## Options

| Option | Effect on a decode pass | Cost |
|---|---|---|
| Admit 15% fewer streams | About 8% shorter, by estimate | As much throughput, at all times. Not built |
| Split the cohort | 10 to 35% shorter | 3 to 8% of throughput. Already done first |
| **Pause prefill** | 24 cores: 1,712 → 1,129 µs per layer with one cohort, and 1,410 → 978 with two. 7 cores and two hosts: 1,703 → 1,150, and 1,517 → 1,246 | Idle cores, but only while it lasts |
| Handle prefill messages on another thread | Up to 20% shorter, by estimate | Shared state between threads. Not built |

Over half of the gain on 24 cores is on the event loops, where a decode message no longer waits for a prefill message
of 600 kB.

## Design

The lateness of decode passes accumulates, and above 8 ms no prefill step starts. Pauses take at most half of the time.
The decode window is told the time that a pass would have taken without the pause, less 11%. Otherwise admission would
use up the reserve. The constants were chosen by estimate and not tuned. Over a slow network nothing pauses, because the
prefill window already shrinks there.

The first version moved the misses to first tokens. Two clusters of 12 cores ran at the same time, with the same trace:

| Requests/s, expert hosts | Mean-gap misses, old → new | Late first tokens | Refused | Goodput per core |
|---|---|---|---|---|
| 30, one | 114 → 0 | 1 → 0 | 479 → 462 | 363 → 391 |
| 30, one, core sets swapped | 9 → 0 | 0 → 30 | 357 → 315 | 406 → 411 |
| 60, two | 192 → 83 | 0 → 55 | 2,534 → 2,233 | 185 → 334 |

So prefill now pauses only if three quarters of its rate would still meet every deadline.

## Result

Commit 9627e39 against 984b763, alternated on 28 AVX2 cores at 56 requests/s, about twice the capacity, with 35 s windows.
Both this table and the last include the change of [contention-detection.md](contention-detection.md).

| In the order run | Time that vCPUs waited for the host, s | Mean-gap misses | Late first tokens | Goodput per core |
|---|---|---|---|---|
| Old | 279 | 295 | 1 | 11 |
| New | 131 | 37 | 18 | 108 |
| Old | 183 | 292 | 3 | 51 |
| New | 59 | 0 | 0 | 148 |
| Old | 107 | 225 | 8 | 38 |
| New | 0 | 0 | 0 | 213 |

The host became quieter throughout, which favors the later run of each pair. The closest comparison is 108 at 131 s
against 38 at 107 s. With 15% or more of steal time, passes of 100 ms remain, and no pause helps.

The audit suspected a loss with small KV memory and on `tiny`. Three alternations showed none, in tokens/s per core:

| | Old | New |
|---|---|---|
| Two of each node on 16 AVX2 cores, 192 MiB of KV memory | 106, 155, 134 | 151, 151, 154 |
| `tiny`, 1,200 clients of `short` | 838, 953, 941 | 898, 1,046, 1,027 |
| 8 cores, 200 clients; one pair at the same time | 432 | 486 |
| 2 cores, 40 clients; one pair at the same time | 270 | 240 |

The last row may be a real loss: decoding already has both cores there, so a pause gains less. It was not repeated.

## Between machines

Two orchestrators and two expert hosts on VMs of 4 cores, 20 requests/s, a gap limit of 120 ms, one trace, 30 s windows:

| | Good | Goodput | First token p50, ms | Gap p50, p99, ms |
|---|---|---|---|---|
| 984b763, with 2 to 7% of the busy time stolen | About 50%, from the progress output | | | |
| 0.2.0 | 91.7% | 3,690 | 410 | 92, 167 |
| 984b763 | 92.5% | 3,685 | 358 | 85, 158 |

The last two had at most 2% stolen. They show no regression from the pacing changes since 0.2.0; the first run has no
counterpart.
