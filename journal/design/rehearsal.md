# Rehearsal on 19 machines

## Questions

One machine cannot answer these, because the cost of a call between VMs is mostly in their tunnel, and a lost machine is silent.

1. At which rate do 14 eight-core workers pass, against 0.7.0 on the same VMs? The simulation predicts 160 requests/s against under 135. That sizes the full run.
2. Do datagrams, KV transfers and the C++ ledger member work between real machines?
3. How long do streams and new requests wait when the ledger's primary, a worker or a gateway host is destroyed under load?

Fourteen workers are the smallest layout that earlier runs have measured.

## Method

The runner started 14 × 8 worker cores, two 4-core gateway hosts with two processes each, and three 2-core ledger hosts: 126 cores, with TLS and `gap-limit = 0.12`.
The new build was 08bfdba, without a unity build. It lacks the later kernel and failover fixes. Each load began on a fresh cluster, with 100 requests/s,
120 from 50 s on, 140 from 90 s on, and in the first run 160 from 130 s on. The order was new, 0.7.0, new; the last two were 18 minutes after the first.

## The VMs were overloaded by other guests

Steal time was 11 to 15% of the workers' cores, and a quarter of the gateways'. Earlier runs had 2 to 3%. A decode call spent 3.2 to 3.6 ms on the network.
So every rate that I had chosen was an overload, and **question 1 has no answer**. Starting at the simulation's rate was a mistake; the load should have begun at half of it.

| | New | 0.7.0 | New |
|---|---|---|---|
| Seed; window, s | 11; 150 | 11; 90 | 12; 90 |
| Good, % | 49.6 | 34.9 | 43.6 |
| Admitted requests that were good, % | 77 | 60 | 66 |
| Goodput; throughput per core | 89; 122 | 50; 92 | 71; 114 |
| Steal time, µs per token | 802 | 1,452 | 948 |
| Experts; attention, µs per token | 2,142; 1,347 | 2,412; 1,638 | 2,168; 1,382 |
| Idle, µs per token | 2,222 | 3,325 | 2,482 |

0.7.0 had more steal time, and ran once, so the difference is not an established gain. In the simulation, 99% of admitted requests are good in an overload;
it lacks this much steal time. In the first run, a decode layer took 5.0 ms: 3.2 on the network, 1.4 in queues and 0.4 computing. Two of the 14 orchestrators
generated under a sixth of the median's tokens.

Datagrams carried 92% of the calls. KV fetches supplied 971 tokens/s per worker, and 0.15 failed per second. No check was violated in any run: 300 streams of each were
compared with the reference, and order and bills were checked for all.

## Lost machines

One run at 45 requests/s. The machines were destroyed 47, 72 and 92 s after its start.

| Lost | Result | Target |
|---|---|---|
| The ledger's primary, with a controller | New requests waited for about 5.5 s, and 28 were refused. No stream stalled | 5 s, and no refusal |
| A worker | Stalls of up to 2.5 s | 1.5 s |
| One of two gateway hosts | Stalls of up to 3.8 s, of which 3 s are the clients' read timeout | 0.5 s after the resume |

Stalls of 0.6 to 1.1 s, of about 60 streams at a time, began 5 s before the worker was lost, and recurred until the end. Their cause is not known. That is about
one orchestrator's streams, so a stalled VM is likely, but no run has shown it. They make the last two rows unreliable.

## Next

Steal time decides the result on these VMs, and nothing in this release addresses it. Measure that on one machine first, with workers in namespaces.
