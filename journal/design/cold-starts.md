# Cold starts, stampedes and releasing memory on expert hosts

All timings come from a shared machine and disk at load averages of 30 to 95.
They are for tuning only.

## A stampede on one block

A call that waits 2 s for a load looks like a slow call, so hedges and failover
start more loads. The host therefore answers at once with the rows that wait, and
the client exempts that call from hedging, ejection and its latency model.

`expert_call_benchmark`: five clients put 5,000 tokens on one cold block of
`large` that loads in 2.02 s, while single rows call a warm block of that host.

| Version | Loads | All tokens done, s | Warm call p99, ms (idle p50: 0.3 to 0.8) |
|---|---|---|---|
| Waiting counts as slow | 4, 3, 3 | 5.44, 4.10, 2.22 | 90, 641, 9.3 |
| Waiting is reported | 1 | 2.05, 2.04, 2.06, 2.06 | 23.5, 6.7, 14.2, 16.2 |
| Rows that waited also yield to warm calls | 1 | 2.04, 2.04, 2.09 | 7.9, 7.4, 9.1 |
| The same, through the pool's background priority | 1 | 2.40, 2.04 | 8.1, 5.5 |

Almost nothing is left to drain after the load, because each expert serves when
its checksum passes and the experts with most rows load first. Replies to a
waiting call are at least 20 ms apart, so that fast loads do not split a cohort
into dozens of batches.

## The first token of a cold cluster

The client cannot know beforehand whether loads are slow, and a new host does not
know either. So it observes: after one call has waited 100 ms, it asks every layer
to load. Below that threshold only called blocks load, which a quiet night needs.

| `large`, 302 MB blocks at 150 MB/s each, two hosts | First token, s |
|---|---|
| Layer by layer, direct reads | 38.3 |
| All layers at once, buffered reads | 12.9, 12.7 |
| All layers at once, direct reads | 4.4, 8.8, 7.9, 3.8 |

I expected 2 s plus compute. But 24 blocks at once are 7.3 GB, so the disk decides.
A probe with 8 threads read 0.7 to 1.5 GB/s through the page cache, and 1.7 to
3.7 GB/s with `O_DIRECT` into huge pages for a fraction of the CPU time.

On `standard` with one-expert blocks, a 1,000-token prompt over all topics loads
nearly the whole model. Its first token took 1.6 s with buffered reads. With direct
reads it took 0.4 to 1.8 s in 20 runs, 11 of them under 1 s.

Tried and dropped: queueing 32 MiB of reads for the load threads instead of one
read each, so that they never wait for the event loop. In alternating runs the
mean of eight first tokens was 0.69 s with it and 0.71 s without.

Not measured: neighbouring experts share a huge page, and threads that fault it at
the same time may each clear one.

## Memory

- Every expert has a fixed address. Asking for huge pages everywhere would make one
  `standard` expert of 0.4 MB cost 2 MiB, so a range is marked for huge pages only
  while all of its experts are resident or loading, and is collapsed after a load
  that completes it. With the whole model warm, all 602,112 kB were huge pages.
- After all blocks were released, a host of `standard` with 32 threads still held
  30.5 MB against 21 MB at its start: the kernels' per-thread scratch memory, which is
  three times larger on `large`. The threads now exit after 1 s without a call, and
  the host uses one malloc arena so that the heap can be trimmed. It then held
  19.8 MB on `standard` and 20.1 MB on `large`.
- Under a memory budget, a waiting call pins nothing until all of its blocks fit,
  so waiting calls cannot deadlock. The price is a minimum budget of one layer.
  Eviction takes the most recently used block, because least-recently-used
  eviction misses every time on a cycle of layers.

## Hedges behind the backlog

The stampede on a wholly cold cluster had 14 and 32 hedges in two runs. No waiting call was hedged,
but the rows that a load holds up then queue at the next hosts, and those calls looked late. They also
counted as stalls, which add spares. After a wait of T over 100 ms, a dispatcher now hedges nothing
and counts no stall for 3 T. That left 16 hedges, and a third copy of one block: hosts that were
loading looked slow (speeds of 0.79 to 1.20), and the controller moved a layer. With speed measurement
paused during loads and for 5 s after them, no run had a hedge during the loads, but three of five
still had a third copy, since the backlog outlasted the pause. The pause is now 15 s.

Every request passes through every layer, so requests cannot show whether calls to warm blocks
suffer. The scenario now also joins the cluster with dispatchers of its own, which replaced the
stampede of `expert_call_benchmark`.

## A host that stalled while it loaded

Under `skew` on `large`, the controller dropped one of seven hosts for 7 s while spares were loading,
and one run ended with 3.1 copies. Committing a layer of 302 MB made 150 `madvise` calls on the event
loop. Each takes the address space's write lock, so I infer that each waited for the page faults of
the reads in progress, which take about 5 s per GB in these VMs. It is now one call. Prewarms also
had all load threads beside one compute thread; they now get two. I changed both at once. The next
six runs ended with 2.00 to 2.08 copies.

## The first token on `standard`

A `peak` prompt loads about 0.5 GB, which at that rate is 2.5 s of CPU time, so the
first token is bound by how well the loads keep seven cores busy. Alternating runs on one VM, in s:

| Version | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Layer by layer, 8 load threads | 0.63 | 0.81 | 0.80 | 0.90 |
| A call that lacks over half of a layer starts all layers | 0.75 | 0.64 | 0.70 | 0.70 |
| The same with 24 load threads | 0.62 | 0.55 | 0.64 | 0.63 |

The breadth of the waiting call now also decides what is prefetched. Before, one slow load with no
history loaded the whole model, even for a prompt that needed a quarter of it.

## The heap of a host with a memory budget

The peak of a host with a budget of 100 MiB twice exceeded the allowed 32 MiB of overhead, by 8 kB, beside the other tests. Alone it was
28.7 to 30.5 MiB, against 27.9 to 29.8 in 0.5.0. I guessed that the new monitoring server was the cause, but idle memory was equal; the cause is not known.
Mapping buffers from 256 KiB separately gave 26.2 to 27.3 MiB, against 28.7 to 29.7 beside it, in four runs each. Its cost in speed is not measured.

## A disk that is slow but does not hang

The call timeout restarts with every reply, so a host that read 2 to 4 MB/s kept its calls, and a cold start of `standard` took 30 to 115 s.
A limit on a call's whole time would repeat loads that are slow everywhere, as on shared storage, and misses many short calls in a row.

| Evidence that another disk is faster | Verdict |
|---|---|
| Each host reads an expert at its start, and reports the time | Not built: it says nothing of a disk that degrades later, and a lone read is not comparable with a busy host's |
| The waits that the orchestrator has seen on other hosts | Not built: a prefetch ends most loads before any call waits, and a spare has had none |
| **After 5 s of waiting in all, another host loads one expert** | Costs one expert per 5 s if all disks are slow |

With a block that takes 13 s and a call timeout of 3 s, a test with the cluster's start took 7.5 and 7.9 s instead of 17.2.
