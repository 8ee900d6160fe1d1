# Admission and fairness in the orchestrator

## The problem

Admitted streams must stay good at 5× overload, with no hand-tuned stream limit, and tenants without
quotas must share by weight. Only the orchestrator knows its queue and its capacity, so it decides,
and the gateway turns a refusal into a second attempt or a 503.

## Capacity

Capacity is a congestion window: cost in flight, scaled by target time over measured pass time. It
needs no model of the expert hosts or the network, and it follows a host's death within a few
passes. The cost model only has to get ratios right, such as a row at position 4,000 against one at
position 10.

A pass has a fixed part, so the scaled estimate is a lower bound when the pass is fast and an upper
bound when it is slow. The window therefore only grows from fast passes and only shrinks from slow
ones with real load in flight. Without the second condition, a 2 s cold load would close it.

## Fairness: options

| Option | Why not, or result |
|---|---|
| Weighted fair queueing of prefill | Not built. Later arrivals overtake, so a wait predicted at admission is no promise, and the largest tenant misses first tokens in bursts below capacity |
| Three tiers around the least-served refused tenant | Not built. One small tenant that is refused once becomes the reference, and all other small tenants drop to the low tier |
| Earliest deadline first, with limits that shrink with the cube of a tenant's usage relative to the heaviest | Chosen |

The penalty applies only while more than 5% of offered work is refused, so it costs nothing at the
99%-good rate. In the queue simulation of `admission_policy_test.cc`, a tenant at 10% of capacity
beside one at 1,000% has at most 3 of about 600 requests refused, and weights 1 and 3 get shares
within 13% of 1:3 although the lighter one offers five times more.

## Replays

A replay first had a deadline of 2.5 s, so new requests overtook it for 1.5 s, and admission kept the
queue full enough to use that slack. After a restart of all orchestrators, the fault harness saw
resumed streams wait 2.8 to 5.1 s while new requests got a token in 0.5 s. A replay now has the
deadline of a short new request. It does not go to the front, which would make admitted requests miss
theirs; the cost is more refusals just after a failover.

## KV memory

A stream reserves prompt plus `max_tokens` and allocates lazily. Optimistic admission with preemption
would fit more chat requests without `max_tokens`, but a preempted stream replays its prompt, which
is a gap over 500 ms. At 209 KB per page, half of a 32 GiB machine still holds 1,250 full contexts.

The prefix cache matches to the token by copying the page where two prompts diverge. Matching whole
pages only would lose 32 tokens of a 400-token prefix on average, which is 5% more prefill; the copy
is 209 KB per request.
