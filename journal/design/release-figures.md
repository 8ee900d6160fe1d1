# The figures of release 0.8.0

## Problem

docs/benchmarks.md and the scenario pages had figures from before 0.7.0. They now have those of 280a0130. This entry has the details.

## Method

Three fresh VMs with 32 vCPUs ran nothing else: one for the searches, one for the scenarios, and one for the other comparisons.
Steal time was at most 0.23% in the first two. To fit the time, independent cases ran at once on disjoint cores. They shared caches and
memory bandwidth, and the roofline of one half was measured while the other half could be under load.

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
