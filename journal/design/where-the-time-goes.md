# Where the time goes at full size

The main job is 30,000 streams of `peak` on `standard`, at 1,400 requests/s. It is a service, so its cost is cores at a given latency, and not a duration.
There are two limits: the least cores, and the least gap between tokens.

## The least cores

This is the count of `ComputeRoofline()`, for one output token. A MAC is one int8 multiplication and addition.

| Work | Count | Result |
|---|---|---|
| One row in one layer | 256 × (4 experts × 3 × 512 + 512 for query and output + 128 for key and value + 64 for the router) | 1.753 M MAC |
| Decode | 24 layers, and 256 × 8,192 for the output head | 44.2 M MAC |
| Prefill | 1,000 × 60% uncached / 200 = 3 rows. Each has 24 × (1.753 M + 512 × 700), as its mean position is 700 | 152.0 M MAC |
| KV reads of decode | 24 layers × 128 bytes × 1,190, the mean position of an output token | 3.65 MB |

The rates are those of one core while all are busy, from `moeserve bench --roofline` in [release-figures.md](release-figures.md#goodput).

| | Zen 5: 225 GMAC/s, 15.6 GB/s | Zen 3: 51 GMAC/s, 11 GB/s |
|---|---|---|
| 196.2 M MAC | 872 µs | 3,847 µs |
| 3.65 MB | 234 µs | 332 µs |
| **One token** | **1,106 µs, or 904 a second** | **4,179 µs, or 239 a second** |
| Cores for 30,000 streams at the gap limit of 120 ms: 250,000 tokens/s | 277 | 1,045 |
| **Cores for 1,400 requests/s: 280,000 tokens/s** | **310** | **1,170** |
| The same, with the VM network's cost of bytes | 484 | 1,345 |

The last row adds 52 kB of calls and replies for each token, at a measured 6 ns a byte on both machines: 624 µs. That cost belongs to the VMs' user-space tunnel, so it is a limit only there.

The limit assumes that weights stay in cache, and counts nothing for norms, softmax, sampling, gateways, the ledger or headroom for bursts. Weights do not stay in cache:
a token makes 372 calls to experts of 393 kB, so batches of 11 rows read 13 MB for each token. That is another 850 µs on Zen 5, unless it overlaps with the arithmetic.
A prefill row's mean position is really [about 1,140](orchestrator-cpu-time.md), since long prompts have more rows; that adds 72 µs on Zen 5, which the tables omit.
The count is 2% too high in that it includes the last layer's experts in prefill. VMs of one processor model differ by up to a factor of two.

## The least gap

A token passes 24 layers in order, and each calls another machine. So the gap is at least 24 round trips and the token's own 0.4 to 1.2 ms of work.

| Round trip | 0.1 ms, as in a data center | 1.5 ms, the best median between idle VMs | 2.5 ms, usual under load | 3.5 ms, a bad day |
|---|---|---|---|---|
| 24 of them | 2.4 ms | 36 ms | 60 ms | 84 ms |
| Left of 120 ms for the work and queues of each layer | 4.9 ms | 3.5 ms | 2.5 ms | 1.5 ms |

## The run on 244 machines

Commit eaa8fdac, on 219 eight-core workers, 22 gateway hosts with two processes each, and three ledger hosts: 1,872 cores, all Zen 5. The load rose to 1,550 requests/s in 55 s, and was measured from 75 to 175 s.
**99.5% of 155,353 requests were good.** It had 27,200 streams, which is 9% under the full size. It is one run at a fixed rate, not a search.
Order and bills were checked for all streams, and 360 were compared with the reference. The figures are from the [runner's](../../docs/runner.md#the-report) report and samples.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Cores for its 305,500 tokens/s | 1,872, or 162 good tokens/s each | 338; 529 with the tunnel's cost of bytes | **5.5**; 3.5 |
| Of those, in attention and experts | 519 | 338 | 1.5 |
| Mean gap | 87.6 ms | 53 ms, at the 2.2 ms round trip of the best worker | 1.7 |

### Half of the machines, 90%, and the last

A service's machines never finish, so this compares their means over the window.

| | Median | 90% | Last |
|---|---|---|---|
| Workers: a decode call, ms | 3.1 | 3.8 | 6.1 |
| Workers: mean gap, ms | 88 | 99 | 150 |
| Workers: steal time | 6% | 20% | 34% |
| Workers: busy time | 48% | 57% | 70% |
| Workers: streams | 132 | 182 | 225 |
| The 20 four-core gateway hosts: mean gap, ms | 87 | 89 | 90 |
| Those hosts: steal time | 7% | 13% | 15% |

| A request's phase, ms | p50 | p99 |
|---|---|---|
| Connection and TLS | 13 | 89 |
| Until the response's header. The claim in the ledger takes 50 on average | 98 | 322 |
| From there to the first token | 168 | 430 |
| The first gap | 110 | 212 |
| Any gap | 82 | 171 |
| All tokens after the second | 11,100 | 57,700 |
| From the last token to the terminal event | 93 | 252 |

### Computing, sending, on disk and waiting

| Percent of core time | The 197 workers with the shortest calls | The last 22 | Four-core gateway hosts | Ledger hosts |
|---|---|---|---|---|
| Computing: attention | 17.0 | 3.4 | | |
| Computing: experts | 14.7 | 7.0 | | |
| Computing: PostgreSQL | | | | 22.4; 4.2 cores on the primary |
| Sending: the rest of our processes, with their system calls | 5.1 | 4.0 | 21.2 | 3.5, with etcd and Patroni |
| Sending: the tunnel, the platform's agent and kernel threads | 11.6 | 8.9 | 30.1 | 7.7 |
| On disk: iowait | 0.0 | 0.0 | 0.0 | 0.9; the disks were 18% busy |
| Stolen by the hypervisor | 6.6 | 24.1 | 7.5 | 10.1 |
| Waiting: idle | 45.0 | 52.7 | 41.2 | 55.4 |

Attention and experts are elapsed time in tasks, so they include preemption, at the expense of the fourth row. The workers wait for round trips:

| Part of the mean gap | Network | Experts' queue | Attention's queue | Attention | Experts | Output step and waiting for a cohort |
|---|---|---|---|---|---|---|
| ms, of 87.6 | **66.9** | 8.4 | 6.6 | 3.4 | 1.7 | 0.7 |

These are 24 times the mean decode call, whatever its rows, and the last is the remainder. The network's part includes waking both event loops.
In the window, TCP retransmitted 117,000 segments and had 18,000 timeouts, and no host dropped a UDP datagram in a socket's buffer.

### Why the last ones were last

**Their VMs were slower; they did not have more work.** Over the workers, a decode call's time has a correlation of 0.91 with steal time, and of −0.69 with the number of streams.

| Workers, in the order of their decode calls | Call, ms | Steal time | Busy | Streams | Cores in experts |
|---|---|---|---|---|---|
| The first 10% | 2.9 | 2% | 52% | 140 | 1.3 |
| To 50% | 3.0 | 3% | 53% | 146 | 1.3 |
| To 90% | 3.3 | 11% | 43% | 121 | 1.0 |
| The last 10% | 4.4 | 24% | 23% | 28 | 0.6 |

Routing had already moved most work away: the last three had one or two streams each. An idle VM also [shows more steal time](wake-ups.md), so part of that correlation runs the other way.

The 736 misses were 515 gaps over 500 ms, 199 mean gaps and 22 first tokens. The long gaps come from episodes of 2 to 8 s in which one VM's steal time rises to 40 to 80%.
Nine workers had 93% of them. The 65 workers with over 10% of steal time held 19% of the streams and had 98% of the long gaps; the half below the median had 0.3%.
A worker's steal time in one half of the window predicts that in the other with a correlation of 0.6.

A second load of 1,690 requests/s reached 33,000 streams, and was stopped after 125 s without a report. By the gateways' counters, 2.4% of the requests of its last 65 s missed.
Half of those were on one gateway host, which lost 2.2 of its 4 cores for 12 s. Its streams cannot move, as a worker's can.

### What limits goodput per core

| µs of provisioned core time per token | | Limit |
|---|---|---|
| Workers idle | 2,631 | 0 |
| Attention and experts | 1,698 | 1,106 |
| Messages on workers: 287 in our processes, and 653 outside them | 940 | 624 on this network |
| Workers' steal time | 479 | 0 |
| Gateway, controller and ledger hosts | 379 | 0 |
| Total | 6,127 | 1,106, or 1,730 |

Idle cores cost four times what the kernels lose against their limit. Workers can take more: in the second load, the tenth of the workers with the most streams had 239 each,
twice the mean of the first load, and were 62% busy, with calls of 3.25 ms and a mean gap of 94 ms. But a run passes only while under 1% of its requests miss, and long gaps used a third to all of that in each step of the ramp, from 700 requests/s on.
Round trips take 67 of the 120 ms, so a VM whose calls slow from 3.1 to 4.5 ms fails its streams, and the spare workers are where those go.

So twice the limit is out of reach on these VMs. Even with no idle time, a token would cost 3,500 µs, or 3.2 times the limit. The next gains are, in order:

1. Keep streams off VMs with a history of steal time, and then run fewer workers. Whether the same load passes on fewer is not measured.
2. Fewer bytes for each token, now 50 kB, of which three quarters are prefill.
3. The kernels, which are at 1.5 times their limit.

## After urgent migration, on a slower cluster

Commit bf9b4842 on 244 Zen 4 machines, [one run](full-size.md#220-workers-on-a-slow-network). The hardware differs, so this shows a second limit, and not the change's gain. The core limit was not counted for Zen 4.

| | 600 requests/s, 60 s | 15 to 35 s after a step to 1,500 |
|---|---|---|
| Streams; good | 10,500; 98.5% | 26,000; 58% |
| Workers' decode call, ms: median; 90%; last | 3.6; 5.2; 11.9 | 4.0 for the first tenth; 7.8 for the last |
| Mean gap; its network part; the least, at the best round trips, ms | 92; 74; 55 | 120; about 100; 78 |
| First token, p50 and p99; any gap, p50 and p99, ms | 330, 844; 87, 175 | |
| Workers' core time: computing; sending; on disk; stolen; idle | 23%; 13%; 0%; 13%; 51% | The first 90%: 40%; 14%; 0%; 10%; 36% |
| The last tenth | | 35% stolen, and 14 streams each, against 251 in the first tenth |

The last workers were again slower VMs. The cluster stopped scaling with a third of its cores idle, because the load itself raised the mean round trip from 3.5 to 4.2 ms. The first tenth of the workers was 79% busy.

## 0.9.0 on 218 busy workers

Commit 0e2f4804 on 1,880 Zen 4 cores, [one run](full-size.md#218-workers) at 1,500 requests/s for 90 s: 29,500 streams, 71% good.
The limit for these cores takes the [measured](expert-task-sizes.md) 9.0 µs of an expert row's bare instructions, or 175 GMAC/s, and Zen 5's memory rate, for 212 M MAC and 3.65 MB: about 1,450 µs a token.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Cores for its 246,400 tokens/s | 1,880 | 357 | **5.3** |
| Of those, in attention and experts | 758 | 357 | 2.1 |
| Mean gap, ms | 116 | 71, at the best worker's round trip of 3.0 ms | 1.6 |

| | Median | 90% | Last |
|---|---|---|---|
| Workers: a decode call, ms | 4.3 | 5.7 | 10.1 |
| Workers: steal time | 8% | 26% | 43% |
| Workers: busy time | 62% | 80% | 87% |
| Workers: streams | 140 | 252 | 330 |

| A request's phase, ms | Connection | Header | From there to the first token | First gap | Any gap | Terminal event |
|---|---|---|---|---|---|---|
| p50; p99 | 14; 453 | 379; 1,229 | 242; 848 | 132; 259 | 111; 243 | 128; 1,270 |

| Workers' core time | Attention | Experts | Messages, in and outside our processes | On disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Percent | 18.4 | 24.9 | 13.9 | 0.0 | 11.1 | 31.7 |

| Part of the mean gap | Network | Experts' queue | Attention's queue | Attention | Experts | The rest |
|---|---|---|---|---|---|---|
| ms, of 115.7 | **86.9** | 12.6 | 8.5 | 3.0 | 3.5 | 1.3 |

The last workers were slower VMs, not busier ones. A decode call's time has a correlation of 0.91 with steal time.

| Workers, in the order of their decode calls | Call, ms | Steal time | Busy | Streams | Cores in experts |
|---|---|---|---|---|---|
| The first 10% | 3.9 | 1% | 82% | 260 | 2.1 |
| To 50% | 4.1 | 4% | 71% | 194 | 2.2 |
| To 90% | 4.7 | 15% | 47% | 74 | 2.0 |
| The last 10% | 7.1 | 33% | 19% | 5 | 0.9 |

### What each change gains

Each entry has its method and its worse runs.

| Change | Its own gain |
|---|---|
| [Adjacent KV pages; cohorts sorted by their pages; larger first tasks](orchestrator-cpu-time.md) | 11 to 12%, 5% and 2 to 4% of decode attention, inside one process. A noisier comparison with 400 tenants showed none for the first two |
| [Fewer copies in prefill](orchestrator-cpu-time.md) | 9% of an orchestrator's prefill row |
| [Decode preempts prefill](preemption.md) | 130 µs of a decode layer on VMs |
| [The event loop borrows a core from prefill](preemption.md) | 57 µs of queues, and nothing measurable in a layer; removed |
| [Prefill under `SCHED_IDLE`](preemption.md) | 143 µs of a layer; removed, since any job at nice 19 starved it |
| [Shrinking expert tasks](expert-task-sizes.md) | 41 to 58 µs of a call's queue |
| [A preferred core for each expert](expert-task-sizes.md) | 7 to 10% of decode time with one layer on a host, and none with 24 |
| [Evener weight prefetches](expert-task-sizes.md) | 1 to 3% of prefill |
| [The overload signal](overload-signal.md) | 12 late first tokens instead of 215, in one pair on VMs. It costs 3.7% of the goodput when a worker is cut off in a simulated overload |
| [Fewer streams on recently starved workers](move-policy.md) | 14 simulated misses instead of 43 when episodes recur, but 27 instead of 21 when they are 10 s apart. The budget for moves has no measured gain |
| [Merged writes and shedding of a starved gateway](starved-gateways.md) | 98.7% good instead of 62%, with 55% of one of two gateways' CPU time taken, on one machine |
| [Batched lookups and fewer commits](paid-prefixes.md) | The primary needs 1.09 times the CPU time of 0.8.0, instead of 1.32 |

### What stands in the way

- **The network.** 24 round trips took 87 of the 120 ms, and over 100 on the slower half of the workers. Those then hold few streams, and a third of all cores is idle. Our queues are 21 ms, and [even their best case](preemption.md) is 13.
- **Abrupt steal time.** At half the load, 2.4% of the requests had a gap over 500 ms. No move is in time once a single pass takes that long.
- **The kernels are near these processors' limits.** An expert row takes 14.3 µs, and 11.8 with all weights in cache. Attention is bound by KV reads and multipliers. So 1,600 µs a token, a third less, needs less work and not faster code:
  fewer distinct experts in a batch, or fewer rows. Longer prefill tasks, larger prefill calls and fewer cohorts were tried, and gained no good requests.
