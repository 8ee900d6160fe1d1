# A job at nice 19 took the cores from prefill

**Found by** the worker tester, a model, before any release had the bug. Beside a busy loop at nice 19 on each core, a worker refused 7 to 17 of 35 requests. 0.8.0 refused none.

**Cause.** Since cda85e66, prefill tasks ran under `SCHED_IDLE`, whose weight is 3; that of nice 19 is 15. The contention monitor restored the normal policy only if a thread waited for 70% of 32 ms.
That window included the time in which the thread slept, and a competitor under `SCHED_IDLE` causes a wait of only 50%.

**Attempt.** The monitor backed off if the wait exceeded two thirds of the thread's CPU time. That refused nothing, but still gave the job precedence below the threshold and after each backoff.
The table has the median and the slowest first token in seconds, for a prompt of 900 tokens every 0.17 s on four cores. Each entry is one run on a busy machine; without a job, medians were 0.10 to 0.15 and maxima 0.13 to 0.26.

| The job | Stricter monitor | No `SCHED_IDLE` |
|---|---|---|
| A busy loop at nice 19 | 0.16, 0.37 | 0.14, 0.16 |
| The same, and the orchestrator is 0.8.0 | 0.13, 0.23; 0.13, 0.23 | 0.11, 0.13; 0.12, 0.14 |
| Nice 19, computing for 3 ms and sleeping for 6 | 0.15, 0.29; 0.19, 0.35 | 0.16, 0.20; 0.15, 0.21 |
| A busy loop under `SCHED_IDLE` | 0.13, 0.25 | 0.12, 0.14 |

**Fix.** The policy, its watchdog and the units' `CAP_SYS_NICE` are removed. No role lowers a thread's priority now, so other programs of any priority or scheduling group compete with prefill as they do on 0.8.0.
[preemption.md](../../design/preemption.md#why-sched_idle-was-removed) has the cost.
In another autogroup, nice has no effect and the job takes half of each core: the worker then refused 14 and 15 of 35 requests, and 0.8.0 refused 17.

**Test.** `BackgroundJobPrecedesThreadOfLowestPriority` in `core_arbiter_test.cc`.
