# Workloads and scenarios beyond `peak`

## Problem

The scheduler of 0.4.0 was tuned on `peak`, whose 400 independent tenants average each other's bursts
away, and whose requests all state their exact length.

## `bursty`

The source is `data/BurstGPT_1.csv` of [BurstGPT](https://github.com/HPMLL/BurstGPT) at d895a53 (Wang et
al., "BurstGPT: A Real-World Workload Dataset to Optimize LLM Serving Systems", KDD 2025; CC BY 4.0),
without its failed requests: 1,404,294 rows over 61 days. Only these statistics of it are in the code.

| | Mean | Log-normal σ with the same variance | p50, p90 and p99 of the trace |
|---|---|---|---|
| Prompt tokens | 622 | 0.98 | 262, 1,824, 3,389 |
| Output tokens | 126 | 1.31 | 36, 276, 1,505 |

The fit matches moments, because they set the load. Its medians are too high (385 and 53), and it ignores
the correlation of 0.42 between the logarithms of the two lengths.

| Option for the bursts | Result |
|---|---|
| A larger coefficient of variation for each tenant | The trace's median in an hour is 1.80, near `peak`'s 1.5, and independent bursts vanish on a large cluster. Rejected |
| An independent random rate for each period | With a deviation of 0.52 and 30 periods, a run's mean load varies by 9%, more than the search's resolution. Rejected |
| The same ten rates in each cycle, shuffled | Chosen |

For the rates, each of the 718 hours with at least 200 requests was cut into ten periods, sorted by count.
The factors are the medians of each rank, scaled to a mean of 1. The median hour has 958 requests, so a period
has about 100, which is 2 s at 50 requests/s. The trace is therefore compressed 180 times.

## `open-ended`

The stop string is the shortest suffix of the reference's text that occurs in it only once. We expected greedy
outputs to loop, and so to stop early. On `standard`, 50 requests had 8,433 output tokens, exactly
the sum of their targets. The cost is a reference run of the whole trace before each run and search step.

## Scenarios on the scheduler of 0.4.0

Single runs, on 32 vCPUs with a load average of 50 to 85 from other programs.

| Scenario | Result |
|---|---|
| `long-streams` | Others were 2% good beside the streams, and 7% beside the chats |
| `prompt-flood`, 4 cores | Others were 57% good |
| `parser-flood`, 3 cores | Others' p99 first token rose 6.7 and 12.5 times; none was good |
| `kv-memory`, 4 cores | 77 streams without `max_tokens`, 143 with it |
| `overload` at 5×, 7 cores | The mean admitted prompt was 0.77 of the offered one |
| `light-load`, 7 cores | Passed, with 0.7 and 3.5 busy cores: nodes do not poll on a contended machine. It needs an idle one |

Two first versions missed their fault. `kv-memory` with `peak`'s prompts was limited by compute (73 and
68 streams), so it uses short prompts. A prompt of 58,000 bytes was refused by its size without being tokenized, so
the flood now stays just below that bound.
