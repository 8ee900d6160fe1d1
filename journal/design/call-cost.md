# The cost of an expert call

## Problem

Between the test VMs, whose traffic passes a user-space tunnel, a call cost 0.73 ms of CPU time. In simulation, half of that was worth 29% of
goodput. A count of all packets of a worker had given five per call, so I expected bare acknowledgements and reports to be most of the cost.
That was wrong: the transport can remove about an eighth.

## Counts

Three workers in network namespaces on four shared cores, `peak` on `standard` at 1.5 requests/s, MTU 60,000, one run each. Per call, both ends:

| | TCP | Datagrams |
|---|---|---|
| Packets of the call and its reply | 2.13 | 2.07, and 0.04 over TCP |
| Their bare acknowledgements | 0.08 | 0.02 |
| Packets of workers to gateways and controllers | 0.06 | 0.06 |
| Sleeps of the event loops | 3.8 | 3.7 |
| Sleeps of compute threads | 3.9 | Not comparable; the task pool changed meanwhile |

Each message is one write and two reads, the second of which finds nothing. All reads were 2.5% of the loops' samples, and timers 0.2%, so I left
both. A byte is copied twice in each process with TLS, apart from its encryption, and not at all with datagrams. These connections carried 400 calls/s each, so the
next call carried most acknowledgements. In a cell, a connection has about 60 calls/s, and the 10 ms acknowledgement timer expires first.

## Questions for several machines

Namespaces give counts, but not their price on the tunnel. Four 4-core VMs answered two questions in 3 core-hours:

1. What do a packet, a byte and a wake-up cost, and what do TCP's acknowledgements add?
2. Does a datagram transport in our own stack beat tuned TCP, also with loss and at an MTU of 1,500?

Each VM ran a throwaway echo client and server, with three calls in flight over 15 to 24 connections, and two threads that only compute. *Mixed* calls are 6 to 18 kB,
and 40 to 100 kB for 15% of them. Variants alternated every 1.5 to 2 s. CPU time is that of all threads of a VM, less the computation, over its calls.
VMs differed by up to 30%, and figures are means of the three with the least steal time. Compare only within a table.

### What costs

Plain sockets without encryption, four alternations:

| | Calls/s | Packets | Context switches | CPU, µs | Round trip, ms |
|---|---|---|---|---|---|
| Mixed, TCP as in 0.7.0 | 840 | 2.9 | 22 | 738 | 3.1 |
| Mixed, UDP | 880 | 2.1 | 17 | 638 | 2.9 |
| UDP, 300 B | 1,080 | 2.0 | 17 | 493 | 2.3 |
| UDP, 12 kB | 910 | 1.9 | 17 | 565 | 2.8 |
| UDP, 36 kB | 860 | 2.0 | 18 | 691 | 3.0 |
| UDP, 12 kB, one call in flight | 480 | 2.0 | 21 | 716 | 2.1 |
| The same, three | 1,350 | 2.0 | 16 | 490 | 2.2 |
| The same, three sent together | 1,020 | 2.0 | 14 | 478 | 2.4 |
| The same, twelve | 3,490 | 1.9 | 8 | 308 | 3.4 |

- **An echo without any of our code costs nearly as much as a call.** Three quarters of it is outside the process: each lone packet wakes about four threads.
- Packets that leave together are almost free. In another run, a second datagram behind each message added about 15 µs. So the unit of cost is a send at a time of its own,
  which a delayed acknowledgement is too.
- A byte costs 2.8 ns over both ends by the threads' times. The VMs' idle time gave up to 5 ns, with more noise. The simulation keeps its 7.2 ns, which was fitted to loaded clusters.
- Calls share wake-ups, so one more call costs only 0.2 to 0.4 ms.

### Transports

Our `Connection` with encryption, and mixed calls. CPU µs per call, and in parentheses the mean round trip of the small calls in ms.

| | MTU 60,000; 12 alternations | 0.2% loss; 5 | MTU 1,500; 6 |
|---|---|---|---|
| TCP as in 0.7.0 | 791 (4.30) | 803 (2.64) | 901 (1.94) |
| With `TCP_QUICKACK` cleared after each write | 779 (4.24) | 798 (2.69) | 917 (1.97) |
| And acknowledgements within 40 ms, so a retransmission timeout of 50 ms | 754 (4.05) | 770 (2.82) | 921 (2.08) |
| **Datagrams** | **680** (4.16) | **713** (2.73) | **735** (1.84) |
| Of that in our process, TCP and datagrams | 289, 248 | 279, 247 | 220, 241 |
| Packets, TCP and datagrams | 3.05, 2.39 | 2.94, 2.50 | 33, 31 |

The first column ran while one VM had heavy steal time. With loss, the p99 round trip was 6.9 ms with TCP and 9.6 ms with datagrams, and the p99.9 19 and 20 ms.
On loopback, which has no tunnel, an echo took 119 µs with TCP and 79 µs with datagrams at MTU 60,000, and 132 and 114 µs at 1,500; that is one run of three alternations.
No physical network card was measured, where TCP has more offloads.

**TCP tuning was not kept.** It gained at most 5%, and cost at the small MTU and in recovery time. Reno was no better than BBR.

These are the prototype's figures. It waited 1 s after a loss, had a window of 512 KiB, and could read a ping before earlier datagrams and so take them for lost.

## The design

eRPC and Homa replace TCP whole, with their own timers and congestion control. Here the TCP connection stays, and datagrams are only its fast path. That gives
the handshake, keys, liveness, retransmission, congestion control and older peers without new code, and a blocked UDP port costs nothing but the gain.

- Calls are idempotent, so I first meant to resend whole calls. But a call can have several replies whose order matters, and a resent call computes again. Numbered frames
  keep `Connection`'s contract, and neither role changed.
- Prefill uses datagrams too. By the counts above, decode calls alone would leave prefill's connections idle, and their acknowledgements would remain.
- A fixed backoff after a loss would stall one call per connection and second on a path that had stopped passing UDP. A new probe costs no call.
- The prototype closed its connection under loss, since the stream returns credit in keepalives that have no number.
- A probe is two datagrams in one write, because some kernels refuse segmentation on a device without checksum offload.
- The links to gateways keep TCP. They have no late-call ping, so a lost token would wait for the next one.

## The gain in goodput

Simulated, not measured: `simulation_benchmark --layout both-roles --shared-vms --gap-limit 0.12 --machines 17 --gateways 2 --output-sigma 0.4 --warm-up 30 --duration 20`, seeds 1 and 2,
with the costs scaled in a temporary build.

| | Good at 64 requests/s | Goodput per core at 64 | At 72 |
|---|---|---|---|
| TCP | 84%, 86% | 165, 168 | 177, 175 |
| Datagrams: 15% less time per message | 95%, 94% | 173, 180 | 178, 195 |
| And 20% less time per byte | 99.4%, 99.6% | 184, 189 | 189, 204 |

## Delta coding, not built

Predicting a layer's input from the previous layer's input and reply saves 129 of a row's 542 bytes, for 117 ns. The last row above bounds that at 5.5% more goodput.
The bound needs the simulation's price of a byte, which is 1.4 to 2.6 times the measured one, free coding, and six consecutive layers on one host. Routing chooses
among up to seven hosts for each call, and that choice once raised the good requests from 49% to 91% ([worker-network.md](worker-network.md)). I estimate 1 to 2% as
routing is. It becomes worthwhile with [pairs](worker-pairs.md), where all of a stream's layers go to the same two machines.
