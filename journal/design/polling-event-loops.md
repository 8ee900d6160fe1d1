# Event loops that poll and compute

## Problem

On 28 cores the cluster refused requests while half of its CPU time was idle, because a decode pass
took 40 to 60 ms whatever its size. A profile showed only polling. I had blamed the event loops' serial
work per row.

## Method

A temporary build stamped 13 points of every layer into a page that both processes mapped, and summed
the time in tasks by role and priority. Its constants could be changed through that page, so variants
alternated every 0.5 s within one overloaded run. That resolves about 2%, where separate runs on this
VM differ by 10%. Other work ran on the VM's remaining cores unless a row says otherwise.

A probe measured 370 ns for a cache line to move between two vCPUs.

## Where a layer's time went

Microseconds per decode layer on 28 cores, the rest of the VM idle, one run each:

| Stage | Sleeping loops, 298 rows | Polling loops, 231 rows |
|---|---|---|
| Plan the step | 73 | 27 |
| Attention | 455 | 414 |
| Last task to event loop | 294 | 38 |
| Route and send, until the host has the frame | 482 | 98 |
| Form the batch | 40 | 29 |
| Experts and sums | 394 | 311 |
| Last task to event loop | 215 | 24 |
| Reply, until the orchestrator has stored it | 787 | 154 |
| Total | 2,740 | 1,095 |

So the guess was wrong. Two thirds of a layer were four wake-ups of a halted vCPU, and the loops'
wait for each other on the three reserved cores.

## Options

| Design | Result |
|---|---|
| Sleeping loops that preempt compute threads, 14 cores | 2,040 µs per layer; 6,918 equivalent tokens/s |
| Sleeping loops on 2 reserved cores of 14 | 1,550 µs; 7,675 |
| Polling loops on 2 of 15 cores | 1,282 and 1,349 µs; 7,586 and 7,456 |
| The same, and the loops run tasks between polls | 1,516 and 1,653 µs; 8,225 and 7,890. **Kept** |
| And a loop starts no background task while its urgent job is unfinished | The two waits after a job fall from about 150 to 50 µs. **Kept** |
| `SCHED_BATCH` for the gateway and PostgreSQL, so that they run only between tasks | No change |

I did not build a design in which any idle compute thread runs the event loop. It needs no reserved
core, but the loop's state would move between cores at 370 ns per line.

On 28 idle cores, alternated within a run, the loops' tasks gave 14,118 equivalent tokens/s against 13,871, and a
layer of 1,619 µs against 1,401. I first kept them. An open-loop run at 66 requests/s was then only 82% good:
admission refused at 517 streams, with passes of 41.5 ms and no prefill queue (0.9% steal time). So the loop of a
pool with over 16 threads takes only decode tasks. The next run, at 64 requests/s, was 99.6% good and held up to
689 streams (0.1% steal time). Rate and steal time differ too, so the pair does not isolate the change.

On two 8-vCPU VMs, overloaded, three alternations each, in equivalent tokens/s:

| | VM 1 | VM 2 |
|---|---|---|
| The previous release | 3,803 / 4,238 / 3,685 | 3,911 / 3,915 / 3,310 |
| All changes, with sleeping loops on shared cores | 3,949 / 4,227 / 4,009 | 4,210 / 4,459 / 4,933 |
| All changes, with polling loops | 4,302 / 4,294 / 4,175 | 4,469 / 4,380 / 4,815 |

Most of my 28-core runs were void, because compilers or another benchmark ran on the same cores. With 3 to 7 cores
taken, the cluster lost far more than their share, since a step waits for its preempted thread.

## Other changes, each alternated within a run on 15 cores

| Change | CPU per row | Kept |
|---|---|---|
| Two decode cohorts of 143 rows instead of one of 280 | Experts 18.4 µs instead of 11.7; the layer is 18% shorter | Only when needed |
| Only 7 of 12, or 9 of 14, threads take decode tasks, so that memory-bound and compute-bound work overlap | Decode 6 to 8% less, in total 3%; the layer is 18 to 38% longer | No |
| Tasks of 300 to 400 µs instead of 120 to 150 | No change | No |
| Prefill cohorts of up to 3,000 rows | No change | No |
| Prefill cohorts of up to 1,024 rows (28 cores, with other load) | Experts 5 to 8% more | No |
| Decode tasks that shrink towards the end of a step | No change; the step is 5% shorter | Yes |
| Prefetching a decode row's query, page table and output | No change | No |

A decode cohort costs 1.95 ms of CPU per layer for reading the experts, which is one core at 20
passes/s. The cohort count now follows the sum of a pass's parallel and serial time. A fixed formula
had a trap: on a busy host, one cohort reached the gap limit below the size at which it would split,
and admission then kept it there. So a single cohort is also split while decoding is near the limit and
prefill is not waiting. A third cohort shortened a layer by 7% on 28 cores, for 9% more CPU time, so that
rule adds none. These two figures are from a run with other load on some cores.

## Sharing cores with other programs

Prefill once nearly stopped while compilers ran on the same cores. A yield to a thread that never
yields costs a whole time slice, so a thread that yields after each 100 µs task gets 3% of its core. A
polling event loop is worse off still: with a busy loop on each of 8 cores, a message waited 1.8 ms.

| 8 cores, equivalent tokens/s | A busy loop on all 8 | On 3 |
|---|---|---|
| The previous release | 324 | 2,286 |
| Polling loops | 405 | |
| A loop that gets under 65% of its core sleeps instead | 280; its messages wait 0.2 ms | 2,686 |
| And compute threads skip yields for 1.5 ms after losing a time slice | 773 | 2,865 |
| And they sleep instead of polling for 20 ms | 757; a layer takes 2.1 ms instead of 2.8 | 2,913 |

Without other programs, the three made no measurable difference.

## Single-threaded processes

On `tiny`, a row's arithmetic is shorter than moving its residual to another core. An orchestrator that
is only an event loop (`--threads 0`) took 41 µs per token and its host 14, against 53 to 70 and 17 to 23
with three threads. `up --single-threaded` uses that for many streams.

## Short outputs

Near capacity, about 1% of the requests missed the mean gap by under 1 ms. A new stream waits for the
next cohort, and at a period of 47.5 ms each token recovers only 2.5 ms of that. A shorter period would
cost every stream more passes. Instead, a stream that would miss the limit at `max_tokens` makes its
cohort due earlier. I did not measure this change by itself.
