# Pairs of workers

## Problem

A decode layer crosses the network twice, and [a call cannot be made much cheaper](call-cost.md). On one of our VM clusters a round trip took 3.6 ms, or 86 of a token's 120 ms,
and 70 requests/s on 14 workers were 40% good with 41% of the cores idle. More machines would not have helped. A timing simulation of pairs had passed 39% more requests.

## Two designs

**Divided cache, not built.** Each worker of a pair has the KV cache of alternate layers. Prefill, the prefix cache, transfers and failover would all have to handle two halves, and a lost worker would interrupt twice the streams.

**Mirror, built.** The owner keeps the whole cache, and the partner has a copy of alternate layers, for decoding only. Any offload can be replaced by an ordinary call, so the only failure handling is a timeout.
It costs the copy: 1.5 kB for each prompt position. [docs/pairs.md](../../docs/pairs.md) describes it.

The residual travels as floats, behind the call, so that the experts' time hides it. Both sides could instead repeat the output projection from quantized vectors, which takes 800 bytes for each row and layer instead of 1,430.
That needs state on the partner across layers, and is not built. By the figures below it would save 0.1 ms per layer at 30 rows, and 0.4 ms at 100.

## Measurements

14 eight-core workers, `peak`, windows of 30 to 45 s, one run each. The two runs of a row were on the same VMs, two minutes apart. Steal time moves within a minute, so single runs prove little.

| Version | CPU; round trip without pairs | Requests/s | Good with pairs | Without |
|---|---|---|---|---|
| Residuals over TCP; on from a round trip of 1.2 ms | Zen 4; 2.9 ms | 90 | 38% | 99.1% |
| Datagrams; always on | Zen 5; 2.5 ms | 80 | 98.6% | 96.2% |
| The same | | 125 | 48% | 78% |
| On from two thirds of the gap limit | Zen 3; 2.6 ms, overloaded cores | 90 | 53%, at five times the steal time | 67% |
| The same | Zen 3; 3.7 ms, with added delay | 42 | **99.6%** | 87.1% |

In the last row, a layer took 4.25 ms instead of 4.77, with 27 rows instead of 22, and the resident copies rose from 7 to 10.3.

Layers of the same orchestrator, in the second row, where one offload in 37 was left out:

| Owner and partner | Rows | Offloaded, ms | Ordinary, ms |
|---|---|---|---|
| Both near | 94 to 125 | 3.4 to 3.8 | 3.6 to 4.3 |
| Far owner, near partner | 18 to 32 | 4.4 to 7.3 | 5.9 to 9.8 |
| Near owner, far partner | 24 to 43 | 4.5 to 7.5 | 2.7 to 2.9 |

## What I had wrong

- I expected a layer to lose half of its round trip. One way takes about 1.0 ms plus 7 µs per kB on those VMs, so 100 rows with their residuals take as long one way as their call and reply.
  The simulation's 39% does not exist at the cohort sizes that a loaded worker has.
- Over TCP, steps were probably paced behind the mirrors' updates. Datagrams for the steps removed most of the loss.
- The first mirror included the position that the first decode pass had only scheduled. The comparison with the reference found it at once.

## Decision

Pairs are no way to fewer cores: they cost bytes and CPU time where cores are the limit. They make a cluster pass where round trips are the limit, so `auto` uses them only there.
In the fourth row, far owners loaded near partners that had better uses for their cores. Since then both members must have slow round trips.

**They are off by default.** With that rule, [a step from idle to 1,500 requests/s on 222 workers](full-size.md#the-run-of-080) lengthened the round trips, and so started pairs.
Workers then sent 14 MB/s of mirrors each, a sixth of their traffic, and offloaded under 6% of their layers: the mirrors did not catch up, or the pair lost its comparison and later began again.
`auto` would have to use the round trip of an idle cluster to be safe as a default.

Left: partners are chosen by hash, not by latency; shared prefixes are mirrored once for each stream; the controller releases a pair's rarely called experts, which are then loaded again; the simulation has no pairs.
