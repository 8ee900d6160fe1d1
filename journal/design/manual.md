# Shortening the manual

The manual had 324 kB, and the aim was 200 kB with four new pages. Much of it transcribed constants of the scheduler, the router and the planner, which the code states beside
their reasons and which went stale with each change. Delivery, ownership and tenant administration were each described on two or three pages.

| Option | Decision |
|---|---|
| Move whole pages out of `docs/` | No: it shortens nothing that a reader must read |
| Shorter sentences everywhere | No: the prose was already terse |
| One statement of each invariant, and no constant that an operator can neither set nor observe | Done |
| Cut the procedures of backup, replication and deployment, or the arithmetic | No: each step and error is needed when it applies, and the arithmetic is a specification |

Running the quickstart showed that OpenAI's agents library raises when an output reaches `max_tokens`, which a seeded model's free text nearly always does. Its example therefore has an output type.

The measurements below were only in the manual. They describe the code of their time.

## Placement in simulation

`build/cluster_benchmark` runs the real controller and admission classes against modeled nodes in simulated time. The model has the `standard` dimensions, 20 tokens/s per stream, three prompt tokens per output token, and five experts per layer that take 60% of the calls. These figures are simulated, not measured on a cluster.

At 100,000 streams on 500 machines (160 expert hosts, 318 orchestrators, 20 gateways, 2 controllers):

| Figure | Value |
|---|---|
| From a cold start at full load to the final placement | 0.75 s; optimistic, since a modeled host has no limit on its calls |
| From the loss of a host to the final placement | 1.25 s |
| Changes of placement in a minute of steady load | 0 |
| Busiest host over the mean, `whole-layer` / `hot-blocks` | 1.01 / 1.45 |
| Resident copies, `whole-layer` / `hot-blocks` | 7.6 / 4.7 |
| Heartbeats to each controller | 1.3 MB/s |
| Table size; table traffic for the loss of a host | 26 kB; 26 MB |
| Connections per controller | 498 |
| Requests refused when one more tenant offers 200,000 streams: its own / the others' | 91% / 1% |

The program also prints the controller's real CPU use (`controller_cores`) and its longest round of planning (`max_update_ms`).

A host's load is its calls plus 22 for each weight read. With hundreds of orchestrators the batches are tiny, reads dominate, and `hot-blocks` leaves them on the hosts of whole layers.

Busiest host over the mean, and resident copies of the experts, at block size 1:

| Hosts | `none` | `whole-layer` | `hot-blocks` |
|---|---|---|---|
| 5 | 1.02, 1.0 | 1.06, 1.0 | 1.06, 1.0 |
| 16 | 1.32, 1.0 | 1.02, 1.3 | 1.08, 1.1 |
| 30 | 1.47, 1.0 | 1.01, 2.1 | 1.04, 1.4 |
| 61 | 1.87, 1.0 | 1.00, 3.5 | 1.10, 1.8 |

Mean resident copies over an office day at one minute per hour, at block size 4. An always-resident deployment that survives a host failure needs at least 2.

| Hosts | One machine, with fast loads and no stalls | With spares under load |
|---|---|---|
| 4 | 1.00 | 1.78 |
| 16 | 1.28 | 1.87 |

On `large` with 12 hosts on machines of their own, `--min-replicas 2` with `--split-threshold 0.0005` shortened the median request's mean gap from 132 ms to 121 ms (two runs each), and delayed its first token by about 130 ms.

## Autoscaling runs

The day has 24 hours of 5 minutes. Its night is 3% of the peak, its mean 43%, its morning ramp 20 minutes, and a start takes 60 s.
A time scale shortens these times and the stop delay alike. The static cluster is the smallest with 99% good requests at the peak.
Figures are single runs.

| | Target | Simulation | Fluid model | 7 real workers | 14 real workers |
|---|---|---|---|---|---|
| Static workers; peak requests/s | | 12; 51 | 276; 1,400 | 5; 27 | 12; 93 for the day, 79 otherwise |
| Time scale | | 1; ⅓ | 1 | 0.1 | 0.11 for the day; at most 0.5 otherwise |
| Core-hours over static | ≤ 60% | 54%; 59% | 53% | **73%** | **68%** |
| Mean over peak memory: experts | ≤ 60% | | 56% | 57% | **66%** |
| All processes | ≤ 60% | | | 55% | **67%** |
| Good requests | ≥ 99% | 99.7%; 99.5% | 99.9% | 99.8% | 99.7% |
| In the ramp | ≥ 95% | 98.9%; 98.4% | 99.5% | 99.3% | 99.9% |
| Streams broken or stalled by scaling down | 0 | 0 | 0 broken | 0 | 0 |
| Changes under constant load | 0 | 0 | 0 in 30 runs of up to 70 requests/s | | **3** |
| Needed and true count at 3× overload | ± 25% | 14, 13 | | 7, 7 | 14, 13 |
| At 10× | ± 25% | 20, 20 | | 20, 21 | **30, 21** |

