# Tasks on descheduled cores

## Problem

With 3% of steal time in bursts of 10 ms, some core of 28 is descheduled 57% of the time. A layer waits for
every task, so each burst that hits a decode task stalls all streams.

## Options

| Design | Verdict |
|---|---|
| Move the thread with `sched_setaffinity` | Works for an emulation only: the guest cannot migrate a thread off a vCPU that is not running |
| Leave the task's rows behind | They still lose 10 ms, and then form a small cohort; an expert task touches most rows |
| Run the task again | **Kept** |

A task has an exclusive start, a repeatable middle and an exclusive commit. Attention works on copies of its
queries; [it once copied the residuals too](orchestrator-cpu-time.md). An expert task copies nothing: its
second run has a second output buffer, and the gated sums read the winner's.

The slower run goes on reading after its job is complete. The host therefore keeps the call and pins the
experts until it ends. The orchestrator keeps the sequences. The attention kernel also reads the unwritten
positions of a page, so the next write to that page waits for the straggler. That write is a pass later,
and so rarely waits.

## Results

The VM and the units of [core-arbitration.md](core-arbitration.md), in a closed loop on 28 cores. A real-time
process on each core emulated 3% of steal time in bursts of 10 ms, for windows of 8 s. Loss of equivalent tokens
against the neighboring windows:

| | Runs | Cores in tasks, from 24.8 |
|---|---|---|
| Release 0.4.0 | 23%, 19%; 42% with 1.3% of real steal time too | |
| The deadline scheduler, without repeats | 19%, 12%, 18% | 21.7 to 22.6, stalled tasks included |
| With repeats, in the same runs | 15%, 6%, 11% | 22.5 to 22.7 |
| And an event loop keeps polling after one burst | 9%, 11%, 10% | 22.4 to 22.9 |

The target of 10% is thus reached only within the noise. Goodput at a searched rate was not measured. Of the
loss, 3% is the steal time itself, and by estimate 4 to 6% the two event loops, whose bursts stall everything. Only a
loop that another thread can take over would remove that. Projections are not repeatable either, because they
write the KV cache.

Without steal time a host repeats 1 to 6 tasks per second, and with it about 42.

## A standby for the event loops

On one machine, each of the two event loops stalls every stream for as long as its core is descheduled. But a loop's thread spends most of its time
in tasks and yields. During those it now leaves the loop to the workers, and publishes a deadline as the ready time of an urgent task. That deadline
gets a worker a core even while the other process has them all.

Variants alternated every 500 ms in one closed-loop run on 8 cores of Zen 5, with 5% of steal time in bursts of 10 ms in half of the intervals.
Time of a decode layer outside its computation, in µs, from about 3,500 layers each:

| | No steal time | 5% | Difference |
|---|---|---|---|
| No standby | 831 | 1,074 | 243 |
| **A standby after 0.3 to 0.6 ms (kept)** | 776 | 882 | 106 |
| And any awake worker polls after 30 µs, to hide the loop's own tasks | 786 | 974 | 188 |

The first column's differences are noise. A sleeping loop has no standby: Asio runs a handler directly after `epoll_wait()`, so no lock can go between them.

## Goodput with steal time

Zen 3, in an open loop near capacity, with prompts of 500 and outputs of 100 tokens and windows of 28 s. Both layouts ran at once, on separate cores.
The builds alternated, with seeds 1, 2 and 3. "After" adds the standby and [borrowed cores](wake-ups.md). Good tokens/s:

| | No steal time | 5%, in bursts of 10 ms | Kept, % |
|---|---|---|---|
| 12 cores as one machine, 23 requests/s; before | 1,830, 2,110, 2,243 | 1,572, 1,850, 1,988 | 86, 88, 89 |
| After | 1,902, 2,248, 2,298 | 1,752, 2,222, 2,230 | 92, 99, 97 |
| Three 4-core workers, 13 requests/s; before | 1,143, 1,252, 1,187 | 882, 1,194, 1,163 | 77, 95, 98 |
| After | 1,158, 1,284, 1,242 | 1,091, 1,207, 1,215 | 94, 94, 98 |

The rates were fixed, not searched. Without steal time 87 to 100% of the requests were good, so the runs with spare capacity overstate the part that is kept.
The emulation is also milder than a hypervisor, because the guest can move an unpinned event loop off the core.

In a saturating closed loop on Zen 5 before these changes, one run each, 8 cores kept 80% as one machine, but 52% as two workers. There a decode layer
grew by only about 11% at equal rows; the planner then halved the cohorts, which read the weights twice, and admission refused more. That case was not repeated.

Non-repeatable tasks cost little: decode jobs that waited for one added 7 to 28 µs to the mean attention step, and jobs that started late under 15 µs. So prefill
tasks that spin for a preempted projection hardly delay the other process, against my guess, and remain as they are.

## What failed

- **One deadline per job**, 2.5 mean task times after its last task started. On `large` it repeated up to 5,300
  tasks per second, probably because down projections start their work late and the estimate ignored the
  memory bus. Each task now has its own start time, and half of the job must be finished: 0 to 3 per second, at a larger batch.
- **Repeating only decode attention and experts** lost about 12 and 15%. A stalled prefill step blocks the cohorts behind it.
- **Measuring with the previous scheduler.** Its throughput halved during the run, with or without repeats, and
  stayed low after the steal time had ended.
- **A contention window of 20 ms.** One emulated burst made an event loop sleep. It is now 32 ms; the gain is within the noise.
- **Leaving repeats to idle threads.** When the last thread that was awake ran a down projection and waited for the
  straggler's activations, no thread repeated them, and a test with a blocked straggler hung. A waiting task now repeats it.
