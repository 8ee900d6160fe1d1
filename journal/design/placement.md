# Placement: what to replicate, and when to move it

Cluster figures here come from one machine shared with other work (load average 20 to 129 on 32 cores). They are for tuning only. Simulated figures come from `cluster_benchmark`.

## Problem

Five of a layer's 64 experts take 60% of its calls. The busiest host must stay within 15% of the mean, with fewer hosts than layers and with more.

## Skew is a property of experts, not of layers

Every token makes four calls in every layer, so a host that holds whole layers sees no skew, whatever the topic. Only the last layer differs (prompt tokens skip it; a third of the others' calls in one run). The planner therefore takes 23 loads as exactly 1 and measures only the last. Measuring all 24 was rejected without building it: heartbeats are out of phase and a cold start passes the layers as a wave, so layer 0 would briefly look like all of the load and be replicated everywhere.

## Options

Busiest host over the mean / resident copies, block size 4.

| Hosts | Source | Striped (`none`) | `whole-layer` | `hot-blocks` |
|---|---|---|---|---|
| 16 | simulated | 1.23 / 1.0 | 1.06 / 1.29 | 1.06 / 1.08 |
| 30 | simulated | 1.81 / 1.0 | 1.03 / 2.08 | 1.03 / 1.30 |
| 61 | simulated | 2.16 / 1.0 | 1.02 / 3.42 | 1.02 / 2.08 |
| 16 | cluster, 10 s | 1.43 / 1.0 | 1.23 / 1.79 | 1.09 / 1.38 |
| 16 | cluster, 10-15 s after a collapse to one topic | 1.58 | 1.20 | 1.18 |
| 30 | cluster, 10 s | 1.55 / 1.0 | 1.22 / 2.12 | 1.38 / 1.53 |
| 30 | cluster, after the collapse | 1.64 | 1.37 | 1.49 |
| both | cluster, bytes per expert call | 526 | 137 | 204-217 |

Hot-block replication saves a quarter of the memory on the cluster and costs half as many bytes again, because a split token sends its activation twice and gets separate outputs back. Bytes are the scarce resource between machines, and the experts are small beside the KV cache, so `whole-layer` is the default. `hot-blocks` is for a large model on hosts that are short of memory. In the simulation a topic collapse needed no move with `whole-layer`, and at most 2 s with `hot-blocks`.

## The cluster was less balanced than its table

The 10 s windows above miss the target, so I compared the table's weights with the executed calls over 40 s:

| Hosts | Planned | Executed | Executed with `--no-load-balancing` |
|---|---|---|---|
| 5 | not recorded | 1.04-1.12 (5 s windows) | |
| 16 | 1.07 | 1.10 | 1.07 |
| 30 | 1.03 | 1.25 | 1.18 |

The plan is right. The dispatcher then drew a replica at random for each batch, a few prefill batches carry most rows, and its latency correction follows the noise of a busy machine. The dispatcher now chooses by the deficit of rows. With that, at block size 1 (40 s; then 10-25 s after a collapse to one topic):

| Hosts | Replication | Tolerance, trigger | Executed | After the collapse | Copies |
|---|---|---|---|---|---|
| 16 | `whole-layer` | 8%, 11% | 1.06 | 1.07 | 1.50 |
| 30 | `hot-blocks` | 8%, 11% | 1.11 | 1.09 | 1.10 |
| 30 | `whole-layer` | 8%, 11% | 1.07, 1.16 | 1.22, 1.10 | 2.08, 2.12 |
| 30 | `whole-layer` | 5%, 8% | 1.10, 1.07 | 1.07, 1.08 | 2.17, 2.12 |

A plan that may be 11% off left too little of the 15% for the dispatcher, so the planner now allows 5% and replans at 8%. In the simulation that costs memory at 16 hosts (1.58 copies instead of 1.29) and almost none at 5, 30 or 61. The other tables of this entry predate that change.

The simulation also understates memory at 16 hosts (1.29 against 1.56-1.79 copies). The cluster had 34-36 replicas where 31 suffice, because the plan grows out of the unreplicated one, and copies that were given up stay for an idle timeout.

## The planner

It fills hosts to their fair share, first with the replicas that they have, and allows a little overload so that a small remainder needs no replica. The candidate replaces the current placement only if it is clearly better. Planning from the start each time, with a preference for what exists, keeps the replica count below layers plus hosts; a series of local moves would have needed separate logic to merge fragments.

Wrong guesses that the simulation caught:

- 23 hosts gave 1.24. Every host was within 1% of full, so the last layer went whole to one of them. A nearly full host now takes a part up to the tolerance.
- A drain caused 2,507 cold calls. New spares were listed at once, and keep-warm calls reached them before their blocks. Spares now enter the table warm, like other replicas.
- Traffic with a period of 62-67 s caused 52 repeated loads. Packing happened in a pause; the prewarmed blocks inherited their idle time, expired, and were loaded again by the next burst. Optional moves now wait for traffic. Rarely called blocks can still do this: 1-3 times in a simulated day. Giving prewarmed blocks a fresh idle timer would end it, but would break the promise that a block is released 60 s after its last call.

## Hosts are not equally fast

On test VMs, hosts with equal threads and equal calls were between 64% and 89% busy, and the slowest bounds the cluster. Capacity is now threads times measured speed: work per busy second, relative to the median, where an expert invocation counts as 22 calls. My first version used calls alone, and was unstable: when small batches keep hosts busy, one that gets fewer calls looks slower and loses more. Equal hosts drifted to an imbalance of 2.4 in the 500-machine simulation. Since speeds drift, the planner first tries new weights on the existing replicas, which loads nothing.

Simulated with speeds from 0.4 to 1.2, the busiest host was 82%, 67% and 67% busy against means of 78%, 63% and 61% (6, 30 and 64 hosts). After the first 20 s the table did not change for a minute.

At first, speeds were frozen whenever no host was half busy. In one run on the shared machine, one host, presumably rated fastest in a burst, then kept twice the calls of another while it was the busiest (45% against 21%). Measurement now continues once it has started.
In the next run, with a busy loop sharing the core of one of four hosts, calls ranged from 49,000 to 106,000 per second and busy time from 27% to 34%. The table changed 8 times in 15 s on that noisy machine.

## Balance in time, not in calls

On 8-vCPU VMs, `topic-collapse` left the busiest host with 1.5 to 1.7 times the mean calls, and `skew` had balanced calls but up to 1.6 times the mean busy time. There were four causes.

1. **The hosts were not equal.** `moeserve up` divides 7 cores among 5 hosts as 1, 1, 2, 1 and 2, and the planner rightly gives a host of two threads 2 / 1.4 = 1.43 times the mean. With equal hosts the same scenario gave 1.08. The scenarios now use equal hosts, and judge CPU time, since busy time includes waiting for a core.
2. **The last layer was weighed by its calls.** It gets a third of the other layers' calls, but all of their decode batches, whose time goes into reading weights. It is now weighed by its calls plus 22 per expert of each message. With 30 hosts its host then had 0.54 of the mean calls, 1.23 of the invocations and 1.10 of the CPU time.
3. **Decode and prefill rows shared one round robin**, although a decode row costs several times more. Each priority now has its own. I did not measure this change alone.
4. **A hot set of five experts takes 60% of the calls but few weight reads.** Busiest host over the mean with `hot-blocks` and 30 hosts, one run each:

| Hot set | Weights from | Calls | Time | Copies |
|---|---|---|---|---|
| 60% of the calls | Calls | 1.11 | 1.39 (busy) | not recorded |
| 60% of the estimated work, 23 experts | Estimated work | 1.69; 1.47 | 1.48; 1.36 (CPU) | 1.27 |
| The hottest third | Calls | 1.03 | 1.07 (CPU) | 1.42 |

The second row, from two runs, was my first fix (e8112cc). It divided each layer's reads among its experts, and overloaded the hosts of hot blocks, whose calls also cost separate outputs and more messages. Weighting a wide set by calls errs the other way, and a few underloaded hosts cost the rest little.

## Keep-warm calls

Every 10 s, each orchestrator split the decode batches of all layers over all replicas until each had had every expert. On many machines the p99 gap had that period. A replica with enough calls of its own is now skipped, a batch serves one replica at most, and prefill batches carry the calls where there are any.

## Prewarmed blocks that expired

With bursts every 65 s, one host loaded a block twice in 53 s. A new replica had inherited the idle time of blocks that were last called early in a burst, so they expired before the next one. A fresh timer would break the promise of release after 60 s. So a move that can wait now prewarms a block only just after its next call, when a fresh timer is late by less than a second, and only a host that is leaving hands over old blocks. The next run's shortest interval was 61 s, and the simulated days, which had 1 to 3 repeated loads, have none.

## Speeds that followed noise

During a capacity search on a VM, four hosts had speeds between 0.82 and 1.29 that changed within seconds, and the controller moved a replica about every 10 s. Speeds are now averaged over 20 s. I did not measure what that gains in goodput.
