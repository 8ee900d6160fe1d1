# The run on 247 machines

## Sizing

Four-core workers passed at 3.5 to 4 requests/s, so 1,400 would need over 350 of them. Eight-core workers passed at 6.3, on 16 and on 64 machines.
That predicted 232 workers for 1,460 requests/s, with 12 gateway hosts of three processes, three ledger hosts and nine load hosts.
The rehearsal had the same load per worker and per gateway. It did not have the same number of links: 9 × 58, against 36 × 232.

## Three loads

All ran on the same VMs within ten minutes, with commit e9d4c08.

| | Requests/s | Result |
|---|---|---|
| 1, from a cold start | 1,460 | 31,900 streams after 65 s, but 41% of all requests had missed, and over half of the latest. I stopped it, so it has no report or checks |
| 2 | 1,100, then 1,250, then 1,460 | 97.9% good at 1,100, and about 80% at 1,460 before the failures. No violation in 73 million tokens and 20,963 resumes |
| 3, with each gateway on a third of the orchestrators | 1,460 | 97.7% good; 99.3 to 99.7% in the first 40 s of the window |

In the first load, the tunnel's thread used 0.84 to 0.97 cores on gateway hosts, against 0.71 in the rehearsal. In the second, one such host received 9,400 messages
a second from orchestrators for 17,000 tokens, and acknowledged each. An orchestrator with five streams still sent 220 a second, since reports go to every gateway.
With groups that thread used 0.77 cores, and gaps over 500 ms fell from about 1,200 per 5 s to one in a minute.

The mean round trip was about 3.5, 3.1 and 2.9 ms in the three loads, and I cannot say how much of that was the groups. Late mean gaps
dominated only the first. The routing simulation had predicted the problem, with 64% good at 240 workers; I discounted that run because it predated cells.

The prototype chose groups by port number. The released rule divides members by hash ranges, and has only unit tests. Groups cost
cache hits for conversations, whose turns reach any gateway. Forwarding a tenant's requests to one group would restore those; it is not built.

## Not explained

- In the third load, with two ledger members left, commits waited for replication for about 7 s, and gateways answered 503. No checkpoint was running.
  First tokens were late again a minute later, and in similar bursts in the second load. PostgreSQL used 3.6 of 8 cores.
- 0.3 to 0.7% of requests miss their mean gap at any size. I suspect short streams, whose first gap includes the wait for a cohort.
- The controller asked for 136 to 177 workers during the third load. Whether that many would pass is not known.

The five-minute window and the surge were not run at this size.

## Power loss on 16 machines

After the autoscaled ramp of cbfc4e8, at 42 requests/s: the host of the primary, a gateway and the leading controller lost power and its unsynced writes.
Then another ledger host and a worker were cut off for 25 s. Then all three ledger hosts and both gateways lost power together. Every request was good again 46 s after that.
The load generator found no violation in 3.5 million tokens and 11,599 resumes; it compared 1,500 streams with the reference.

## The run of 0.8.0

Questions that no smaller cluster answers, since links, cells and the ledger's load only reach their full size here:

1. Are 30,000 streams and 1,400 requests/s 99% good for five minutes, from an idle start? [The rehearsal](second-rehearsal.md) passed 6.4 requests/s for each worker, so it takes 222 of them.
2. What do the losses of a worker, a gateway host, the ledger's primary and a tenth of the workers cost at that load?

### Method

222 eight-core workers, 20 four-core gateway hosts with two processes each, and three eight-core ledger hosts, two of them with a controller: 1,880 cores, all Zen 5, with 10% of steal time.
Eleven further hosts sent the load. The build was 86e70b15 without 4210dbda, and not a unity build. The cluster took 630 core-hours.
A sixth of that was lost because eleven hosts that each create 400 keys took longer than `prepare-load`'s timeout of 90 s.

### A step from idle, with pairs

1,500 requests/s at once, with `--pairing auto`. Three quarters of the requests missed, and that did not improve in 157 s, so I stopped it without a report.
A decode call took 4.6 ms, with 730 steps and 5,500 packets a second on each worker. Longer round trips make the planner split cohorts and start [pairs](worker-pairs.md), and both lengthen the round trips.
The next load changed two things, so I cannot say whether the step alone would have done that.

