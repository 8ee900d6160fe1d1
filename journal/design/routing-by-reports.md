# Routing by reported state

## Problem

[The previous rule](session-routing.md) hashed a prefix to orchestrators. It could not see what was cached, so a
conversation's turns scattered with its tenant's other requests. It mixed all topics in every cohort, although one topic
had raised 16 VMs from 250 to 330 tokens/s per core. It gave a noisy machine as many streams as any other until that was
full. [routing.md](../../docs/routing.md) describes the replacement.

All figures are simulated: `simulation_benchmark --layout both-roles --gap-limit 0.12 --machines 17 --gateways 2
--output-sigma 0.4 --warm-up 35 --duration 25 --shared-vms`, unless stated. That is easier than `peak`. The scheduler and the
expert client changed meanwhile, so compare only within a table. "Hash rule" is the previous cost function on the new reports.

## Why reports, and not a ring

A ring of tenants ordered by topic needs all gateways to agree on clusters and on their loads, and conflicts with the hash
that locates a prefix. Reports need no agreement. Greedy routing by cross entropy follows the gradient of the summed entropy of
the profiles, so topics cluster by themselves. The ring was not built.

## Result

At e97c0c6, the good requests of three seeds:

| Requests/s | Hash rule | Reports |
|---|---|---|
| 48 | 98.4%, 98.3%, 99.5% | |
| 52 | 98.8%, 98.6%, 99.2% | |
| 56 | 94.3%, 95.7%, 99.5% | 99.7%, 99.9%, 100% |
| 60 | | 97.7%, 98.1%, 99.6% |

## Each term's own gain

With the weights of b05f86f and the scheduler before e97c0c6, at 60 requests/s, which is a slight overload. Means of three seeds:

| | Good | Goodput per core | Cached | Rows per expert run |
|---|---|---|---|---|
| All terms | 94.7% | 173 | 30.9% | 15.1 |
| No expert term | 82.9% | 156 | 30.5% | 12.6 |
| No prefix term; the finish time still counts hits | 93.8% | 172 | 29.6% | 15.1 |
| Shares by task speed alone, without the pass time | 90.4% | 168 | 28.6% | 14.7 |
| No saturation term; a full orchestrator is always skipped | 90.2% | 168 | 27.7% | 14.8 |
| Hash rule | 82.1% | 155 | 24.5% | 13.0 |

One topic gives 21 rows per run, so 14 orchestrators realize about a third of that bound.

**Without locality.** With every prompt token from a random topic, all signatures are alike. At 50 requests/s, 95.1% were
good with the expert term and 95.0% without, and it cost 0.7% of the CPU time. A `--locality 0` model was not run.

**Conversations.** On `multi-turn` at 55 and 65 requests/s, 91.5% and 82.8% of the reusable tokens were cached with a
constant weight for hits, and 96.5% and 91.6% with the speedup factor. My first figure, 84% at a lighter load, was mostly
an artifact: the simulated client sent its next turn before the last had ended.

**Migration.** With `--noise-episodes` at 44 requests/s, two seeds had 98.6% and 98.1% good without it, and 99.7% and 99.3%
with it, for 7% and 10% more CPU time per token. Closing the slow session first was not tried: a replay takes about as long as
the longest allowed gap.

## What failed

| Attempt | Result |
|---|---|
| Fresh loads, exact prefix locations and speed-weighted shares alone (default network, 90 requests/s) | 89.0% good, as before. I expected prefill imbalance to be the limit, but nine in ten refusals were for the gap limit |
| An expert weight of 0.3 s, near the time that one request saves (same case) | 89.6%. Weights of 1 and 4 gave 91.6% and 94.5%, the last with a larger prefix weight too. Later runs were flat from 4 to 25 |
| Always skipping a full orchestrator | Bistable: in an overload, each free slot takes any topic, which lowers the capacity. See the table above |
| Moving a waiting request after 0.2 s to any orchestrator with room (same case, two seeds) | 95.3% and 83.2%, against 95.4% and 83.6%. Removed |
| Shares from a search for the largest admissible load (same) | 94.2% and 84.8%. Removed |

### Few gateways per orchestrator

On 56 workers with 8 gateways at 215 requests/s, one seed, with all requests good:

| Weight of the message term | Orchestrators that a gateway has streams on | Cached | Rows per run | CPU µs per token |
|---|---|---|---|---|
| 0.1 | 54 | 35.0% | 16.8 | 3,133 |
| 2 | 31 | 32.6% | 16.3 | 3,207 |
| 6 | 12 | 29.4% | 14.6 | 3,445 |

Every gateway sees every tenant, so a subset of 12 has the affinity of a 12-worker cluster. That costs more than its messages
save. With 30 gateways I estimate 600 token messages a second for each orchestrator, or 3% of a worker. The remedy is a load balancer
that sends a tenant to few gateways, or cohorts grouped by gateway. Neither was tried. Slower keepalives on these
links would delay the detachment that a resume relies on.

**The full size is not shown.** One run with 240 workers, 30 gateways and a message weight of 2 had 64% good at 880 requests/s,
with 100 orchestrators per gateway. It predates cells, so every orchestrator could call every host, and I did not separate that
from routing. The run with the default weight did not finish.

## A silent orchestrator

The connection's timeout alone took 1.5 to 1.8 s. An orchestrator with sessions now sends a message at least every 0.16 s, so
0.5 s of silence is two retransmission timeouts, and its streams have missed by then anyway.

| A worker is lost | Longest gap |
|---|---|
| 14 workers, default network, 70 requests/s: release 0.5.0, and the first version of this design | 5.2 s and 3.2 s |
| 14 workers at 50 requests/s | **3.5 s** |
| 56 workers at 180 requests/s | 1.7 s |

At 14 workers near capacity, the replays are about 2 s of all survivors' prefill time, so a stall of 2 s needs spare capacity.
With two of 14 workers cut off for 30 s at 55 requests/s, every request admitted from 15 s after the cut was good, and 14% were refused.
