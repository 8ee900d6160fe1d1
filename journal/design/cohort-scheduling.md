# Cohorts: per process, and decode apart from prefill

## The problem

An expert costs about 1.3 µs per row in cache, plus 20 to 35 µs to stream its 393 KB from DRAM. With
10% of prompt tokens off topic, any cohort of a few hundred rows touches nearly all 64 experts of a
layer. So every pass of every cohort pays for about 600 MB of weight reads, and goodput depends on
how few passes run per second.

## One event loop per core, or one per process

The starting design had one event loop per core, each with its own sessions. I did not build it. At
28 cores and a 40 ms gap, 14 loops with 3 cohorts each send 60 to 90 rows per message and visit each
layer about once per millisecond, which is 1.6 rows per cold expert unless the loops happen to form
a convoy. Cohorts that span the process get the convoy by construction, send 14 times fewer
messages, and share one prefix cache. The price is a fork and join at every layer, which turned out
to be the next problem.

## Fork and join in a virtual machine

First run of the real scheduler, in one process on 10 cores with 5 + 5 sleeping threads: 1,445
output tokens/s, with only 4.3 cores busy. A probe explained it:

| Futex wake of | Cost to the waker | Last thread running, p50 |
|---|---|---|
| 1 thread | 10 µs | 33 µs |
| 8 threads, unpinned | 84 µs | 339 µs (two land on one core) |
| 8 threads, pinned | 87 µs | 134 µs |

A layer has 1,830 µs for two such wakes, two joins and two messages. Threads now poll with
`sched_yield`. One short run each on the same 10 cores of a shared machine; the prefill ratio had not
settled, so the last column weights a decode token as 2.2 prefill tokens and rescales to 3 prefill
tokens per output token:

| Attention + expert threads | Cohorts | Output tokens/s | Prefill per token | Equivalent tokens/s |
|---|---|---|---|---|
| 5 + 5, sleeping | 3 | 1,445 | 3.53 | 1,590 |
| 10 + 10, sleeping | 1 | 1,673 | 2.73 | 1,590 |
| 5 + 4, polling | 3 | 2,560 | 5.08 | 3,580 |
| 5 + 4, polling, pinned | 3 | 2,436 | 6.04 | 3,860 |
| 9 + 9 on the same cores, polling, pinned | 1 | 2,905 | 3.38 | 3,120 |
| 9 + 9 on the same cores, polling | 2 | 3,052 | 4.83 | 4,130 |
| 9 + 9 on the same cores, polling, pinned | 2 | 3,455 | 4.50 | 4,450 |

The kernels were being tuned between the sleeping and the polling runs, so part of that step is
theirs. Sharing cores wins because no fixed split matches the workload.

## Mixed cohorts lose to two priorities

Mixed cohorts (decode plus prefill chunks, as in Sarathi-Serve) looked right because both share one
read of the weights. But every row then has to finish a pass in 44 ms. That caps the batch, and with
the two or three cohorts that fit, cores idle at each join: 16% of samples were polling on a quiet
machine, and over 35% on noisy ones. Between machines it was worse. Round trips took 80 of the
120 ms, and one orchestrator with two hosts was 44% busy at its limit.

Prefill has a second, not 50 ms. So prefill now runs in large background cohorts that fill every
gap, and decoding in one urgent cohort that is paced to the gap limit while prefill waits.
Equivalent tokens/s under overload, whole cluster on one 8-core VM, six different VMs on shared
hosts:

| VM | Mixed, 2 cohorts | Two priorities | Gain | One further change | Result |
|---|---|---|---|---|---|
| 1 | 2,044 | 2,670 | 31% | Poll 20 ms, not 2 | 3,016 |
| 2 | 4,217 | 5,299 | 26% | Poll 20 ms, not 2 | 5,382 |
| 3 | 1,072 | 1,564 | 46% | 3 prefill cohorts, 270 ms | 1,764 |
| 4 | 885 | 1,505 | 70% | 3 prefill cohorts, 270 ms | 1,652 |
| 5 | 1,787 | 2,603 | 46% | Compute on 8 cores, not 7 | 2,926 |
| 6 | 2,532 | 3,496 | 38% | Compute on 8 cores, not 7 | 3,677 |

That commit also moved the processes of `up` into one session, because Linux schedules sessions as
groups. Turning autogroups off alone had given 2,714 to 3,400 in one pair of runs.

Other single comparisons with mixed cohorts: 1 cohort instead of 2 lost 7%; separate cores (4 + 3)
instead of shared ones lost 21%; polling for 30 µs instead of 2 ms changed nothing on a slow VM.

Priority is cooperative. I considered `SCHED_IDLE` threads for prefill, but then decode threads could
not poll, and waking 26 of them costs the event loop 260 µs per step.

The mixed design is commit 6090f5d. No operator would want it, so it has no switch.

## Wrong guesses

- I first blamed the cost window for first tokens that took 21 s. The load generator was at fault:
  its HTTP parser returned only at the end of a chunked body.
- I expected VMs of one type to differ by 2×. They differed by 4× under mixed cohorts, because a
  latency-bound design turns every slowdown into smaller batches.
