# Preempting prefill

## Problem

On eight-core VM workers that were 70% busy, a mean gap of 105 ms had 27 ms in the queues of attention and experts, and 6 of computing. The target was 12.
The 70 ms of network time also include four wake-ups of the VMs' tunnel and two of our event loops, on busy cores.

## Method

One eight-core worker on Zen 4, whose roles were in two network namespaces. A user-space tunnel on the same cores joined them, with 0.9 ms of delay each way, and 30 µs plus 1.5 ns a byte of CPU time at each end.
The load was `peak` with prompts of 500 and outputs of 100 tokens, at 11 requests/s in four decode cohorts. Its queues were 0.8 to 1.25 ms a layer, as the machine's load varied, and the VMs' 1.05. A temporary build stamped every task and message,
and changed the variant every 60 ms, in random order. Other work shared the machine, so compare only within a row or a table. *Queue* is a side's time less its task time over eight threads.

## Where a layer's time went

Means in µs, before any change, for 28 rows:

| Stage | Orchestrator | Expert host |
|---|---|---|
| In the socket, until the event loop reads it; counted as network time | 154; median 72 | 155; median 74 |
| Decrypt, parse and plan | 77 | 78 |
| **The job** | **264** | **533** |
| Of that, computing for each thread | 77 | 197 |
| Until the mean thread joins; only six of eight do | 102 | 137 |
| The last task | 102 | 288 |
| From the last task to the event loop | 97 | 95 |
| Route, encrypt and send | 58 | 68 |

The tunnel's threads waited about 0.55 ms more for cores in each round trip. The host's eight equal tasks made two rounds on six threads, and have since become shorter.

## Changes

