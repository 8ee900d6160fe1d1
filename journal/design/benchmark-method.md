# Measuring goodput without flattering the server

## Problem

The headline is goodput at the highest open-loop rate at which 99% of requests are good. Most
shortcuts in a load generator raise that number. This entry lists each choice and its reason.
`docs/bench.md` describes the result.

## Workload

| Question | Options | Choice and reason |
|---|---|---|
| First arrival of each tenant | An ordinary gamma interval; or a uniform point in a length-biased one | The second. With shape 0.44, an ordinary first interval adds (CV² − 1) / 2 = 0.6 early requests for each of 400 tenants, a burst that small tenants take minutes to work off. A unit test counts the first second's arrivals. |
| Shared prefix | A fixed length per tenant; or 40% of each prompt from the tenant's fixed sequence | The second. With Zipf tenants, a drawn length would let the largest tenant (20% of traffic) move the shared fraction from seed to seed. |
| Topics | Drawn per request; drawn per tenant; assigned to tenants by largest remaining share | Assigned. Per request, the tenant's prefix would be off topic, so 10% would become over 40%. Drawn per tenant, the shares would not be Zipf(1) on most seeds. The seed still permutes which topic has which rank. |
| Output length | Natural end of sequence; or `ignore_eos` | `ignore_eos`, so the length distribution does not depend on the weights, and a short stream is a violation. |

## Window

- Requests are assigned to the window by scheduled arrival, and latency counts from that time, so a
  lagging client cannot hide a queue.
- Stopping arrivals at the end of the window would let the last requests, up to 50 s long, finish on
  an emptying server. Arrivals therefore continue until the last measured request has ended.
- Percentiles use fixed logarithmic buckets and report the upper bound. Fixed buckets also make the
  merge of shards exact, which a sampled or adaptive sketch would not be.
- Each request opens a connection. That costs the server more than keep-alive, and the client needs
  no retry for a connection that the server closed while it was idle.
- A search step takes a new seed, so it gains nothing from the previous step's prefix cache. Probes
  judge cut-off requests by their progress, which is optimistic, so only a full run can be the result.

## The client's read path

The first version used Beast's `http::async_read_some` with an eager parser. On a chunked body that
call returns only when the message is complete, so all tokens of a stream got the time of its end.
All unit tests passed, because they fed the event parser directly, and so did the cluster tests,
which assert nothing about time. It showed as gaps of 0 ms against `llama-server`. The load
generator now has tests with a server that sends the next token only after the client has counted
the previous one.

Two fixes were compared against a fake server that offered 1,500 requests/s and about 16,000 streams
to 4 client cores. The machine was heavily shared (load average 40 to 50 on 32 cores), and the fake
server could not hold 300,000 events/s, so these are tuning figures. Two runs each, alternately:

| Read path | Events/s received | p99 send lag, ms | CPU per event, µs |
|---|---|---|---|
| `http::async_read_some`, parser not eager | 156,000; 224,000 | 2,507; 1,393 | 8.0; 9.6 |
| Socket read, then an eager `put` | 242,000; 238,000 | 207; 156 | 8.8; 10.3 |

I expected the second to cost less CPU per event. It does not: a client that lags reads several
events per system call. It was kept for its lag. A profile gave 63% of the time to the kernel, 11% to
Boost.JSON and 20% to the client and Asio, so a hand-written JSON scanner would gain at most a tenth.
The cost is about 9 µs per event, or 3 cores for 300,000 events/s.

## Scenarios

- Every case starts a new cluster, so no case inherits a cache, a placement or a quota.
- The always-resident baseline of `office-day` is two copies of the experts, the least that survives
  a host failure. A real deployment could need more, which would only improve the ratio.
- Tenants of `quiet-night` have no off-topic tokens. With the 10% of `peak`, one 1,000-token prompt
  contains nearly every topic.