- **[Simulation](../../docs/simulation.md):** the production classes on unequal four-core VMs. The run at time scale 1 predates the shorter average in surges.
- **Fluid model:** the real controller with modeled workers, which report their true capacities. A day of real length takes 48% of the core-hours.
  Its peak memory includes copies that are being moved.
- **7 real workers:** one-core workers of `standard` on 8 Zen 5 vCPUs, at commit 7aa5346. The minimum of two workers is 40% of that static cluster.
- **14 real workers:** `tiny`, limited by KV memory and a delay in each call, on 8 vCPUs, at commit 2291cca.
  Under load, a small cluster holds three copies of the experts, and two during this night, so it cannot meet the first memory target.

With processes, the true count is extrapolated in proportion to the static cluster's rate.

```sh
build/simulation_benchmark --layout both-roles --shared-vms --gap-limit 0.12 --machines 18 --rate 51 \
  --office-day --warm-up 0 --duration 7200 --initial-workers 2          # About 40 minutes
build/cluster_benchmark --benchmark_filter='AutoscaledDay/rate:1400/hour:300|ConstantLoads'
moeserve bench --scenario autoscaling --time-scale 0.1 --prompt-mean 300 --output-mean 60 \
  --gap-limit-ms 120 --up-flag=--orchestrator-flag=--gap-limit=0.12
# The last column adds:
#   --max-workers 14 --preset tiny --output-sigma 0.4 --up-flag=--no-pinning
#   --up-flag=--orchestrator-flag=--{kv-memory=24MiB,threads=1}
#   --up-flag=--expert-host-flag=--{fault-delay-fraction=1,fault-delay=0.0025,threads=1}
```

### On 16 machines

One run of commit cbfc4e8 on the four-core VMs of scale.md, as of 0.7.0, with `--worker-stop-delay=40` and `--worker-start-time=20`.
A stop killed a worker's processes, and a start took about 20 s.

| Requests/s | Workers | Result |
|---|---|---|
| From 42 to 6 in 20 s | From 14 to 3 | Every request was good, and no gap exceeded 270 ms |
| Back to 42 in 2 minutes | To 13 | **Only 53 to 72% were good for 90 s.** The needed count trailed the demand |

That run predates the present forecast. In the fluid model, such a ramp refuses 1% of its requests with a start time of 20 s, and 13% with 60 s
(`build/cluster_benchmark --benchmark_filter=Sevenfold`).

## The seeded models

| Part | Construction |
|---|---|
| Embedding | 16 channels encode the token's topic, 4 are constant, and the rest are random |
| Router | Random, plus a bias for 5 hot experts per layer and an affinity for 6 experts per topic. `--locality` (0 to 1, default 1) scales the affinity; the hot share stays the same |
| Attention | Random. In the first layer, heads attend to the preceding tokens. In the last, one head averages the topic of the context |
| Output head | Random, and favors words of the topic of the token and of the context |

`moeserve model inspect` runs requests of the `peak` workload through the reference. With seed 1:

| | `tiny` | `standard` | `large` (`--requests 24`) |
|---|---|---|---|
| Calls to the hottest 8% of experts | 60.2% | 60.2% | 60.2% |
| Experts idle during one on-topic request (`--off-topic-fraction 0`) | 72% | 73% | 72% |
| Experts idle during one request with 10% of its prompt off topic | 16% | 17% | 15% |
| Sampled tokens that are on topic | 98.7% | 99.8% | 99.8% |
| Sampled tokens that are whole words | 99.4% | 99.6% | 99.5% |
| Greedy tokens that form a pair that is new in their stream | 86% | 95% | 96% |

Routing follows each token's own topic, so a hundred off-topic prompt tokens call most experts once.
End-of-sequence is about one in 10,000 sampled tokens after an on-topic prompt. It is more frequent
after ordinary text, which mixes the topics.

Against llama.cpp, by the total variation distance of the next token's distribution, over the 20 most likely tokens and the rest as one:

| Compared | Mean distance | Same most likely token |
|---|---|---|
| The reference and llama.cpp in float32 | 0.042 | 174 of 200 |
| The reference and llama.cpp in Q8_0, KV cache included | 0.047 | 173 of 200 |
| llama.cpp in float32 and in Q8_0: its own quantization error | 0.030 | 184 of 200 |
| Control: the reference and llama.cpp with 3 experts per token | 0.146 | 19 of 32 |
| Control: the reference and llama.cpp with twice the RoPE base | 0.082 | 26 of 32 |

Q8_0 has a scale per 32 activations, where moeserve has one per vector.

## Small costs

- Recording an acknowledgement in the spool takes a mean of 2.0 to 2.1 µs, at 100,000/s over 5,000 streams on a shared 32-core AMD EPYC VM with ext4 (`build/spool_benchmark`).
- TLS between nodes adds about 0.8 ns of CPU time per byte over both ends, and 0.5 ms per connection (`build/connection_benchmark`).
