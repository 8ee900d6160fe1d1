# A deterministic simulation of the cluster

## Problem

The control loop of 0.4.0 was tuned on single runs of VMs whose speed varies by 2×. Its policies had unit tests, but
the loop as a whole had none, and it collapsed in ways that no policy showed alone: on 16 VMs, the same load was 100%
good with hand-set flags and 53% good with the defaults.

## Design

| Question | Choice | Why |
|---|---|---|
| Model the roles, or run them | Run them | The faults lie between the mechanisms, where a model would have my assumptions |
| Pass a clock to every class | `Clock::now()` and `Timer` check a thread-local pointer | No constructor changes, and no class can be given the wrong clock. It costs one predictable branch |
| Replace Asio | Each process keeps its `io_context`, which is polled after its handlers | Posting is already deterministic; only timers and sockets are not |
| When a task's code runs | At its start; its core stays busy for the charged time | Tasks start in index order, so none ever waits for an earlier one. The real wait of prefill attention for its projection is therefore missing |
| Polling | Not modelled | An event per poll would dominate a run. The CPU figures are useful work only |

The older `ClusterSimulator` stays. It models traffic as rates, and so covers an office day and controller failover,
which a simulation of every row cannot.

## Calibration

Kernel costs came from measurements of single kernels, and were not adjusted afterwards. One core with six layers
took 1,790, 2,790, 4,150 and 6,860 µs for 64, 256, 512 and 1,024 mixed rows. With 34 µs to read an expert and 5.8 µs
to compute a row, the larger of the two is too low in the middle and their sum too high at the end. Their hypotenuse
gives 1,540, 2,650, 3,700 and 6,330 µs, with 44 experts in the first case and all 64 in the others.

The roles below are those of commit aaa2cea, which schedule as 0.4.0 does; the model is that of commit c0baa64. Each
case ran with seeds 1 to 3, a 30 s warm-up and a 30 s window. Throughput is in tokens/s per core. The 16 VMs had
`--gateways 2 --gap-limit 0.12 --output-sigma 0.1 --speed-sigma 0.05 --steal 8:0.15:0.002`. "Tuned" adds
`--threading pinned --min-expert-hosts 1000 --spares under-load`, and "default" is `--threading all-cores`.

| Case | Requests/s | Measured good | Simulated good | Measured throughput | Simulated throughput |
|---|---|---|---|---|---|
| 16 VMs, tuned | 70 | 100% | 100, 100, 100% | 225 | 227, 225, 220 |
| 16 VMs, default | 70 | 53, 74% | 75, 66, 72% | 160, 186 | 187, 177, 190 |
| 16 VMs, tuned | 85 | 54, 91% | 80, 84, 69% | 149, 231 | 210, 211, 211 |
| 16 VMs, both roles | 85 | 90, 98% | 98, 99.9, 99.5% | 257, 239 | 266, 272, 265 |
| 16 VMs, tuned, one topic | 85 | 93% | 100, 100, 100% | 280 | 271, 274, 268 |
| 16 VMs, both roles, one topic | 110 | 99.9% | 92, 86, 77% | 330 | 298, 279, 293 |
| 8 cores of Zen 5, saturated | 45 | | | 678, 677, 689 | 611, 564, 581 |
| 28 cores of Zen 5 | 71 | Passed | 100, 100, 100% | 507 | 530, 516, 508 |
| 28 cores of Zen 4 | 47 | 100% | 100, 100, 100% | 333 to 338 | 343, 344, 330 |
| 28 cores of Zen 4 | 57 | 97.4% | 92, 99.9, 100% | 374 | 407, 409, 388 |
| The same, 1% steal time | 47 | 100% | 100, 100, 100% | | 339, 342, 328 |
| The same, 3% steal time | 47 | 91% | 88, 92, 97% | | 327, 335, 325 |

Where everything is good, throughput is just the offered load, so those rows only bound the capacity from below.

Not reproduced:

- **The deep collapse at 85 requests/s.** Throughput falls as the load rises, but to 210 in every seed, never to 149.
- **One topic.** Experts ran on 21 to 22 rows at a time, not 27 to 29, and 110 requests/s fail. The model has no CPU
  cache for expert weights, so it probably understates what expert affinity gains. With mixed topics it has 14 to 16
  rows, against 13 to 17.
- **8 saturated cores** are 10 to 17% too slow. The measured VM was otherwise idle, and the kernel costs are from a busy
  one.
- The 256-VM runs, the AVX2 runs and the cores that poll at low load were not simulated.

Two changes were made to fit these rows, so the table is no independent test. Good requests and throughput, seed 1:

| Model | Default, 70 | Tuned, 85 | Both roles, 85 | Both roles, one topic, 110 |
|---|---|---|---|---|
| First guess | 61%, 170 | 80%, 194 | 84%, 240 | 73%, 249 |
| Network processing may use any idle core, not only the spare one | 61%, 170 | 79%, 189 | 93%, 259 | 82%, 261 |
| Also 40 µs per message instead of 60, and a speed sigma of 0.05 instead of 0.15 | 74%, 188 | 79%, 213 | 96%, 261 | 92%, 293 |

The 150 µs that a woken thread waits for a computing core is a guess. The later models of core arbitration and of a
stalled task's second run follow the code, and have not been compared with real machines.

## Speed

CPU time for 60 s of arrivals on 16 machines, on a host with a load average of 70 on 32 cores:

| Version | Seconds |
|---|---|
| First | 97 |
| Activations 8 times shorter and experts 8 times wider, with costs and message sizes of the full model | 54 |

Throughput, rows per expert run and CPU time per token changed by under 1%. I had expected the event queue to
dominate; it took 3%. The time went to cache misses in the production code's handling of about 85 million rows by layer.
Huge pages for the heap gained 3%. In a short run, 16% went to zeroing huge pages, because copying a cached prefix
writes one KV page; the simulation now disables them.

## What it found

Two runs with one seed differed in 13 of 18 fault scenarios. Orchestrators sent load reports in the order of a map keyed
by pointers, and sessions failed over in the order of an Abseil map, which is salted by its address. The calibration
runs with two gateways predate that fix, and repeat only to about 2%.