### A ramp, without pairs

700 requests/s, rising to 1,400 after 75 s, and then a window of 300 s: **96.0% good**, with 27,700 streams on average and 139 tokens/s per core. A decode call took 3.1 ms, and half of the workers' cores were idle.
Order and bills were checked for 129 million tokens, and 1,100 streams were compared with the reference, without a violation.

| Misses | Of all requests | Cause |
|---|---|---|
| 503, "the ledger is unavailable" | 2.5% | Below |
| A gap over 500 ms | 1.1% | Not known. It was as frequent at 700 requests/s. No worker's core was away for over 170 ms. 5% of the streams migrated or failed over, and the tunnel's own retransmissions are another suspect |
| First token | 0.24% | |
| Mean gap | 0.11% | The median was 85 ms, so 30,000 streams need about 1,650 requests/s without the ledger's backlog |

**The ledger.** PostgreSQL used 5 of the primary's 8 cores, and the tunnel and the controller most of the rest. Checkpoints made 12.5 million updates of `streams` in about 7 minutes, which grew to 1.8 GB.
From 140 s on, the host had under half a core idle, and batches took over 0.3 s. Their gateways then relayed them, all to the first peer in address order, where each waited for the row locks of its own original.
That peer's queue had no bound, so its own calls expired, it refused new requests, and the others moved on to the next peer. That follows from the code and from samples of the lock waits. Every gateway host logged 9 to 20 such timeouts over both loads.
Stopping the controller on the primary's host at 235 s did not end the refusals.

| Lost, 14 to 86 s after the window | Result | Target |
|---|---|---|
| A worker | Stalls of at most 1.5 s, and 600 of them in those 10 s, where 50 to 700 were usual | 1.5 s |
| A gateway host | Stalls of up to 5.0 s, of which 3 s are the clients' read timeout | 0.5 s after the resume |
| The ledger's primary | About 5,300 late first tokens, which is 3.8 s of arrivals, and 44 refusals | 5 s, and no refusal |
| A tenth of the workers, cut off | Stalls of up to 2.9 s for 4,400 streams. 99.7% of the requests from 4 s later on were good | 99% within 5 s |

### A question for a smaller cluster

3. Does a bound on relayed calls end the ledger's refusals? They need 40 gateways and a saturated primary across a real network, but no large model, so 24 workers serve `tiny`.

A gateway now queues at most five relayed calls, and refuses more, so that their senders try the next peer. The primary had six cores, and the load was 1,400 requests/s with prompts of 100 tokens. Rows are in the order of their runs.

| Bound | Streams in the window | Refused for the ledger | Timeouts of the progress connection |
|---|---|---|---|
| No | 32,000 | 3,734 | 94 |
| Yes | 18,000, since the workers refused more; no fair comparison | 0 | 0 |
| Yes, with laxer admission | 47,000 | 0 | 19 |
| No, with laxer admission | 47,000 | 1,317 | Not counted |

The last two rows overloaded the gateways too: most streams had a gap over 500 ms. **In the last one, 66 of the 53,000 streams that the load's end disconnected were billed fewer tokens than their clients had read**, by 1 to 26 in those that I saw.
That is about the ledger's backlog, so the check may have read them before their settlement. I gave the cluster back without reading them again, so it is not confirmed.

### Next

- Find the gaps over 500 ms. With the refusals gone they alone would still fail the run.
- Halve the checkpoints' cost, or append them to a log. The bound ends the refusals, not the saturation. Keep controllers off the ledger's hosts.
- Keep the planner from splitting cohorts when its calls are what lengthens the round trips.

## The last runs of 0.8.0

### Questions

One machine has no tunnel and no hypervisor between its nodes, and has never shown the gaps over 500 ms.

4. Does a path between two VMs stall for that long while both VMs run? A UDP probe on each of about 50 VMs answers that beside a load.
5. Where do the gaps arise, once gateways and orchestrators count them by cause, and [where does the time go](where-the-time-goes.md)? That takes the gateway groups and cells of about 100 workers.
6. With the fixes, are 30,000 streams 99% good for five minutes? That takes the full size.

