# Enforcing quotas across gateways

Quotas must hold over all gateways, without the controller, and a refusal must not touch the database.

| Option | Verdict |
|---|---|
| Count in PostgreSQL at acceptance | Exact, but a flood of refusals becomes database load |
| The controller hands out shares | Shares freeze while it is down, and `max_streams = 1` cannot be divided |
| One owning gateway per tenant | Exact, but adds a round trip to every request, and a failover |
| **Every gateway replicates the bucket and gossips its changes** | Built. Decisions are local; the error is what arrives within one gossip delay |

Only the last was built. Changes are sent at once, at most every 2 ms per peer, which caps a gateway
at 500 messages/s at any cluster size. Tenants without limits are reported only every 500 ms, so the
benchmark's tenants cost nothing. Stream counts are absolute and tied to the connection, so a dead
gateway's slots free themselves. Because the bucket may go negative, overshoot is repaid: in the unit
test, four replicas that are each offered 30 times the rate for 100 s admit the rate plus the burst
to within one second's worth.

## A burst on all gateways

With gossip alone, each of G gateways could admit the whole quota before any report arrived.

| Option | Verdict |
|---|---|
| Refuse beyond 1/G of the remaining quota | Not built. A client with one gateway would get 429 below its quota |
| Announce every request, and decide when all peers have answered | Not built. It adds a round trip to every request, and a simultaneous burst needs a tie-break |
| **Wait for one exchange with all peers beyond 1/G of the remaining quota** | Built. One exchange serves all tenants, and a request within the share never waits |

An answer follows the peer's own reports on the same connection, so after an exchange the gateway knows
everything that peers admitted without knowing of its use. A silent peer costs 50 ms, after which the
gateway decides as before: availability comes first. The same limit bounds the queue of a tenant whose
balance stays just above zero.

Four gateways were stopped, sent 200 requests and continued together. Nine bursts for each version,
on alternately started clusters, on shared cores at a load average of about 50:

| Quota | Admitted, gossip only | With the exchange | Last 429, before and after |
|---|---|---|---|
| `max_streams` = 32 | 128 | 32 | 5 to 20 ms; 7 to 26 ms |
| A bucket of 20 requests | 80 to 84 | 21 to 23 | 7 to 21 ms; 10 to 25 ms |

A burst of 50 on one gateway got its 32 streams in both versions.

## What to charge at admission

| Option | Problem |
|---|---|
| Only work already done | A two-token prompt costs 188 calls, so one default bucket admits 21,000 requests before their output is felt |
| All of `max_tokens` | Chat defaults to the rest of the context, 393,000 calls, so a tenant far below its rate is throttled |
| **All with `ignore_eos`, else at most 256 tokens; refund or charge the difference** | Long outputs become debt |

256 is a little above the mean output of `peak` (200). It was not tuned.

## When a stream slot is freed

Review found that the slot was freed at the last write, although the response then holds a connection
for up to 60 s if the client reads nothing. One tenant could fill a gateway's connections without
exceeding `max_streams`. Holding the slot until the acknowledgement was rejected: that can be delayed
by 40 ms, so a client with `max_streams = 1` would get 429 for a request that follows a complete
response. The slot is freed at the last write, and taken again if the response is unacknowledged
after 0.6 s.

## Measured

Tuning numbers from a shared VM at a load average of 50, with two gateways and six closed-loop clients:

| Tenant | 429s per second | 429 latency, p99 and max | Admitted |
|---|---|---|---|
| Rate 0, 4,000-token prompts, 3 s | 5,213, at 47 us of gateway CPU each | 10 and 30 ms | Nothing |
| Rate 20,000, tiny requests, 8 s | 497 | 5 and 16 ms | 170,884 calls; the rate gives 160,000 and the burst 40,000 |

## Requests that cost no expert calls

Review looked for work that no quota covers, and found two kinds. One tenant repeated each on 16
connections while another called the gateway every 5 ms (`tiny` model, shared VM at a load average of
about 50, one run each):

| Repeated request | Other tenant's call | Before, p50 / p99 | Change | After |
|---|---|---|---|---|
| Re-read of 4,000 tokens | `/health` | 22 / 132 ms | A backlog yields the event loop after 16 events | 1.0 / 8.9 ms |
| A list of 1,000 requests | `/v1/usage` | 347 / 370 ms | Report queries run round-robin by tenant | 35 / 46 ms |

## Many gateways

Every change went to every peer, which cost 0.8 to 1.3 ms for each request with 36 gateways. But the shares bound the overshoot without that. So a change is now
urgent only near a limit. The others join a message every 0.5 s, and the peers' next messages answer it, which renews the share without a sync of its own.

`quota_benchmark` offers 20 requests/s to each gateway, with tenants that use up to about a quarter of their quotas. One run each, at the same time, on busy cores and without TLS:

| Gateways | Messages for each request, before; after | CPU above idle for each request, µs, before; after |
|---|---|---|
| 4 | 5.2; 0.3 | 481; 275 |
| 12 | 16.6; 1.1 | 509; 154 |
| 36 | 13.1; 2.7 | 334; 96 |

The CPU time includes the load's timer, which dominates with few requests. The periodic messages still grow with the gateways, as do the pings of an idle mesh.
A tenant at its limit still costs a message to each peer, up to about 1,000 a second for a gateway.

**One owner for each tenant** was compared only on paper. It needs four messages for each request at any size (query, answer, charge and release), so it would win above about 50
gateways at this rate, and for tenants at their limit. But it adds a round trip to every request, needs a rule for a silent owner and a handover of the debt, and gateways
of 0.7.0 would not see its counts during an upgrade.

**A freed slot reached other gateways late (O59)**, so a tenant at `max_streams` got 429 there. A refusal now follows a sync in which the peers poll that tenant's
acknowledgements. The old test of the late body froze the first gateway, which then could not poll; its replacement does not.