1. **Preemption points.** The kernels call `TaskPool::YieldToUrgentTasks()`. It runs the pool's own decode tasks nested in the prefill task, and passes the core to the other role's. A mask in the core table returns the core to the interrupted task first.
2. **`SCHED_IDLE` during prefill, [since removed](#why-sched_idle-was-removed).** The kernel treats such a core as idle when it places a thread that wakes, so the tunnel and the loops take cores in prefill, and not cores in decode.
3. **The event loop borrows a core from prefill** too ([since removed](../bugs/serving/move-budget-causes-long-gaps.md#the-first-second-of-an-episode)), and not only [a free one](wake-ups.md). It then runs 53% of the attention jobs and 75% of the expert jobs, instead of 27% and 43%, and needs no wake-up at their end.

On a cluster of eight-core Zen 4 VMs, the variants changed every 200 ms on all machines at once. One run, with 80,000 to 110,000 decode layers of 38 rows for each, and the equal expert tasks. Means in µs:

| | Decode layer | Attention queue | Network | Expert queue | Prefill layer |
|---|---|---|---|---|---|
| Before | 4,585 | 413 | 3,248 | 641 | 14,450 |
| Preemption points | 4,455 | 371 | 3,190 | 597 | 15,520 |
| And `SCHED_IDLE` | 4,312 | 357 | 3,067 | 594 | 15,220 |
| And the borrowed core | 4,300 | 329 | 3,127 | 565 | 14,800 |
| The third row, and idle cores poll for 0.3 ms under `SCHED_IDLE` | 4,422 | 360 | 3,227 | 556 | 15,230 |
| For 2 ms | 4,617 | 346 | 3,414 | 574 | 15,780 |
| That, and the borrowed core | 4,388 | 308 | 3,289 | 518 | 14,780 |
| That, with decode tasks under `SCHED_IDLE` too | 4,473 | 288 | 3,371 | 536 | 15,970 |

So all three made a gap 6.8 ms shorter, and preemption points alone 3.1. Beside `SCHED_IDLE`, the borrowed core shortens the queues by 57 µs; its gain for the whole layer is within the noise of the network time.
In the emulation, each change's own gain for a layer was:

| | µs, in separate runs |
|---|---|
| Preemption points | 135, 155; 364 with a quarter of the time stolen |
| `SCHED_IDLE` | 425, 232; 347 with all processes in one scheduling group; a loss of 106 with a quarter of the time stolen |
| The borrowed core | 7, 47, 79 |

## Costs

- **One machine loses throughput to preemption,** so a pool that polls does not preempt. Saturated on eight cores, a decode layer was 10 and 13% shorter, but 6.6 and 3.1% fewer rows were computed, weighted by their cost.
  Decode rows took 3 to 9% longer, probably because their reads no longer overlap prefill's arithmetic on other cores.
- **`SCHED_IDLE` took 2.6 to 3.7% of the roles' CPU time:** 1.0 in interrupts between cores, 0.9 in changes of the policy, and 0.3 in reading `/proc`. Preemption points took none that a profile could show.
  On a saturated worker without a tunnel, three runs computed 6, 11 and 3% fewer weighted rows with all three changes or with this one, while the layer was 11, 4 and 21% shorter. Compilers and the load generator shared those cores, and gain from the policy too.
  Saturated VMs were not compared.
- **`SCHED_IDLE` can starve.** Beside a busy loop of its own scheduling group, a probe got 0.3% of its core and waited for up to 1.4 s, possibly with a lock. So a watchdog thread restored the policy after 5 to 10 ms without progress,
  and a contention monitor kept it restored. Both needed `CAP_SYS_NICE` to leave `SCHED_IDLE`, which is why the policy was not simply set once, for separate prefill threads.

## Why `SCHED_IDLE` was removed

Commit cda85e66 has the code, and e37a32fa the units' capability. The policy ranks prefill below every other thread of its scheduling group, so [a job at nice 19 made a worker refuse requests](../bugs/serving/low-priority-job-starves-prefill.md).
A stricter contention monitor ended the refusals, but the slowest first token beside such a job still took 1.3 to 2.3 times as long as alone. A thread's run-queue time does not say who ran instead, so no threshold separates that job from the
tunnel and the loops, which should take those cores. The gain was not measured with the stricter monitor.

The removal gives up 143 µs of a decode layer on VMs (3.4 ms of a gap), and returns about 3% of the CPU time; both are the measurements above. The borrowed core was measured only beside the policy. Without it, a loop probably wakes on a core in prefill less often.

## What failed

| Attempt | Layer, µs |
|---|---|
| Polling under `SCHED_IDLE` | −90 to −270 in the emulation, and a loss on VMs, as in [wake-ups.md](wake-ups.md). The emulation has no host that must also run the VM's network |
| A time slice of 100 µs for the event loops | +4 |
| `SCHED_FIFO` for the event loops | +6. Their waits halved, and the tunnel then waited for them |
| That, and `SCHED_FIFO` for the tunnel, which is not ours | −690: the bound for any change of scheduling |
| No yield between prefill tasks, which I expected `SCHED_IDLE` to replace | +200, +250 |
| More yields: every 30 µs in prefill; also between decode tasks | +50; +125 |
| A tree of wake-ups with a fan-out of 2; 3 | −18; +77 |
| No borrowed core at all | +116 |
| Keeping `SCHED_IDLE` during short sleeps | 0.2% less CPU time; not worth the watchdog's extra state |

## What stands in the way

With all three changes and the shorter expert tasks, by the state of the machine when a decode job is submitted. Medians of the joins, and means of the job, in µs:

| The cores are | Jobs | First and sixth thread join | Attention job, for 75 of computing | Expert job, for 162 |
|---|---|---|---|---|
| In the same role's prefill | 12% | 6; 30 | 188 | 322 |
| Idle | 33% | 76; 135 | 285 | 414 |
| In another decode job | 35% | 77; 130 | 281 | 404 |

- The wait for prefill is gone, but it was the case of only a third of the jobs. On idle cores, each wake-up costs the event loop 10 µs and the woken thread 50, and polling costs more on the network than it saves.
- Decode jobs take 26% of the cores, so they also queue behind each other.
- About 1.5 cores run the tunnel and the loops, so six or seven threads do the work of eight, and the last task of a job ends 80 µs after it starts.
- The loops' serial work and the return to them add 120 to 160 µs on each side.

Even the first row leaves about 0.55 ms of queues in a layer, or 13 ms in a gap. So 12 ms is out of reach on these VMs while eight threads share each job.

## The CPU time of messages

On a VM worker that was 65% busy, as shares of all cores: the tunnel 5.1%, the event loops in the kernel 2.4%, AES-GCM 1.1%, the loops' C library calls 0.7%, and compute threads in the kernel 5.5%, of which interrupts were 1.7% and clearing pages 0.7%.
Nothing was changed there. Futex calls are 4.4% of the roles' samples in the emulation, nearly all as context switches, and no other system call has over 1.8%. A message is already one write and two reads,
93% of the calls are datagrams without an acknowledgement, and [delta coding](call-cost.md) would gain little. OpenSSL 3.0 has no VAES code, which might save 0.7% of the cores.
