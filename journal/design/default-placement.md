# Placement without flags, on machines that run both roles

Figures are simulated unless stated. "Fluid" is `ClusterSimulator`, which runs the real controller against
modeled hosts. "Event" is the simulation that also runs the real expert client and host queue.

## Problem

On 16 VMs, 0.4.0 passed only with `--min-expert-hosts 1000 --spares under-load`. Its best layout ran an
orchestrator and an expert host on each worker, and there 1 call in 14 stayed on its machine, although every call
must cross machines. Reading the controller showed four causes:

- Spares appeared only after calls had stalled, so the first TCP timeout was never hedged.
- The host count ignored orchestrators on the same cores. Hosts at 40% busy were packed onto fewer machines
  that were already full.
- Speeds were measured only once a host was half busy, which a host that shares its cores may never be, and
  any single block load anywhere paused the measurement for 15 s.
- A slow network did not count as a slow host.

## Calls that leave their machine

| Option | Verdict |
|---|---|
| Two serving replicas of every layer | Not built. Each host would cycle through twice the layers, and a 64-row decode batch costs 23 µs per row with one layer per core and 28 with six |
| Fallback hosts, chosen by the orchestrator | Not built. The controller releases unlisted copies, and cannot balance calls that it does not plan |
| **The first spare takes the calls of the serving machine's orchestrator** | Chosen. It gets 1/N of the layer's calls, and a second spare takes that orchestrator's hedges |

The planner models the redirected calls, so it balances the load that hosts really get. A layer's load is then a
sum over groups of callers, each of which sees a subset of the replicas. Cells need the same two things: a rank of
replicas for each orchestrator (`ReplicaRouter::ListReplicas`) and its mirror in the planner (`HostUsage`).

Fluid, default flags, speeds from 0.5 to 1.2, hosts about 70% busy:

| Workers | Busiest host over the mean | Table changes in the first 60 s; in the next 100 s | Copies | Same-machine calls after 3 s |
|---|---|---|---|---|
| 4 | 1.05 | 2; 0 | 3.0 | 0 |
| 14 | 1.10 | 3; 0 | 3.0 | 0 |
| 60 | 1.12 | 21; 2 | 3.2 | 0 |

The price is memory. Between machines, an office day on 4 to 16 hosts now takes 1.8 to 1.9 copies instead of 1.0 to
1.3, and more with both roles. From about 60 hosts the serving replicas are the spares. At night there is still one
copy, so some calls then stay on their machine.

## A slow network

Reporting each host's round trip in every orchestrator's heartbeat grows with the square of the cluster. Instead,
each call carries the previous round trip in a byte that was reserved, and the host reports the sum. The same sum
tells the controller that calls cross a network. [latency-routing.md](latency-routing.md) has the tolerance.

## A host that stops for 100 ms in every 500

On a real cluster with 0.4.0, 66 of 147 long gaps fell in the second in which the fault began. A new spare had to
wait until every block of the last 5 s was called again, and with one-expert blocks a rare one is nearly always
missing. That wait protected keep-warm calls, which are gone, so a spare is now listed after its first loads. On
one machine the trigger counts stalled tokens, not messages: one stall of 64 streams may be only two messages.
Fluid, spares are listed within 1 s of the first stall. Event, with four hosts on machines of their own, 0.06% of gaps
reach 90 ms, against 8.2% without spares.

On a real `tiny` cluster with 64 streams and 20 s of the fault, alternated on a busy machine, 0.96% and 0.44% of gaps
reached 90 ms with 0.4.0, and 0.19% and 0.24% with this change. Stalls lasted for 4 s and for 1 s of the fault.

My first event test gave 1.3%. It had set the wrong network parameter and ran 120 streams, so the gap without any
fault was already near 80 ms, and two hedges of 7 ms each took it over the limit.

## Mechanisms that were removed

| Removed | What covers it |
|---|---|
| Keep-warm calls, which split batches every 10 s on every orchestrator | The controller restarts a spare's idle timers. Spares now expire 60 s after the last controller is lost |
| The orchestrator's own weighting by latency and outstanding calls | The controller's host speeds, and [routing by latency](latency-routing.md) |
| Three clipped averages with their own constants | `LatencyAverage` |
| A scan of all calls every millisecond | A timer at the next hedge time, or after 5 ms |

I did not measure the CPU time that each removal saves.

## A memory budget that grew slower

With `--memory-budget=300MiB`, each pass through the layers reloads about half of the experts that it needs. On a
real cluster with 0.4.0 and four cores, ten prompts of 2,000 tokens took 1,603 loads for the first and 4,898 for the
tenth, in 193 and 573 call messages, and 1.7 s grew to 4.6 s. The scheduler read load time as compute time and cut each
prompt into more passes, each of which loaded again. With 32 cores and one output token, every prompt stayed one pass
of about 530 loads and nothing grew, so eviction was not at fault. Replies now carry their load time.
