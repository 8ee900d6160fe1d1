# When a polling thread should sleep

## Problem

A decode layer of 290 rows took 1,470 µs in an open-loop run on 24 cores, and 1,000 µs in a closed loop
a minute later. Counters showed that compute threads went to sleep 2,000 times per second, although no other
program ran on their cores.

A thread slept for 20 ms after any yield that took 2 ms. A trace of context switches found two causes of such
yields in the cluster itself: faulting in a huge page of the KV cache takes 4 ms, and the gateway runs about as long
after each decode pass. A thread that wakes then preempts the other process in the middle of a task.

Event loops had a second detector: under 65% of the wall time as CPU time. Steal time also satisfies that.
With 8.5% of steal time the loops slept 260 to 430 times per second, and the waits for them took 1,370 to 1,670 µs of
a 2,600 µs layer, instead of about 350. Sleeping is the wrong answer there: in one such period, vCPUs that mostly slept
lost about 20% of their time to the hypervisor, and polling ones 2 to 8%.

## Change

Both use `ContentionMonitor`. A compute thread sleeps if long yields took 70% of a 20 ms window. An event loop
sleeps if it spent 35% of one in the guest's run queue, which excludes steal time.

## Results

Alternated within a run, by the method of [cohort-counts.md](cohort-counts.md). Old → new:

| | Sleeps/s | Tasks over 1.3 ms per second | Decode layer, µs | Equivalent tokens/s per core |
|---|---|---|---|---|
| 24 cores, two decode cohorts | 711 → 52 | 21 → 5 | 937 → 874 | 634 → 625 |
| 24 cores, one | 977 → 63 | 22 → 4 | 1,375 → 1,402 | 649 → 651 |
| 8 cores | 209 → 15 | 5 → 1 | 1,361 → 1,364 | 561 → 555 |
| 8 cores, a busy loop on each | | 40 → 41 | 1,054 → 1,142 | 234 → 235 |
| 8 cores, a busy loop on three | | 22 → 15 | 1,272 → 1,308 | 331 → 334 |

So it removes three quarters of the stalled tasks, and changes no throughput. My guess that it explained
the slow open-loop run was wrong; that was mostly the host. The event loops' part was not measured by itself, because
steal time cannot be produced on demand. [prefill-pauses.md](prefill-pauses.md) has runs under steal time that include it.
