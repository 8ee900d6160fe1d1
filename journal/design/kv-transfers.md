# KV transfers between orchestrators

## Problem

A conversation's pages lived on one orchestrator. Whenever its next turn ran on another, because the first was full, slow or draining, the tenant paid for the history again:
9 times the bill in one test. A drain also replayed every stream. A position's KV is 3 kB, against about 200 µs to compute it, so moving it is far cheaper.

## Design

- **The gateway names the source.** It already has every orchestrator's page hashes, so no directory is needed. A wrong or stale name costs one round trip.
- **The receiver pulls, and the source keeps no state.** Each request has the tenant, all tokens and the first missing page, and each reply at most 512 KiB. Reports of other systems
  describe senders that leaked pages after a disconnect, and late writes into pages that had been reassigned. Here the source holds nothing, and the receiver copies a reply on its
  event loop only while the sequence still has its reservation.
- **Pages are found by content.** A new request gets only what the source's prefix cache has, which is billed. A replay is never billed, so it also gets the positions of a
  running or paused sequence of its tenant. Migrations and drains therefore need no protocol of their own: a drain pauses the session, and the replay computes one token.
- **A bill that is being committed** makes the source answer "pending", and the receiver asks again every 20 ms, for as long as a local request would wait.
- **One checksum** covers the data, the layout version, the fingerprint, the tenant and the tokens, so no field can be checked and another forgotten. A partial page is copied position by position
  into zeroed memory, since the rest of it may be another tenant's.
- **Handoff.** A leaving orchestrator pushes its cached histories to up to eight others, newest first. They keep their age and their protection, so a drain cannot flush
  the receivers' newer pages. A store restarts the receiver's idle timeout; otherwise a restarted orchestrator would drop them within 0.5 s.
- **No new port.** A peer connects where gateways do, and its first request removes its gateway link. A gateway names only sources that report `serves_kv_pages`, so 0.7.0 works beside it.
- **Partial pages** are reported in steps of 8 tokens. Before, a turn that lacked the last generated token matched no hash of its partial page, and could run where that page was missing.

## Measurements

**Rolling restart**, real processes on one busy machine: `tiny`, three orchestrators, `multi-turn` at 6 requests/s, 30 s of warm-up and a window of 40 s in which each orchestrator gets a SIGTERM,
10 s apart. Tokens and bills were verified.

| | Reusable tokens cached | Longest gap | Drain time |
|---|---|---|---|
| 0.7.0 | 50.3% | 565 ms | 0.5 to 0.7 s |
| With transfers | 100% | 76 ms | 0.7 to 1.2 s |

**Load**, simulated: `--layout both-roles --machines 8 --gateways 2 --gap-limit 0.12 --shared-vms --workload multi-turn --warm-up 35 --duration 15`, seeds 9 and 10. The capacity is
22 to 29 requests/s. The workload counts the history of a refused turn as reusable, so the cached fraction cannot reach 100% while requests are refused.

| Variant | Rate | Good | Goodput per core | Reusable tokens cached |
|---|---|---|---|---|
| No fetches | 27 | 95.3%, 100% | 143, 133 | 92.3%, 99.7% |
| Fetches, 1 MiB | 27 | 96.3%, 100% | 143, 133 | 99.8%, 100% |
| No fetches | 29 | 87.3%, 97.1% | 140, 139 | 88.7%, 93.1% |
| **Final** | 29 | 89.3%, 100% | 143, 141 | 97.3%, 100% |
| No fetches | 60 | 43.4%, 39.8% | 139, 145 | |
| Fetches, 1 MiB | 60 | 35.9%, 34.6% | 117, 127 | |
| Fetches, one page per message | 60 | 36.4%, 36.5% | 123, 132 | |
| Fetches, 512 KiB | 60 | 37.9%, 33.8% | 122, 126 | |
| 1 MiB, and no fetch if even a cached prompt would be late | 60 | 34.0%, 35.1% | 120, 126 | |
| 512 KiB, and a full orchestrator refuses whatever needs a fetch | 60 | 42.2%, 40.6% | 135, 144 | |
| **Final**: the same, only for a request that has waited 0.25 s | 60 | 39.4%, 38.0% | 136, 141 | |

**A regression.** At first, fetches cost 14% of the goodput in an overload. A request that its own orchestrator refused went to two more, and each fetched its history before refusing it too:
about 60 messages a second, on the event loops that carry decode calls. Skipping only hopeless requests did nothing, since most still had some slack.
Refusing every such request was as good in the overload, but cost 3.5% of the good requests at 29 requests/s with one seed.

**Goodput did not rise by half**, which was the target. Routing already found 89 to 99.7% of the reusable tokens on five workers, and these are limited by decode passes, not by prefill:
at 60 requests/s, 96% of the refusals were for the gap limit. Transfers make the bill independent of the placement. More goodput would have to come from routing that uses that freedom.

## Not built

Fetching after the admission would waste nothing in an overload, and need no rule for retries. The planner would then have to trust the gateway's estimate of the cached tokens, and hold a stream's slot while a bill is pending.
