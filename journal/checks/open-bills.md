# The open wrong bills

Four reports of wrong bills were open, and one commit had no review. A model that wrote none of that code examined them. All runs used `tiny`, on four busy cores, once each.

## Fewer tokens billed than read, after an overload

In [one overloaded run](../design/full-size.md), 66 of 53,000 disconnected streams were billed too little. `moeserve bench` ended a load of 1,309 requests on three gateways, and its violations were read again later.

| Fault | Violations | With the new check |
|---|---|---|
| PostgreSQL runs for 20 ms of each second | 0 | |
| It runs for 6% of the time, and a gateway for 8%, in pauses of 3.5 s | 0 | |
| It runs for 7% of the time, and a gateway pauses for 14 s, from 3.8 s before the end | 0 | |
| The same, from 3.2 s before the end | 348 | 0 |
| The same, from 3.0 s before the end | 327 | |
| The same, for 25 s, from 1.1 s before the end | 377 | 0 |

A slow ledger alone is harmless, because the check waits while a request is `running`. But when a live gateway's lease expires, its requests are `failed` with their last checkpoint, and with `usage_is_final: false`.
The check took that for the bill. The 30 violations that three runs listed had all risen to at least the tokens read. Lease renewals share the connection that timed out 94 times in the sibling of the reported run, so this fits it. That run's ledger is gone, so it is not proven.

**The check was wrong, and the product was not.** It now reads a bill again until `--check-timeout`, while that is not final and is `gateway_lost` or too low. The second case covers a resume that ends before its superseded owner reports, which only a unit test shows.
Cancelling each request to make it final was rejected: that is 53,000 writes, and never final after the loss of a spool.

## One token short after a kill

A gateway reads a stream's acknowledged offset after each token. So the last token of a stalled stream depends on the tick, which visited one of seven groups per expiry of a 100 ms timer. Each expiry's delay added up, against a promise of 1 s.

With 28 stalled streams, a round trip of 0.1 s, and a gateway that ran for 40 ms of each 390 until its kill 2.3 s later, 4 streams were one token short. Now an expiry ticks every overdue group, and none was.
My first version broke `FreesConnectionWhileSettlementWaits`, because a body counted ticks to measure 0.7 s. It now reads the clock.

A gateway that gets no CPU at all for the last second before its kill still loses those acknowledgements. No process can record them.

## A silent ending after a drain

The drain's timeouts counted from its deadline. A gateway that woke 6 s after it wrote its backlog of tokens, interrupted its streams and exited in one turn of its loop, before any acknowledgement. They now count from the interruption. `test_client_partition.py` failed before, with a reset.

The starved run's history is lost, so these two causes fit its symptoms without being proven. I suspect a third, in the harness: it shrinks the receive buffer of every `pause` client, but excuses a reset only once the pause has begun, and a starved client stops reading earlier. That did not occur here:

| Harness with both fixes, 14 kills and drains of gateways | Requests | Violations |
|---|---|---|
| Client processes paused for 1.5 to 35 s | 33,175 | 0 |
| Gateways running for 60 ms of each 360, for 150 s | 13,705 | 0 |

An earlier attempt at the second row is void: the gateways died of a SIGHUP when the shell that had started it exited. Neither row was run without the fixes.

## A prompt paid twice after an abandoned stream

Beyond its budget, an orchestrator reports a first token's pages only with its periodic reports. The known issue said 0.35 s, but a link to another group is five times slower. A stream that is closed before its last token now reports as that token would.

In simulation, 400 clients on 24 gateways and 42 workers closed at the first token, and extended their prompts on another gateway:

| Delay of the next turn | 0 | 2 ms | 10 ms | 50 ms | 0.4 s | 0.8 s | 1.2 s | 1.4 s |
|---|---|---|---|---|---|---|---|---|
| Paid again, before | 83 | 137 | 154 | 157 | 33 | 5 | 1 | 0 |
| After | 84 | 63 | 0 | 0 | 0 | | | |

This was not run on real processes. There, the gateway closes the session only after the first token's commit, or after 0.6 s.
A next turn can still overtake that report, or precede the close; `abandoned_stream_test.cc` has the expected failure. Only a report to every gateway before each first token would end that: 56,000 messages a second at full size.

## Not fixed

| Wrong bill | Why | Expected failure |
|---|---|---|
| A spool is replayed after its grants have expired: 22,072 calls against a cap of 20,000 | The ledger cannot tell a late spool from a lost one. Grants that never expire would keep a tenant below its cap with retryable 429s for good. Billing only up to the cap would leave delivered tokens unbilled | `test_monthly_caps.py` |
| After two losses, a backup is restored past retention: 9 of 14 tokens billed | Without the records, the ledger's usage may or may not include the backup's requests, and a sum could bill twice | `test_restore_bills.py` |

## Review of the bound on relayed calls (6b1cdb51)

By reading only. It loses no bill: the count falls on every path, including a full queue and an expired job, and a refused call stays in its sender's queue and spool. Its limits:

- Relayed calls still share the peer's one progress connection. One that waits for the row locks of its own original delays the peer's checkpoints and lease renewals, for up to the ledger's timeout. That fits the 19 timeouts that remained.
- Five calls are one gateway's. If many gateways are cut off, each refusal sends its caller through the other peers, at 0.1 to 0.8 s each. No test has several of them.
- A sender gives up after 0.7 s, but its call keeps its slot and still runs.