### 44 workers

Zen 3, eight gateway processes, commit 280a0130, 29 core-hours. 280 requests/s overloaded them: a third was refused, and 97.7% of the admitted requests were good, at 91 tokens/s per core.
No stream had a gap over 500 ms in the window, and none of the probe's 25 packets a second on each VM took over 150 ms. So the tunnel does not stall a path by itself.

### 219 workers, with the causes counted

The half-size cluster was skipped: the gaps had not shown on 44 workers, and the budget allowed two full-size ones. Commit eaa8fdac, on 219 eight-core workers, 22 gateway hosts with two processes each,
and three eight-core ledger hosts: 1,872 cores, all Zen 5, with 8% of steal time. The controllers ran on two eight-core gateway hosts. It took 308 core-hours, of which 92 were the start of the VMs.

| Requests/s | Streams | Result |
|---|---|---|
| 1,550, for 100 s after a ramp of 55 s | 27,200 | **99.53% good**, at 162 tokens/s per core. 0.33% had a gap over 500 ms, 0.13% missed the mean gap, and none was refused. No violation |
| 1,690, after a ramp of 25 s | 29,000, rising to 33,000 | One shard missed 3.9% in the first 51 s of the window, in bursts. I stopped it to save the budget, so it has no report or checks |

The ledger refused nothing, with a quarter of the primary's host idle at 1,690 requests/s.

**The gaps are whole passes on one VM.** In nearly all of them, 8 to 22 of a pass's 24 layers were slow, in the network and not on the expert host. They come in episodes of seconds, also on workers that run only a probe.
I had suspected migrations, which caused none of the 1,344 long gaps in the window. [Long gaps](long-gaps.md) has the analysis.

### A cluster that could not answer

