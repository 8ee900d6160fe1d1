# Check of KV transfers, the wait queue and datagrams

A model that did not write this code checked it on real processes with `tiny`, on one busy machine. It judged tokens, bills and memory, not latency.

## Random runs

Three tenants held conversations over the same prompts of up to 2,500 tokens, through two gateways and three orchestrators. A quarter of the requests were cancelled or closed early.
Every few seconds an orchestrator was killed, paused or drained, or a drain was followed within 0.25 s by a kill of the source or a pause of any orchestrator.
Tokens were compared with the reference, usage with the ledger and the formula, and cached tokens with the tenant's own earlier requests.

| Run | Responses | Tokens | Fetched positions | Preemptions |
|---|---|---|---|---|
| 7 MiB of KV memory | 266 | 11,083 | 3,879 | 28 |
| The same under ASan | 359 | 16,633 | 13,642 | 12 |
| 8 MiB under TSan, without kills | 190 | 9,068 | 5,711 | 0 |
| 24 MiB with admission limits, after the fixes | 2,383 | 106,686 | 112,042 | 97 |
| Two runs in network namespaces | 306 | 14,615 | Not read | Not read |

The namespaces had an MTU of 1,500 and round trips of 1 and 6 ms. Of 238,000 datagrams, 10% were duplicated up to 0.3 s later and 1% reordered. Seventeen faults were drawn from:
blocked or rejected UDP, 5% or 50% of UDP lost, 2% of all packets lost, damaged datagrams, and large datagrams dropped.

No run had a wrong token or bill, a crash, a hang or a sanitizer report. KV memory returned to zero afterwards; the first namespace run did not read it.

The fault harness reported no violation in three runs with conversations: 7,822 requests with 20 orchestrator faults and 8 MiB; 10,671 during an upgrade from 0.7.0 with faults;
and 1,915 with slow and draining orchestrators, gateway kills and ledger freezes.

## Single cases

- Eighteen streams of 400 + 1,000 tokens on two orchestrators of 7 MiB, with a drain every 4 s, were exact.
- A stream was moved by a drain during a ledger freeze, and then lost its gateway. Its next turn had no unbilled position cached.
- An orchestrator handed off its cache beside a peer of 0.7.0, which never replies. That drain took 3.1 s.

## Bugs, both fixed

1. **A pause of 0.7 s in the only peer lost the whole cache of a draining orchestrator**, so every conversation paid for its history again. A store had the timeout of a fetch,
   half of the first-token limit, and one failure excludes a peer. A store now has 2.5 s. Test: `StoreOutlastsTheFetchTimeout`.
2. **A drain lost the credits** of output that was read after its pages had been freed. The next turn had 192 of 299 billed positions cached. The handoff now sends credits too.
   The source keeps its copy until it exits, so a credit can be used on both in that time. Test: `test_output_that_is_read_late_is_cached_after_a_drain`.

## Changed tests

`test_pages_of_unread_output_are_released` rightly lets billed pages stay cached. But its bound also allowed the three prompt pages of a request that was billed nothing.
It now allows none for such a request, and excludes the last token, which has no KV. `test_next_turn_is_exact_after_pages_of_unread_output_were_evicted` became stricter.
The test of damaged TLS records blocks UDP so that calls still reach its fault, and keeps its assertion.

## Not covered

- Faults rarely hit a fetch in flight: 2 failed fetches were counted, in an ASan run whose tokens the driver did not finish checking. Killed processes lose their last counts.
- Tenants shared their prompts, so the check for another tenant's prefix is effective only until a tenant has sent that prompt itself.
- Links with little bandwidth, routing between several gateway groups, and the two fixes under sanitizers.
