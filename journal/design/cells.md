# Cells

## Problem

Every orchestrator connected to every expert host and divided its calls among all replicas of a layer. On 256 VMs with both
roles, that is 486 connections for each machine, and every pass can meet the slowest machine of the cluster. Sixteen such VMs
delivered 240 to 330 tokens/s per core, and 256 delivered 108.

Limits on a design: at most 18 resident copies on 240 workers; several warm choices for each layer, because a VM can
turn slow within a minute; and no call to the caller's own machine.

## Why 256 machines collapsed

I first suspected the mesh: all connections sent their keepalives at the same instants, every 300 ms. Spreading them
shortened the mean decode call of 59 simulated workers only from 4.06 to 4.02 ms. I did not measure that alone at 256.

The simulation of a step from idle to 1,400 requests/s on 256 machines showed two other causes:

- **0.5.0 with default flags did not scale out.** An idle cluster lists 24 hosts, and 243 orchestrators saturated them. The
  controller planned their spares, made no further plan until those had loaded, and then took 53 hosts, because busy time leaves out
  messages and cannot exceed 1. Hosts were silent for 200 ms again and again, and I stopped the run.
- **0.4.0's scheduler refused with idle cores, even on all 243 hosts.** At 110 µs per message end, 55% of the requests of seconds 8 to 12
  were good, with cores 35% busy. Nine tenths of the refusals were for a full prefill queue.

The run on VMs had 0.4.0 with tuning flags, so the second is the closer match. The simulation does not model polling, and the
collapse was not reproduced with real processes.

## Options

| Design | Copies on 240 workers | Choices per layer | Hosts per orchestrator | A change of cells |
|---|---|---|---|---|
| Disjoint cells of 14, each with its spares | 51 | 3 | 14 | Loads blocks |
| Disjoint cells of 24, with spares in two neighbors | About 20: unequal hosts split most layers | 3 to 6 | 72 | Loads blocks |
| Disjoint cells of 60 | 14 | 3 to 4 | 60 | Loads blocks |
| **One placement, and overlapping cells on a ring** | 11 | 3 to 4 | About 85 | Opens a connection |

These figures are calculated. Only the last design was built.

## Design

The controller keeps planning one placement, in which a host of a large cluster serves about one layer. Each layer's serving
replicas lie on a ring in hash order, with arcs in proportion to their weights. Orchestrator i of N takes the arc that starts
at i/N and is two average replicas long, and weights each replica by its overlap. This is Finagle's deterministic aperture with
weights. Every point of the ring is covered equally often, so each host gets the share that the controller planned.

A cell is therefore a pure function of the table. It needs no state for a failover, moves little when a member joins or leaves, and
becomes the whole cluster when the controller packs the layers at night. A cell's spares are the serving replicas next to its arc.

The first version had four choices per layer. Then 14 VMs at 60 requests/s gave 49% good requests with three copies, and 91% with
seven, because a third or more of the VMs were slow. Cells now have seven, and so up to 168 hosts. That is a bound, but not a small one:
what is equal at every size is the number of choices. To keep idle connections cheap, their keepalives are five times rarer.
A controller that published which hosts are fast could give the same latency with fewer choices; I did not build that.

The controller also takes one host for each orchestrator with four streams, and plans again at once when that count rises.

## Choosing among the copies

All runs are simulated, with `--shared-vms`, and each is one seed. With 14 workers and `--noise-episodes`, a faster estimate (2 to 10
calls, with no prior), a steeper shift (tolerance 1.02, exponent 24), a prefill penalty of 30% and no network term in the controller
together raised good requests from 82% to 88%, and shortened decode calls from 4.36 to 4.27 ms. With 59 workers calls went from 4.15
to 4.02 ms, but good requests from 97.6% to 97.2%.

Prefill then still went to the fast machines. With 14 workers, seven copies and an overload of 95 requests/s:

| A host's prefill latency is | Busy: fast; noisy machines | Decode; prefill call, ms | Goodput per core |
|---|---|---|---|
| As measured | 88%; 48% | 3.96; 10.6 | 133 |
| Raised by 30% if decode prefers the host | 87%; 54% | 3.96; 10.9 | 133 |
| Doubled if decode prefers the host | 86%; 60% | 3.94; 11.0 | 139 |
| **Divided by the square of its relative decode latency, at most by 2** | 84%; 73% | 3.94; 12.0 | 140 |
| By the cube, at most by 3 | 78%; 78% | 3.90; 13.4 | 137 |
| By the fifth power, at most by 4 | 77%; 75% | 3.87; 13.9 | 133 |

With seven copies, the controller's measurement of host speeds gained nothing: at `--speed-sigma 0.3`, two seeds gave 128 and 100 with it,
and 124 and 104 without. On 256 machines it moved about ten replicas every five seconds. It is now off in that case.

## A step on 256 machines

1,400 requests/s from idle, with prompts of 1,000 and outputs of only 50 tokens, before the last two changes. The plan covered all 243
hosts in the second second. Of the arrivals in seconds 4, 8 and 11, 70%, 94% and 99.9% were good. No call of seconds 8 to 12 stayed on its machine, and
the controller's machine used 0.73 cores. 18.8 copies were resident, since those of the six intermediate plans stay for an idle timeout. The run
ended before their release.

## Failures

Ten workers. Goodput is relative to the same run without the fault.

| Fault | 50 requests/s, all good without it | Overloaded, with the earlier 30% prefill penalty |
|---|---|---|
| A median worker at half speed | 99% | 90% |
| The same with 10 ms more delay | 97% | **87%** |
| The fastest worker cut off for 30 s | 98% | **81%** |

A fast worker carries more than a tenth of the capacity, and an orchestrator that is 10 ms away can serve no stream.

Destroying the fastest of 14 workers at 70 requests/s **misses its target**: replays stalled up to 2.7 s, also for prompts of 200 to 450
tokens, and 14 of 1,070 other requests missed. The cause is not isolated; the loss of a host without an orchestrator makes no stream miss.

## 100,000 streams on 500 machines: not shown

A window of `peak` would take over an hour to simulate. I ran a ramp of 8 s instead, which took 13 minutes:

```sh
build/simulation_benchmark --layout both-roles --machines 500 --cores 8 --gateways 48 --gap-limit 0.12 --shared-vms \
  --rate 22000 --warm-up 6 --duration 2 --prompt-mean 16 --output-mean 55 --output-sigma 0.1 --timeline
```

It reached 138,000 open streams and 870,000 tokens/s, with 19.7 resident copies, no same-machine call and no broken invariant. But
**no request of the window was good**: the median first token took 2.1 s. All cores together were 23% busy, and the controller's machine
used 1.4 cores. Each gateway's machine used 1.9, so I suspect that the gateways' event loops saturated: with 48 × 451 links, a message carries
few tokens. I did not confirm that. The request rate is five times that of `peak` at this size, and the ledger is not simulated.

## Other patterns at 500 machines

| Pattern | Load |
|---|---|
| Heartbeats | Four a second from each node to each controller; now spread by machine |
| Tables | 26 kB for 500 nodes, and 26 MB in all for the loss of a host |
| Planning | At most 28 ms for 160 hosts, on a busy machine |
| Pings | Only to a host with a late call, or one that the controller has lost |
| Quota gossip | Broadcasts are limited to 500 messages/s for each gateway; read from the code, not measured |
| Ledger connections | Seven for each gateway and none for a worker, so the default limit allows 109 gateways |

The simulation takes about 30 s for each second of 256 machines, even with jemalloc and huge pages (48 s without). Its profile is flat.

## Tests that were relaxed

The slow-worker and partition tests first ran in overload and failed, as under [Failures](#failures). They now run at 5 requests/s per worker, so
they do not cover those misses. The bound on a cell's change was raised from 0.6% to 1% after it failed.
All were [restored later](../bugs/tests/relaxed-fault-tests.md).