The next 256 VMs were all Zen 3, whose [limit](where-the-time-goes.md#the-least-cores) for this load is about 1,600 cores before any idle time. I gave them back unused. That cost 173 core-hours, 52 of them for a command that checked whether some had VNNI.

### 220 workers on a slow network

Commit bf9b4842, on 1,914 cores of Zen 4; the gateway hosts had six. It took 319 core-hours. A worker's round trips averaged 3.5 ms at 600 requests/s and 4.3 ms at 1,500, with 13 to 15% of steal time.
24 of the latter are 103 of the 120 ms, so **this cluster could not pass**, and the budget allowed no other.

| Requests/s | Streams | Result |
|---|---|---|
| 1,500, after a ramp of 18 s from a cold start | 21,000 | Half missed, as refusals and mean gaps. I stopped it after 75 s, so it has no report or checks |
| 600, for 60 s | 10,500 | 98.5% good: 1.27% had a gap over 500 ms, and 0.19% missed the mean gap |
| A step from 600 to 1,500, for 35 s after the faults below | 26,600 at the end | 53 to 65% good; 19 to 23% were refused from 20 s on |

| Lost at 600 requests/s | Result | Target |
|---|---|---|
| A worker | Stalls of at most 0.67 s, for 13 streams | 1.5 s |
| A gateway host | 528 stalls of up to 3.9 s, of which 3 s are the clients' read timeout | 0.5 s after the resume |
| The ledger's primary | 1,704 late first tokens, which is 2.8 s of arrivals, and no refusal | 5 s, and no refusal |
| A tenth of the workers, cut off | 943 stalls of up to 3.7 s. 99.6% of the requests from 5 to 10 s later were good, and 98.4% of the next 5 s | 99% within 5 s |

Order and bills were checked for 26 million tokens and 541 resumes, and 1,200 streams were compared with the reference, without a violation.

[Urgent migration](long-gaps.md#urgent-migration) moved 13.5% of the window's streams, and raised the prefill by 31%. Long gaps still hit 1.27% of them, although only 1.1 times each, against 2.6 before.
The clusters differ too much to say what it gains.

7. Does urgent migration pay on real VMs? Only they have the real episodes. On 56 workers, three gateways run with it and three without, so both see the same ones.
8. What is the goodput per core of 16 VMs, alternated with 0.7.0?

### Urgent migration on 56 workers

Zen 4, commit 219b76ad, 270 requests/s for 420 s, 86 core-hours. Three gateways ran a build without 29db1462.

| Gateways | Long gaps caused by a worker | Migrations |
|---|---|---|
| Without urgent migration | 827, 678, 670 | 2,172, 2,131, 2,192 |
| With it | 224, 280, 254 | 3,681, 3,509, 3,648 |

So it removes 65% of those gaps, for 67% more migrations, and stays. That counts gaps, not streams, so the gain in good requests is smaller: on the gateways without pauses, 338 streams had a long gap with it, and 488 without.
The run as a whole was **87.4% good**, without a violation. Three of the six gateway VMs had 44 to 52% of steal time, and one of those had 60% of the misses that gateways counted.

### Sixteen machines against 0.7.0

14 four-core Zen 4 workers, two four-core gateway hosts, and a ledger on three more hosts of two cores: 70 cores. Commit 219b76ad alternated with 0.7.0 on the same workers,
with 35 s of warm-up and a window of 60 s. Steal time changed between runs, and results followed it.

| | 0.8.0 | 0.7.0 |
|---|---|---|
| 40 requests/s: good, %; steal time, % | 99.4; 6 | 97.4; 5 |
| 56 requests/s: good, % | 99.8, **62.8**, **96.4** | 83.4, 59.4, 70.7 |
| Goodput per core | 154, 100, 145 | 127, 95, 103 |
| Steal time, % | 2, 12, 3 | 5, 8, 9 |

It took 30 core-hours. The releases had their own gateway, ledger and load hosts, and shared the workers.
The order was 0.8.0, 0.7.0, and so on. Steal time moved between 2 and 12% from run to run and was not equal for the two, so the 1.4 times of the medians is weak evidence.

### What stands in the way

30,000 streams for five minutes at 99% has still not passed. Of four full-size clusters, one had Zen 3 cores and one had round trips of 4.3 ms. The better of the other two passed 9% under the size, and missed 2.4% at 10% over it.
I gave that one back with budget left, to keep a run for the fixes, and did not get an equal one again. 1,630 requests/s on it might have passed.

- Round trips take 67 to 103 of the 120 ms, so a VM that loses cores fails its streams. Fewer hops need [pairs](worker-pairs.md), which lost under load.
- Nothing moves a stream, or new connections, off a starved gateway.

## The runs of 0.9.0

### Questions

9. Where does a saturated worker's CPU time go, by function, with the tunnel and a real placement? Do the ledger's lookups of paid prefixes delay first tokens? Twenty workers answer both.
10. What do the changes gain against 0.8.0 on the same twenty workers: near their capacity, with a starved worker or gateway host, and in an overload?
11. Are 30,000 streams 99% good for five minutes? Does the primary carry the new lookups at that rate, and what do lost machines and a surge cost at the peak? Only the full size has that many links and that load on the ledger.
12. Which role causes the new gaps over 500 ms? With gateways and workers of both releases in one small cluster, both see the same episodes.

### The clusters

These twelve took 780 core-hours, and none had Zen 5. Those that began with eight nodes were to grow only if their processors suited the question.

| | Processor | Nodes | Use |
|---|---|---|---|
| 1 | Zen 4, 5% of steal time | 28 | Question 9, at 321b17d6 |
| 2 | Zen 4, 11% | 28 | The variants of [preemption](preemption.md), kernel probes, and the [overload signal](overload-signal.md). The last load has only its shards' summaries |
| 3 | Zen 3 | 28 | Given back unused |
| 4 | Zen 4, 12% | 28 | One load of an intermediate build: 57% good at 140 requests/s |
| 5 to 9 | Three Zen 3, two Zen 4 | 8 | Given back unused, in the hope of Zen 5 |
| 10 | Zen 4, 11% | 28, then 256 | Three runs for question 10, and question 11. It took about 640 core-hours |
| 11 | Zen 3, 2 to 7% | 28 | Question 10 |
| 12 | Zen 4, 14% | 19 | Question 12 |

### A saturated worker

Cluster 1 was 99.8% good at 150 requests/s, and saturated at about 185. The kernels had 61% of a worker's cores, the event loops 8%, the tunnel 5 to 8%, and 15% were idle.
A ledger claim took 15 ms. The late first tokens were requests that waited at one orchestrator after another: 14,800 sessions were refused for 3,900 refused requests.
An idle VM's round trip did not predict its steal time under load: the worst worker had one of the best.

### 218 workers

[scale.md](../../docs/scale.md#full-size) has the figures of commit 0e2f4804. The idle round trips had a median of about 3.1 ms, and twenty of the same VMs had been 86 to 89% good at a lower load for each worker.
I ran it nevertheless, for the ledger and the faults, and shortened the window from 300 s because it could not pass.

- **The first load had half of its rate,** and I noticed only at its end, since I watched one shard. Before a load, each shard reads the usage of 400 tenants. Fourteen did so at once,
  and seven got 503, "the ledger is unavailable", and exited. The cause is not traced; shards that started a second apart had no such error. The shards cannot be merged, so its figures are their summaries and the gateways' counters, without a comparison of tokens.
- At that half load, 2.4% of the requests still had a gap over 500 ms, nearly all with the cause `network`. So spare workers alone do not pass on such VMs.
- **The second load** refused 13%. The fastest tenth of the workers had 260 streams each and was 82% busy, while the slowest half had 60 and was 41% busy.
- The prefill was 625 tokens for each request, against about 580 that were billed: 8% more. 0.8.0 had 31% on its Zen 4 cluster, at another load.
- Gateways were starved 125 times, and left their shared port 110 times. The host with the most steal time had 23% fewer streams than the median. Only 6 long gaps were a gateway's pauses, but each departure delays connections, whose p99 was 450 ms.
- The primary used 4.7 of its 8 cores at 1,300 accepts a second, and a claim took 60 ms.
- One client, on the most starved load host, read 415 tokens, closed at the load's end, and was billed 414. The bill was the same, and not yet final, when I read it again a minute later.
  That fits an acknowledgement that the reset overtook, which is a known issue; I have no packet trace.

### Against 0.8.0

On twenty workers of cluster 10, at 125 requests/s. The new build was 27926ff0, which still ran prefill under `SCHED_IDLE`. Rows are in the order of the runs.

| Build | Steal time | Good | Queues in a gap, ms | Two workers starved: good | Overload: admitted and good; tokens/s |
|---|---|---|---|---|---|
| New | 11% | 86.4% | 19.9 | 86.8% | 95.9%; 30,600 |
| 0.8.0 | 10% | 79.5% | 25.7 | 71.9% | 88.3%; 29,200 |
| New | 12% | 89.0% | 19.5 | 87.2% | 93.1%; 22,500 |

Steal time in the overloads was 6, 8 and 12%. The new build had 160 and 560 gaps over 500 ms, in a few bursts with the cause `network`, and 0.8.0 had 3.
Those may have been the VMs' own episodes, or `SCHED_IDLE`. [Cluster 11](#cluster-11) repeated the comparison without that policy, and the new build again had more in each pair. So it is probably a regression.
The suspects are the rules that keep a stream from moving, and decode tasks that run nested in a prefill task, which is not repeated meanwhile. The first pass after an abrupt starvation took 520 ms, against 470 to 500 with 0.8.0, so a small slowdown would suffice.
Simulation later [traced such gaps to the budget for moves](../bugs/serving/move-budget-causes-long-gaps.md).

The mixed cluster did not answer question 12. Its network carried only half of the 60 requests/s, and starving each of twelve workers in turn caused one burst of long gaps, on a worker of 0.8.0.
The new gateway had 9 of those gaps and the old one 5. It also moved 112 streams against 17, without more good requests: 3,702 against 3,808.

### Cluster 11

The releases alternated three times on the same twenty Zen 3 workers, with 2 to 7% of steal time. Each run had 68 requests/s for 70 s, and then 160.
From 45 to 62 s, real-time processes took half of every core of two workers, in bursts of 10 ms. Tokens were compared for 120 streams of each run, and no check was violated.

| | New | 0.8.0 | Target |
|---|---|---|---|
| Arrivals from 20 to 40 s: good, % | 98.7, **93.5**, 98.8 | 99.1, 96.6, 99.5 | 99 |
| The same: prefilled tokens for each request | 699, **791**, 725 | 673, 669, 659 | |
| Queues in a mean gap, ms | 14.2, 16.6, 15.6 | 18.2, 21.8, 19.0 | 12 |
| Arrivals from 40 to 62 s, with the starved workers: good, % | 94.7, 97.4, 95.8 | 97.3, 87.6, 97.5 | 99 |
| The first 15 s of the overload: admitted and good, % | 97.8, 96.9, 92.7 | 92.5, 90.2, 94.0 | 99 |
| Its next 20 s: admitted and good, % | 99.6, 98.1, 94.6 | 93.6, 98.4, 96.0 | 99 |
| Those 20 s: tokens/s | 15,500; 14,000; 15,500 | 16,500; 14,000; 15,200 | 1.4× |
| Those 20 s: CPU time of both roles for a token, µs | 6,380; 7,030; 6,480 | 6,620; 6,930; 6,860 | |
| Gaps over 500 ms in the whole run | **74, 44, 218** | 0, 2, 0 | |

### Without the budget for moves

Question 13: on VMs, does removing that budget bring the gaps over 500 ms back to those of 0.8.0? One machine has no real round trips or steal time, and the simulation only suggests it.
Twenty workers answer that. Two different ones lose half of their cores for 10 s in every 20.

The cluster had twenty Zen 4 workers, idle round trips of 1.2 to 3.3 ms, and 5 to 8% of steal time under load, and cost 58 core-hours. It ran 150 requests/s for 100 s. Rows are in the order of the runs,
and 600 streams of each matched the reference. The new build was c7cc27e8 with fixes outside the data plane.

| Build | Good | Gaps over 500 ms, by the gateways | Moves | Prefill for each request | Queues in a gap, ms |
|---|---|---|---|---|---|
| New | 97.9% | 0 | 881 | 650 | 20.2 |
| 0.8.0 | 83.2% | 1 | 361 | 626 | 28.9 |
| New | 78.2% | 110 | 335 | 658 | 23.9 |
| 0.8.0 | 70.9% | 0 | 269 | 626 | 29.2 |
| New | 89.0% | 53 | 285 | 635 | 24.1 |
| 0.8.0 | 85.7% | 1 | 735 | 686 | 27.7 |

The new build was better in each pair, but the runs drift by more than that. **The answer is no:** two of its runs still had long gaps. The 53 came in the first second of two episodes, before any move can help,
and the 110 in one second without an episode of mine. So the budget explained the recurring gaps, and something else makes the first pass after a starvation slower. Load hosts were starved for up to 76 s in all runs but the second.

Question 14: do those gaps end once event loops no longer borrow a core from prefill (0cadbffc)? The same runs answer it.

That cluster had twenty Zen 4 workers, idle round trips of 1.1 to 5.6 ms, and cost 52 core-hours. The new build was b6437225.

| Build | Steal time | Good | Gaps over 500 ms that a worker caused | Queues in a gap, ms | Also |
|---|---|---|---|---|---|
| New | 5.9% | 90.0% | 271 | 23.4 | |
| 0.8.0 | 4.6% | 87.4% | 0 | 27.4 | A gateway's VM lost 55% of its time |
| New | 6.9% | 75.1% | 0 | 24.7 | It lost 70 to 80% for 25 s, with 9,139 long gaps |
| 0.8.0 | 6.8% | 83.0% | 58 | 28.7 | |
| New | 4.8% | 99.05% | 13 | 19.2 | |
| 0.8.0 | 3.5% | 99.19% | 0 | 21.6 | |

**Probably not.** 0.8.0 had such a burst too this time, and the VMs' own episodes are larger than mine. But over both clusters, four of six new runs had over ten of these gaps, against one of six.
No gain of that change was measured. The next candidate is to run no decode task inside a prefill task at all.
