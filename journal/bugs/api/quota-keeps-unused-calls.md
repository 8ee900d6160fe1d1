# The rate quota kept calls that were never made

**Found by** the clients tester and the stress tester, both models.

| Symptom | Cause | Fix |
|---|---|---|
| After a gateway was killed, the resume got 429 for 18 s | Gossip had copied the charge for the expected output, and only the dead process could refund it | Reports carry the unused calls. A peer refunds them when the connection closes |
| A slow reader was charged ten times its bill | Each continuation after a pause was charged as an uncached resume | A pause is the gateway's decision, so it is free, like a failover |
| A resume's cached prefix was not refunded | The admission of a replay was not reported | It is |

Refunding the cached prefix alone would have left the slow reader at four times its bill, because its output is mostly not cached.

**Tests.** `LostGatewayTest.PeerRefundsUnusedCallsOnce`, `test_dead_gateway_releases_its_unused_expert_calls`,
`RequestRunnerTest.PauseOfASlowReaderIsNotChargedToTheQuota` and `CachedPrefixOfAResumeIsRefunded`.

**Cost.** A slow reader can cause one replay for each 128 tokens outside its quota. The orchestrator still counts it in the tenant's
fair share. A lost gateway's last 0.5 s of output is refunded too.

**A regression.** The first fix charged a peer's unused calls again when its connection opened. The clients tester, a model, showed that a
gateway's restart or pause then put a full bucket into debt, since the refill had long repaid those calls. They are no longer charged again.

The second fix also omitted their refunds. A report does not say whose refund it carries, so it omitted those of later requests, and refused a tenant
far below its rate (the gateway tester, a model). The third fix counted every refund, and deleted the assertion that a second loss refunds nothing. That
assertion was right: each pause of a gateway refunded the same calls again, and the same tester reached 8.5 times the rate.

All three guessed which refund belongs to which request. A gateway now only keeps the sum right: it counts the calls that were reserved before the connection, and charges
them when the peer's reservation falls below that count. Used calls are thus charged, released ones cancel their refund, and a loss refunds only what was charged.
Tests: `LostGatewayTest`. Cost: a gateway charges an earlier stream's output as it is generated, even if the other buckets have repaid it.
