# The orchestrator's CPU time

## Problem

On saturated Zen 5 workers an orchestrator took 1,133 µs for each output token of `peak`, against a [limit](where-the-time-goes.md) of 435. The aim was 700. **It was missed:** the changes below save
about 13% of the time in tasks: 18% of a decode row and 9% of a prefill row, by the sum of their own gains.

## Method

One saturated cluster on six vCPUs of Zen 4, in a closed loop with 6 to 20 tenants, as on a worker behind the routing by tenant. Other programs loaded the machine, and the same decode row took 23 to 38 µs in different runs.
So a temporary build timed each stage of a task, and drew a variant for each step. Equal variants then differ by about 2%. Its profile matches that of an eight-core VM in a cluster of 20.

## Where the time went

| Part of the orchestrator's samples, release 0.8.0 | % |
|---|---|
| Attention: keys 18, values and softmax 23, the first span's loads 2, scales and outputs 2.5 | 46 |
| Projections, router and output head | 12 |
| RoPE and the stores of queries, keys and values | 3 |
| Copies 3.4; waits for residuals and expert results 2.7 | 6 |
| Norms, expert selection and sampling | 2 |
| Linux: yields and context switches 14, page faults 2, sockets and the rest 5 | 21 |
| The event loop, allocation and the rest | 10 |

The page faults are those of a prefix cache that is still growing. KV pages and weights already had huge pages.

| µs for a row and layer, in one run | Decode, 3.7 rows a task | Prefill | Bound by |
|---|---|---|---|
| Adding the expert result | 0.9 | 0.34 | Misses to other cores |
| Norm, and query, key and value | 1.6 | 0.84 | Decode: reading 98 kB for each task |
| RoPE and stores | 1.3 | 0.26 | Decode: 22 lines from DRAM |
| Copies into and out of the repeatable part | 0.5 | 0.63 | Misses to other cores |
| **Attention,** at positions 1,150 and 1,100 | **18.0** | **4.95** | Decode: memory. Prefill: multipliers |
| Output projection, norm and router | 1.5 | 0.73 | |
| Total | 23.9 | 7.8 | |

The output head and the sampler add 32 µs for each token.

**The limit of 435 µs is too low.** It takes 700 as the mean position of a prefill row, but long prompts have more rows, so that is 1,140. That adds 72 µs on Zen 5, and the
[softmax](attention-kernel.md#the-prefill-roofline) about 40.

## What each change gained

| Change | Its own gain |
|---|---|
| **Adjacent KV blocks:** groups of four pages interleave their blocks, and a sequence continues in its group | A decode row: 11% and 12% for each position, against scattered sequences in the same cohorts |
| **A cohort is sorted by its pages,** so that a task reads a tenant's prefix once. The kernel supported this, but nothing ordered the rows | 12% fewer bytes; a decode row 23.6 to 22.5 µs, with 20 tenants |
| The first decode tasks take 1 / threads of the remaining work, not two thirds of that | A decode row: 4.4%, 2.3% and 1.8%; the step takes as long |
| Only attention is repeatable, so no residual and no expert input is copied | A prefill row: 0.25 µs of 9.4; a decode row: 0.3 of 27 |
| Prefill attention prefetches the residuals during its last span | 0.15 µs |
| Projections in tiles of 18 rows, whose outputs stay in L1 | 0.2 µs |
| Residuals, results and queries are prefetched into L2 on Zen 3 and 4 | 0.1 to 0.14 µs for the first two, and 0.12 for queries |

Attention and projections also have [preemption points](preemption.md).

Two clusters at once, on three cores each, with release 0.8.0 and with all changes. The second binary also has some of this release's changes to scheduling and experts:

| µs | 0.8.0 | After |
|---|---|---|
| A decode row | 25.7, 29.2, 24.0 | 18.5, 21.5, 23.1 |
| A prefill row | 9.8, 11.7, 9.4 | 8.2, 8.7, 8.7 |
| The orchestrator, for a token | 1,667, 2,085, 1,606 | 1,422, 1,461, 1,466 |

That method is coarse, because the cores differ and so do the admitted prompts. For the first two changes alone it gave a decode row 15% and 19% less with 8 tenants, and 3% and 4% more with 400,
in runs where the same cluster's experts were 10% slower too. Its prefill rows took from 1% less to 34% more; in one process, adjacent blocks did not slow prefill (5.6 and 5.9 ns a position, against 5.5 and 6.5).

### How long a run of blocks should be

Decode attention alone, in cycles of the time stamp counter for each position, with all cores reading. [task-pairing.md](task-pairing.md) has Zen 5, where runs of four gained 7 to 17%.

| Adjacent blocks | 1 | 2 | **4** | 16 |
|---|---|---|---|---|
| Three Zen 4 VMs | 45.1, 44.5, 37.1 | 39.5, 39.8, 33.2 | **38.3, 38.4, 32.4** | 36.6, 36.4, 31.4 |
| The same, prefetched as one stream instead of four | 45.6, 46.1, 37.5 | 42.8, 42.6, 35.6 | 41.0, 40.6, 34.5 | 39.0, 38.4, 33.5 |

Groups of four have most of the gain. The last group of a sequence has 1.5 free pages on average, so about 12% more memory is resident. Above 25%, or when no group is empty, sequences take
single pages. A slab of `standard` holds 40 pages instead of 41. In the cluster, 75% of a sequence's pages followed their predecessor, which is the maximum.

The shorter repeatable part raises the share of a task that a descheduled core can hold up: by the stages' times, from 27% to 32% in prefill and from 18% to 24% in decode. Goodput with steal time was not measured again.

## What failed

| Attempt | Result |
|---|---|
| One equal decode task for each thread; for two thirds of the threads | 2% and 5% less CPU time, but the step took 16% and 29% longer, because threads start at different times |
| Last decode tasks of 15 µs instead of 40, in three schedules | The step took 359 to 364 µs against 360 |
| Prefetching the lines of a decode row's KV store, or its whole block, before the projection | The store gained 0.5 µs, and the prefetches cost 0.6 to 1.0 |
| Residuals six rows ahead instead of three; the next tile's residuals during a projection | No change |
| At least 12 rows in a task of the output head | 4 µs of a token, with longer tasks |
| The output head by slices of the vocabulary | 49 µs a token instead of 32, with the waits between its stages |

## What stands in the way

- **Attention is still two thirds of the tasks' time, and near the limits of a busy machine.** A loop that only reads got 9 to 11 GB/s on each of six threads, and decode attention gets 8 to 9. One thread of an
  idle VM takes 19 cycles a position, and each of eight takes 38. Prefill attention runs at 150 GMAC/s alone and 110 beside busy cores, on a core that multiplies matrices at 197. Fewer bytes or
  multiplications would change the tokens.
- A fifth of the time is in Linux, mostly to hand cores between the two roles.
- Nothing here was measured on Zen 5, and the AVX2 kernels were not timed again; their loops did not change.
