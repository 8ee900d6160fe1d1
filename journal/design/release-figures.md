# The figures of releases 0.8.0 and 0.9.0

## Problem

docs/benchmarks.md and the scenario pages had figures from before 0.7.0. They were measured again at 280a0130, which is "0.8.0" in the tables
before [the last section](#090-against-080). That section compares 0.9.0 with the released 0.8.0.

## Method

Three fresh VMs with 32 vCPUs ran nothing else: one for the searches, one for the scenarios, and one for the other comparisons.
Steal time was at most 0.23% in the first two. To fit the time, independent cases ran at once on disjoint cores. They shared caches and
memory bandwidth, and the roofline of one half was measured while the other half could be under load.

## Goodput

Each run searches for the highest passing rate on 14 cores. The two workloads ran at once, on the two halves of the VM.

```sh
taskset -c 0-13 moeserve up --data-dir data --tenants 400 &
taskset -c 0-15 moeserve bench --cluster data/cluster.json --cores 14-15 --workload peak --search --rate 11 \
  --warm-up 12 --verify-fraction 0.02 --roofline
```

| | Goodput | Requests/s | p99 gap, ms |
|---|---|---|---|
| `peak`, 0.8.0 | **168** (169, 168, 143) | 12.3, 12.1, 11.1 | 69, 70, 71 |
| `peak`, 0.7.0 | 143 (138, 168, 143) | 10.5, 12.1, 11.1 | 69, 70, 70 |
| `bursty`, 0.8.0 | **148** (148, 138, 158) | 16.4, 16.9, 17.6 | 69, 69, 68 |
| `bursty`, 0.7.0 | 147 (88, 147, 159) | 12.3, 17.2, 17.6 | 70, 69, 68 |

**This shows no gain.** Only the first pair differs by more than a step of the search, and a few refusals in one burst decide a search.
The targets, 1.2 times the goodput of 0.7.0 and a p99 gap under 60 ms, are missed. Goodput on `peak` was 59 to 82% of the roofline,
which itself varied from 207 to 254.

## Other workloads

Goodput at or beyond saturation, where refusals count as misses, with `--output-sigma 0.3`. Four clusters of 7 cores ran at once, and
`large` alone on 28. Closed loops had a warm-up of 15 s and a window of 28 s (12 and 25 s for `large`).

| | Load | 0.8.0 | 0.7.0 |
|---|---|---|---|
| `peak` | 63 clients | 139 (110, 139, 163) | 160 (99, 160, 169) |
| `chat` | 63 clients | 122 (111, 122, 130) | 145 (90, 164, 145) |
| `non-streaming` | 63 clients | 132 (120, 132, 147) | 159 (97, 168, 159) |
| `short` | 189 clients | 400 (161, 467, 400) | 449 (391, 481, 449) |
| `long-prompt` | 8 clients | 11.8 (9.1, 13.5, 11.8) | 14.6 (11.2, 14.7, 14.6) |
| `multi-turn` | `--rate 6.8 --warm-up 60 --duration 40` | 184 (150, 184, 194) | 187 (138, 187, 197) |
| `large` | 10 clients, `--prompt-mean 500 --output-mean 100` | 5.6 (3.0, 7.1, 5.6) | 6.4 (3.5, 7.2, 6.4) |

The medians of 280a0130 are 2 to 19% lower, and it lost every case of the last two pairs. The cause is unknown.
In the first pair, steal time was 2.3% for 0.8.0 and 0.7% for 0.7.0. No run of `large` was 99% good, and its target of twice the goodput of 0.7.0 is missed.

## Workers, and the first complete system

Both comparisons offer one fixed rate to both sides, and are not searches.

| | Goodput | Good requests |
|---|---|---|
| 24 requests/s on 26 cores: one machine | 169 (166, 169, 190) | 90%, 88%, 100% |
| The same cores as six 4-core [workers](../../docs/bench.md#workers-on-one-machine) and two for the other roles, without network delay | 111 (108, 111, 116) | 58%, 58%, 62% |
| 4.6 requests/s on 7 cores, for 25 s: 0.8.0 | 113 (103, 113, 119) | 72%, 99%, 98% |
| The first complete system, commit a5556cb | 66 (35, 66, 66) | 26%, 59%, 54% |

Overloaded workers reach 61 to 66% of one machine's goodput; the target is 90%.

```sh
sudo moeserve bench --scenario call-cost --rate 24 --cores 26-31 --time-scale 0.5 --output-sigma 0.3 \
  --verify-fraction 0.02 --up-flag=--workers=6 --up-flag=--worker-cores=4
```

## Searches

Both versions of a pair had the same seed and first rate. A plus marks a passing step; the last steps are full runs.

| Workload, seed | 0.7.0 | 280a0130 |
|---|---|---|
| `peak`, 81000 | 8.3+ 10.4+ 16.2 13.0 11.6+ 12.3 11.6 11.2 10.5+ | 8.3+ 10.4+ 16.2 13.0 11.6+ 12.3+ 12.3+ |
| `peak`, 81100 | 11.4+ 14.3 12.8 12.1+ 12.1+ | The same |
| `peak`, 81200 | 11.7 9.4+ 10.5+ 11.1+ 11.1+ | The same |
| `bursty`, 81000 | 11.6+ 14.5 13.0 12.3+ 12.3+ | 11.6+ 14.5+ 22.7 18.1+ 20.3 19.2 18.1 17.4 16.4+ |
| `bursty`, 81100 | 14.3+ 17.9+ 27.9 22.3 20.0 18.9 17.9 17.2+ | 14.3+ 17.9 16.0+ 16.9+ 16.9+ |
| `bursty`, 81200 | 15.7+ 19.6 17.6+ 18.6 17.6+ | The same |

The medians of `peak` differ by 1.18 times, but two of three pairs are equal. The first run of 0.7.0 was also the VM's first, and had
the most steal time (0.07% against 0.01%). Nearly every failed step ended on 3 to 11 refusals.

## Scenarios

Seeds were 82000 to 82531. A closed loop gave 135 to 159 tokens/s per core on 7 cores, from which I took a capacity of 4.3 requests/s, and
60% of that for several hosts. That was still too high for them: the baselines of the tail scenarios were 94 to 99% good. The earlier passes
were on Zen 5, whose cores are about three times as fast, so the new misses do not by themselves show a regression. `skew` and
`topic-collapse` had only about 100 requests per case. The sample of 3% verified no stream of `cold-start` or `memory-budget`.

Not run: `autoscaling`, `block-size`, `skew` on `large`, short noisy requests, three cases of `replica-stability`, `office-day` without
locality, and the ledger's growth.

One more pair on the third VM ran five of the scenarios that had missed, with each version's own binary. 0.7.0 missed `fairness` and
`memory-budget` by as much, and both passed `kv-memory` and `stalling-host`. In `tail-latency --rate 2.9 --time-scale 0.35`, the baselines had
29 (0.7.0) and 31 of 33 good requests, and the misses were refusals; both had 32 with the fault. Without the defense, 21.4% and 18.4% of
the tokens stalled. `skew`, `topic-collapse`, `overload` and the others were not run on 0.7.0.

## Saturated workloads

Seeds were 83000 to 83002. In each pair 0.7.0 ran first. Steal time was 0.70, 0.43 and 0.01% for it, and 2.34, 0.01 and 0.03% for 280a0130.
The VM was much slower during the first pair. In the other two, 280a0130 lost all 14 comparisons, by 1 to 25%, mostly through more refusals:

| Refused requests, second and third pair | 0.7.0 | 280a0130 |
|---|---|---|
| `peak` | 52, 21 | 116, 41 |
| `chat` | 52, 90 | 161, 146 |
| `non-streaming` | 31, 59 | 132, 84 |

The cases of a run share the VM's speed at that time, so these are two samples and not 14. Against a regression: the searches were equal,
and 280a0130 was ahead in the closed loop that calibrated the first VM (167 against 148, at the same time on two halves). For one: in
`multi-turn`, its median first token took 270 ms against 125, and its median gap 43 ms against 27. So admission or pacing near saturation
is where I would look. I did not bisect.

The one machine served every request of its third run, so 61% is an upper bound for the workers in that pair. 0.7.0 has no such layout.

**A later comparison did not reproduce the loss.** With 250 clients of `peak` on 28 Zen 3 cores, alternated four times, the released 0.8.0
(163c810c) had 164, 177, 171 and 177, and 0.7.0 had 129, 163, 169 and 168. The layout of four 7-core clusters was not repeated.

## The peer

It was not measured again, because its source was not available on these VMs. At a2a073b, in closed loops on 8 cores with
`--gap-limit=0.12 --first-token-limit=60` and `--output-sigma 0.3`:

| | a2a073b | ik_llama.cpp 08f38a35 |
|---|---|---|
| Zen 3, 110 clients | 124, 117, 133 | 45, 54, 63 |
| Zen 5, 360 clients | 623, 571, 421, 558, 490, 481 | 107, 123, 119, 94, 103, 97 |

Eight servers were each pinned to a core, and got `peak` with `--routing tenant --concurrency 24`. Their tokens were not verified.

```sh
llama-server -m standard-q8_0.gguf -t 1 -tb 1 -np 1 -c 4096 -rtr -thp -ctk q8_0 -ctv q8_0 \
  -cram 2048 -crs 0.05 -sps 0.05 -ctx-ckpt 0 --min-p 0 --threads-http 64 --log-disable
```

## 0.9.0 against 0.8.0

Each of three series had a fresh Zen 3 VM. 0.8.0 (163c810c) ran first in each pair. The loads are those of 0.8.0's saturated workloads times 1.1,
from a calibration run, with `--output-sigma 0.3 --overrun 3`. No check was violated. Cells hold the three pairs in order.

| Series 1, seeds 91001 to 91003 | Warm-up, window, s | Goodput, 0.8.0 | ee5515a8 | Good requests, %, 0.8.0 | ee5515a8 |
|---|---|---|---|---|---|
| `peak`, 28 cores | 15, 35 | 198, 186, 197 | 171, 194, 199 | 97, 80, 98 | 64, 94, 98 |
| `peak`, 7 cores | 15, 40 | 153, 166, 190 | 133, 155, 177 | 52, 59, 85 | 42, 53, 67 |
| `multi-turn` | 32, 25 | 192, 204, 219 | 166, 165, 211 | 79, 84, 69 | 65, 67, 70 |
| `long-prompt` | 10, 40 | 12.6, 14.0, 15.4 | 12.1, 12.4, 13.2 | 87, 97, 98 | 83, 92, 87 |
| `short` | 15, 40 | 403, 428, 458 | 425, 418, 491 | 98, 99, 100 | 100, 99, 100 |

**ee5515a8 was slower:** on 7 cores it lost all nine pairs with long prompts, by 4 to 19%, with more CPU time per token in both roles.
Before series 2, preemption of prefill tasks and the gateways' overload signal were limited to clusters of several machines, large batches left
the expert kernel's second queue, and the KV layout changed. The loss was then gone. These series do not separate those changes.

| Series 2, seeds 92001 to 92003 | Warm-up, window, s | Goodput, 0.8.0 | 27926ff0 | Good requests, %, 0.8.0 | 27926ff0 |
|---|---|---|---|---|---|
| `peak`, 28 cores | 13, 30 | 179, 203, 204 | 197, 215, 211 | 69, 100, 100 | 99, 100, 100 |
| `peak`, 7 cores | 15, 35 | 152, 165, 201 | 179, 163, 201 | 48, 62, 92 | 74, 55, 93 |
| `multi-turn` | 27, 23 | 178, 196, 217 | 205, 226, 229 | 72, 75, 84 | 82, 80, 84 |
| `long-prompt` | 10, 40 | 13.9, 15.1, 16.1 | 15.2, 16.2, 16.3 | 89, 98, 99 | 97, 100, 100 |
| `short` | 15, 35 | 373, 478, 474 | 406, 461, 488 | 93, 100, 100 | 98, 100, 100 |

0.8.0 itself rose by 14 to 32% from the first pair to the last, so part of each gain may be drift. The clearest change is the orchestrator's
CPU time per token on 28 cores, 6 to 11% lower in each pair.

Series 3 ran the scenarios on 0e2f4804, with seeds 93001 to 93003 and `--output-sigma 0.3`. [benchmarks.md](../../docs/benchmarks.md#scenarios) has the three runs of its main figures.

| Scenario | Server cores | Flags |
|---|---|---|
| `tail-latency` | 7 | `--rate 4 --output-mean 100 --time-scale 0.25 --verify-fraction 0.1` |
| `skew` | 7 | `--select "7 hosts" --rate 3.5 --output-mean 100 --time-scale 0.22 --verify-fraction 0.1` |
| `fairness` | 5 | `--rate 4.5 --time-scale 0.8 --verify-fraction 0.02` |
| `cold-stampede` | 6 | `--select "one block"`, then `--select "all blocks, defense on" --verify-fraction 0.08` |
| `scale-to-zero` | 2 | `--time-scale 0.35 --verify-fraction 0.3` |

Two differences may be regressions, and neither was repeated: small tenants missed about three more of 145 requests in `fairness`, and one cold queue
took 1.4 s to drain. Both versions missed further targets. The baselines of `tail-latency` were 86 to 97% good. Whole layers left `skew`'s busiest host
at 1.21 to 1.24 times the mean. One run of each exceeded `--queue-memory` by under 1%. Every run on two cores completed three of the four
requests under `--memory-budget`. One run of 0.8.0 retried 21 calls in a cold cluster. `skew` with 30 hosts was not run.
