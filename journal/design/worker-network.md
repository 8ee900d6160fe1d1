# What limits a worker with both roles

## Problem

Fourteen four-core Zen 5 VMs with both roles saturated at 187 tokens/s per worker core in 0.5.0, even with one topic. All
figures are from probes of 10 to 90 s with outputs of σ 0.1, on VMs whose speed changed from minute to minute.

## Round trips

A TCP echo between idle VMs, over all pairs of 15:

| Message | 300 B | 15 kB | 30 kB | 56 kB |
|---|---|---|---|---|
| Round trip, ms | 2.6 | 2.9 | 3.4 | 4.2 |

A pair's round trip was the sum of one delay for each machine: 0.6 ms for a third of them, 1.1 to 1.5 ms for half, and over 2 ms
for the rest. The gap limit allows 5 ms per layer, so orchestrators on that last group admitted almost nothing. The delays also move.
One VM went from 0.06 to 1.5 cores of steal time within two minutes, and a whole idle cluster from 2.4 to 3.8 ms.

I guessed that smaller segments would overlap the tunnel's stages. With `TCP_MAXSEG` of 8,000, 56 kB added 1.8 ms instead of 1.4.

## Calls

Settings were alternated every few seconds within one run at 50 requests/s. Means over the workers; messaging is the CPU time
of the tunnel, its kernel threads and both event loops on one of them.

| Decode cohorts; prefill rows | Calls/s | Decode layer, ms | Prefill layer, ms | Messaging, cores |
|---|---|---|---|---|
| As planned; 256 | 865 | 4.76 | 12.4 | 1.04 |
| As planned; 1,024 | 791 | 4.38 | 17.8 | 1.00 |
| At most two; 1,024 | 535 | 4.38 | 16.7 | 0.92 |
| One; 1,024 | 300 | 4.63 | 15.4 | 0.69 |

So splitting a cohort gains little latency and costs much CPU time, and the cost model must count the calls.

## Threads

The same method, with at most two decode cohorts and prefill cohorts of 1,024 rows. The saturated run had a gap limit of 150 ms.

| | Decode layer at 55 requests/s, ms | Saturated: decode layer, ms | Saturated: rows/s |
|---|---|---|---|
| Three cores that poll, as in 0.5.0 | 4.17 | 4.94 | 4,120 |
| Three cores, no polling | 4.05 | 4.90 | 3,990 |
| **Four cores, no polling (kept)** | 4.08 | 4.96 | 4,470 |
| That, with compute threads under `SCHED_IDLE` | 4.14 | 4.86 | 4,360 |
| That, and the lowest weight for their scheduling groups | 4.03 | 4.90 | 4,290 |
| Four cores; event loops have a time slice of 0.1 ms | 4.01 | 4.98 | 4,590 |
| Four cores; no yield between prefill tasks | | 5.92 | 4,610 |
| Four cores; the event loop also runs decode tasks | 4.03 | | |
| Two cores; the event loop runs them and polls until the step ends | 3.93 | | |

The fourth core had hurt in 0.5.0 only because it polled: with unlimited polling on four cores, a decode call took 4.37 ms instead of 3.63.
I expected priorities or fewer wake-ups to save half a millisecond, and none was outside the noise. Reno and the default delayed
acknowledgements did not shorten calls either.

## Eight cores

Ten eight-core workers saturated at 1,750 tokens/s each, or 219 per core, against 250 for four cores at the 150 ms limit. They kept over two
cores idle, because round trips grow with a machine's bytes, which reached 330 MB/s.

On fourteen such workers, ten combinations of polling, reserved event loop cores and five to eight compute cores all gave a decode layer of
4.54 to 4.70 ms. Whatever polling took off the step, it added to the round trip. Reno gave 4.56 ms against BBR's 4.54, and pacing the sockets at
30 or 80 MB/s changed nothing on four cores. Round trips under load were no longer than between the idle machines, so the transport has nothing left to give.

## What did help

Seven warm choices for each layer, in place of three, raised the good requests at 60 requests/s from 49% to 91% in consecutive runs, and
[cells](cells.md) adopted that.

## A design that was not built

A layer has two network hops. It would have one if the host handed its result to an orchestrator on its own machine, which held the next layer's KV cache.

| Machines per stream | Estimated gain | Cost |
|---|---|---|
| Two, alternating | 1.4 ms of the 5 ms per layer, and half of the messages | Each host needs 12 layers: 120 copies of the experts on 240 workers |
| A ring of 12 | 0.7 ms | The residual travels as floats, which doubles the bytes. A pass cannot avoid a slow machine, and a lost one stalls 12 times the streams |

The first gives up the reason for remote experts, and the second gives up tolerance of unequal machines.
