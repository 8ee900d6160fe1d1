# Wake-ups of halted cores

## Problem

On 14 eight-core VMs with 41% of their cores idle, a decode layer took 5.2 ms: 3.6 on the network, 1.3 in queues and 0.3 computing.
Steal time was highest on the idlest VMs, so it is mostly the delay of waking a halted vCPU. Between machines nothing polls, and
each of a layer's two jobs woke a tree of workers and then the event loop.

A futex probe on a Zen 5 VM took 23, 32, 50 and 86 µs to wake a core that had been idle for 30, 150, 500 and 2,000 µs. The waker
itself lost 11 to 23 µs. On the overloaded hosts of that run a wake-up took 0.1 to 1 ms.

## Method

A temporary build alternated the variants every 500 ms, on all machines at once by the wall clock. Each has about 49,000 decode layers of 59 rows,
from one run at 56 requests/s on 14 eight-core VMs. The hosts were less loaded than above. Network times of about ±40 µs are noise, from two slow VMs.

## Results

| Mean, µs | Layer | Attention queue | Network | Expert queue |
|---|---|---|---|---|
| Before | 3,431 | 308 | 2,341 | 402 |
| Wake the worker of the submitter's core | 3,398 | 287 | 2,344 | 387 |
| That, and up to 8 wake-ups at once instead of a tree | 3,438 | 292 | 2,384 | 380 |
| Both, with the event loops on the two busiest cores | 3,528 | 296 | 2,445 | 403 |
| Both, and those two cores poll | 3,433 | 272 | 2,427 | 354 |
| Both, with the loops on the two polling cores | 3,389 | 259 | 2,391 | 372 |
| Both, and every core polls for 0.3 ms after a task | 3,364 | 294 | 2,338 | 359 |
| **The event loop runs its urgent job on a borrowed core, with 8 wake-ups at once (kept)** | 3,337 | 252 | 2,366 | 341 |

The kept design removes 16% of the queue time, and 2.7% of the layer. It shortened the layer on 13 of the 14 VMs. The two polling cores gained 4% on
VMs with little steal time, but lost up to 46% on the one with the most. I had expected 12% of the layer: most of the queue time is not wake-ups, but the
wait for a prefill task on each core, the unequal ends of a job's tasks, and the event loop's serial work.

A loop that waits for its job also repeats [overdue tasks](straggler-tasks.md), for which no worker may be awake.

On two 4-core workers in namespaces of one machine, at 75% utilization, the same design changed the layer by +1% with a round trip of 2.5 ms and by −4% without.
There, messages often wait for the loop's task.

## Shorter waits on one machine

The same method in a closed loop, on a 32-vCPU VM. Decode layer in µs, and prefilled rows against the first row:

| | 8 cores | 28 cores |
|---|---|---|
| As it is | 1,051 | 1,427 |
| Sleeping event loops without cores of their own | 1,131; −3% | 1,944; −4% |
| Prefill tasks of 80 instead of 160 µs | 1,092; +3% | 1,410 at two thirds of the rows; −15% |
| Prefill expert tasks of 320 µs | 1,219; +10% | 1,607; −2% |
| Decode expert tasks of 80 µs | 1,073; +5% | 1,417; +1% |
| Event loops take no prefill task | 925; −11% | 1,287; −11% |

None shortens a layer without losing prefill, so none was kept.
