# Choosing an orchestrator

These are the rules up to release 0.5.0; [routing-by-reports.md](routing-by-reports.md) has their successor.

A prefix is cached per orchestrator, so a tenant's prompts should meet. But tenant sizes are Zipf(1.1),
and the busiest orchestrator sets the rate that the cluster can sustain, so a plain hash will not do.

The first rule used rendezvous hashing of (tenant, first 32 tokens), weighted by threads, and skipped an
orchestrator that has 3% plus 2 sessions more than its share, or a prefill queue 100 ms above the mean.
A hot prefix spills to its second choice, which all gateways agree on, and is then cached there too.
Rendezvous hashing needs no ring, and a pass over a few hundred candidates per request is cheap.

Load reports are up to 100 ms old, so a gateway counts its own sessions exactly and takes only the
other gateways' from the report. Without that, all replays after a failure would go to the same
survivor. In the unit test, 1,600 sessions with one key stay within the bound on three orchestrators.

Those bounds were first guesses, and they failed on 64 machines of unequal speed: the slowest orchestrator
has the fewest sessions. The second rule was an order: not full, the prefill queue in steps of 250 ms, the
session bound, the hash. [between-machines.md](between-machines.md) has the runs.

## One cost instead of an order

With 116 orchestrators, prefill rose from 3.3 to 3.8 tokens per output token and first tokens were late,
while the orchestrators were 55% busy. Small VM clusters could not rank the alternatives, because their
speed varied more than any rule's effect. So I simulated 28 orchestrators of unequal speed and 6 gateways
under `peak` at 325 requests/s, with deadline admission and reports every 100 ms. Each new rule minimizes
the prefill delay, plus the gateway's own unreported prompts, plus 0.3 s times the share of sessions, plus
a penalty by the position *k* in the rendezvous order. These are simulated means of two seeds:

| Penalty, s | Missed | Cached prompt tokens (at most 40%) | First token p50, p90, s |
|---|---|---|---|
| The second rule | 1.45% | 31.7% | 0.64, 1.57 |
| None | 0.08% | 32.1% | 0.47, 1.13 |
| 0.3 unless *k* = 0 | 0.01% | 34.7% | 0.40, 0.88 |
| 0.5 *k* / (*k* + 2) | 0 | 37.4% | 0.38, 0.77 |
| 0.1 ln(1 + *k*) | 0 | 36.8% | 0.39, 0.76 |
| 0.2 ln(1 + *k*) | 0.02% | 37.8% | 0.38, 0.77 |
| None where this gateway has sent the key before | 0 | 37.5% | 0.38, 0.73 |
| 0.4 ln(1 + *k* / *h*), with *h* growing with the key's rate | 0 | 38.0% | 0.38, 0.74 |

I expected that gateways would need to remember keys, so that large tenants spread and small ones stay.
The stateless logarithm is as good. The product differs from the simulation in two ways, so that the same rule
suits `tiny` and bursts of replays: the penalty scales with the prompt's prefill time, which is 0.15 s
in the simulated case, and the session term is a fourth power.

On 12 VMs with 5 orchestrators, one run of each gave 29.3% cached tokens with the second rule and 29.4% with
this one, and 2% against 16% misses. Runs of one configuration on those VMs ranged from 0.6% to 24% misses at
similar loads, so that shows neither a gain nor a loss. [docs/scale.md](../../docs/scale.md) has the large runs.

## A session that misses the expert deadline

An orchestrator without any expert host reports that, and its sessions move within seconds. One that
reaches only hosts that cannot serve a call does not, and its streams failed although another
orchestrator could have continued them. They are now retried once for each position. Trying every
orchestrator would multiply the documented deadline by their number; with every host down, none is a
candidate, so that deadline is unchanged.

## A link that is alive but useless

In a fault run, one gateway's sessions on one orchestrator went unanswered for up to 20 s over half a
minute, while the connection stayed open. It had been opened while packets were being damaged, at a
byte that in a SYN precedes the window scale option; the likely result was a window of a few hundred
bytes. My first guess, a replay starving in the prefill queue, was wrong: new requests of that one
gateway hung too. Any trickle of bytes satisfies the liveness check, so the gateway now also closes a
connection on which a `StartSession` is unanswered for 3 s. Counting answers instead of their age
would miss a link that is merely very slow.
