# The cost of a refusal

## The problem

In `noisy-tenant` with short requests, 3,500 to 5,000 refusals/s, each on a new connection, took 0.35 cores from the
cluster, and the p99 time to a 429 was 161 ms against a limit of 100 ms.

## Method

A `standard` cluster on two cores of a shared 32-vCPU VM served a few streams, with its gateways on the same cores under
`SCHED_BATCH`. A load generator on a third core sent 4,000 short requests/s for a tenant with a quota of 0. CPU time and
wake-ups (times scheduled) are from the gateway's `/proc/PID/schedstat`.

A new cluster for each 6 s run could not rank small changes: the unchanged gateway took 86 to 102 µs. So each variant
then got its own gateway in one cluster, and they were flooded in turn for 1.2 s, five times.

## Profile

The gateway spent 71% in the kernel: `send` 19%, `epoll_wait` 14%, `accept` 11%, `shutdown` 8% and `close` 7%. On
loopback, a sender also runs the receiver's TCP input, so each segment counts. A refusal woke the gateway up to three
times: for the handshake, the request and the client's FIN. In user space, `malloc` and `free` took 4%, the key's hash
2.5% and the URL parser 2%. No log line or timer is on the path.

## Attempts

| Change | CPU µs per refusal, in turn: median (range) | Wake-ups | CPU µs, three 6 s runs | Kept |
|---|---|---|---|---|
| None | 96 (80 to 101) | 0.52 | 94, 100, 86, 94, 89, 102 | |
| A: `TCP_DEFER_ACCEPT` | 87 (74 to 100) | 0.56 | 91, 95, 101 | No; see below |
| B: `TCP_NODELAY` and `TCP_NOTSENT_LOWAT` inherited from the listener | 91 (85 to 104) | 0.92 | 92, 106, 103 | Yes |
| C: `MSG_MORE`, so that the FIN shares the response's segment | 78 (76 to 89) | 0.83 | 78, 94, 87 | Yes |
| D: no lingering if the client sent `Connection: close` | 80 (78 to 98) | 0.59 | 97, 98, 94 | Yes |
| E: no `epoll_ctl` before the dispatch, no `SIOCOUTQ` at the close | 90 (64 to 94) | 1.00 | With D: 92, 87, 88 | Yes |
| F: in a flood, accept every 2 ms, with the listener out of epoll in between | 88 (64 to 125) | 0.26 | 91, 96, 96 | No |
| C D | 77 (68 to 82) | 0.64 | | |
| C D E | 71 (67 to 83) | 0.64 | | |
| B C D E | 70 (65 to 76) | 0.66 | | |
| **A B C D E** | **56 (50 to 65)** | 0.45 | | |
| B C D E F | 60 (40 to 70) | 0.18 | 59, 66, 61 | |
| All | 51 (43 to 61) | 0.16 | 65, 62, 66 | |

Alone, only C gains in both methods. The others gain together, probably because a connection is only cheap once a single
handler accepts, reads, answers and closes it. B's gain is within the noise; it stays because it removes two system
calls and A needs the same code. A gateway that falls behind is woken less often, which explains the first row's 0.52:
most 6 s runs had 1.0 to 1.2.

F gains another 10%, but raised the median time to a response from 0.4 to 1.7 ms, which every tenant's new connections
would pay.

A to E, alternated with the old in 6 s runs:

| | Old | New |
|---|---|---|
| Gateway CPU µs per refusal | 107, 97, 85 | 64, 53, 70 |
| Wake-ups per refusal | 0.80, 1.11, 1.18 | 0.46, 0.54, 0.47 |
| p99 time to a 429 (ms) | 30, 12, 2.4 | 6.9, 1.7, 2.3 |

At 200 refusals/s the medians were 486 µs unchanged, 524 with A, 372 with B to E and 391 with A to E. They include the
gateway's heartbeats and the benchmark's status queries, and their ranges overlap.

## What the changes cost

- With A, a silent connection reaches the gateway 1 s late, which failed the test of the descriptor limit. That test
  was first changed to send an empty line. It is restored and A is removed; commit 984b763 still has it.
- A client that sends `Connection: close`, and more bytes in a later segment than its request, gets a reset after the
  response. After an invalid request, during a drain, or with further bytes already read, the gateway still lingers.
- C and D do nothing for a client that omits `Connection: close` and then disconnects.

## Was the 161 ms the load generator's?

Not only: the scenario later had up to 281 ms with a send lag under 16 ms ([noisy-tenant.md](noisy-tenant.md)).
The load generator needs 110 to 170 µs per refusal, more than the gateway, and 77% of
it is in the kernel: `connect` 25%, `close` 24% and `sendmsg` 10%. At 5,000/s that is most of a core. Every run here with
a p99 over 100 ms, in any variant, had a p99 send lag of at least 32 ms. The p99 was 2 to 5.5 times the lag, since
a request passes through the late event loop again to write and to read.

| 8,000 refusals/s, new gateway | One core for the load generator | Two cores |
|---|---|---|
| p99 time to a 429 (ms) | 233, 549, 440 | 91, 9.2, 1.6 |
| p99 send lag (ms) | 103, 229, 129 | 23, 2.7, 0.4 |

The flood is unchanged, and the time still counts from the scheduled arrival. The scenario now reports the send lag beside it.

## A core for the gateway

At 7,000 refusals/s on 14 cores, the gateway ran 53% of the time and waited for its core 35% of it. One 60 s run each:

| Layout | Waiting | p99 time to a 429, ms |
|---|---|---|
| On the compute cores | 35%; 28% | 108; 313 |
| One core without compute threads, and nothing pinned to it | 20% | 20 |
| The gateway pinned to it, and PostgreSQL free to use it (8847e0d) | 19% | 29; 33. In the scenario: 8, 24, 28, 39 and 113 |
| **The gateway alone on it** | 4% | 20. In the scenario, on a quiet host: 2, 3, 4 and 6 |

The first two rows' 313 and 20 ms came from simultaneous runs whose output was interleaved, so they may be swapped. I suspected the
expiry of `TIME_WAIT` sockets, but timers took under 1% of the core. The profile is flat: sending 12%, `shutdown` 11%,
`accept` 5%, and PostgreSQL 19%. The core costs up to 6% of the saturated throughput of 14 cores
([overload-margin.md](overload-margin.md#cost)), so machines with under 12 do not get it.

## Not tried

- Reading before the socket is registered with epoll: Asio registers it in `accept`.
- Fewer allocations, or a cache of key hashes: at most 4% each.
- Keeping the connection after a 429 needs no change: the gateway does so unless the client asks it to close.
