# Pairs of workers: a design, not built

## Problem

A decode layer crosses the network twice. [A call cannot be made much cheaper](call-cost.md), so the remaining lever on VMs is to cross once. A timing-only simulation of pairs
passed 39% more requests on 14 four-core workers, a gain that included about 10% from scheduling changes. Everything below is an estimate.

## Data path

Workers A and B form a pair. A's orchestrator has the attention and KV cache of a stream's even layers, and B's those of the odd ones.

1. A runs attention and the router of layer *l*, and sends the call to B's expert host.
2. B's host hands the reply to B's orchestrator, over a local connection. The call names that receiver.
3. B runs layer *l* + 1, and calls A's host. After the last layer, A samples the token.

Each expert call still goes to another machine than its caller's, and hosts stay stateless.

**The residual.** B needs `x` in float32, which is 1,024 bytes on `standard`. Both sides can instead keep `x` and apply the same updates. The expert sum is already a quantized vector.
The attention update is `W_output` times a quantized vector, so the peer can repeat that product and get the same bits. A row then sends the attention vector (260 bytes), the previous
layer's expert sum (260) and the call (280): 800 bytes once, instead of 542 in two messages. B can also derive the call's activation from `x`, which leaves 540 bytes,
but puts a product and a local hop before the experts, and makes B's orchestrator the caller of its own machine's host.

## Costs

| | Today | Pairs |
|---|---|---|
| Messages between machines per layer | 2 | 1, and a local one |
| Layers on each host | 24 × copies / workers | 12 |
| Copies of the experts on 90 workers | About 10 | 45, or 27 GB; the limit is 18 |
| Hosts to choose from for a call | Up to 7 | 1 |
| Callers whose rows can merge on a host | The cell's | 1 |
| Streams that one lost worker interrupts | Its own | Twice as many |

Twelve layers are 300 MB, so no weights stay in a cache. The timing model did not include that, nor the loss of choice among hosts.

## Failures

The owner A keeps the session, the tokens and the bill; B holds only KV pages and residuals, keyed by an epoch of the pair. A late call cannot be hedged usefully, since the next
attention must run on B. If B is silent for the suspect timeout, A ends the epoch and replays the streams, which recomputes all layers, as after a failover today. Prefix pages count as cached only
while both halves exist, so A must decide evictions for both.

## Order of work

1. Simulate it with weight reads, stalls and unequal machines. Stop if the gain is under 20% against cells with datagrams.
2. Let a call name the receiver of its reply.
3. Let a layer pipeline own a subset of layers, and a follower take cohorts from the wire. Prefill must use the same path, since it writes both halves of the KV cache.
4. Have the controller pair workers of similar round trips, and only above a load at which all experts are resident anyway, so that nights still scale to zero.

A data-center network gains nothing from pairs, so they would be a second mode beside cells. That, and the copies, are the reasons to try larger cohorts first.
