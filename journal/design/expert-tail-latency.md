# Tail latency and host failures in expert calls

All timings come from a shared machine at load averages of 30 to 110, where the
p99 gap of healthy runs ranged from 31 to 95 ms. They show that each defense
works; they cannot resolve a rise of 10 ms.

## Problem

A token makes 24 calls in sequence. If 1% of calls take 100 ms longer, 21% of
tokens stall. The p99 token then contains two delayed calls, so for the p99 gap
to rise by at most 10 ms a hedge must leave within about 4 ms.

## When to hedge

- **A fixed quantile of latency** (not built) hedges that share of calls in a
  healthy cluster too, and one threshold cannot suit calls of 1 and of 2,000 rows.
- **An acknowledgement for each call** (not built) would detect a lost message
  soonest, but adds half again to the message count.
- **Chosen:** 1.5 × the typical latency of the call's size, plus a margin. The
  margin rises 16% for each call that ends between one and two hedge delays,
  where a hedge is wasted, and decays so that 0.4% of calls do. Longer stalls do
  not move it. Its limit of 40 ms keeps a 100 ms stall outside that window;
  otherwise stalls would raise the margin until nothing was hedged.

Hedges never start a load and never own their rows, so a failed hedge needs no
handling. Prefill has its own model and budget, because it queues behind decode.

Wrong guess: the count of late calls could tell the controller when to add
spares. An adaptive threshold keeps that count near 0.4% in any cluster, so the
client now counts decode calls that are 50 ms late instead.

## Frozen or busy

Silence does not identify a frozen host: a large batch on one thread is silent
for 200 ms too. The client pings when a call is late, and the host's event loop
answers whatever its threads do. Silence is summed from timer intervals of at
most 10 ms, so an orchestrator that was itself paused suspects nobody.

## Results

`standard`, 3 hosts with spares (plus a fourth as the slow one), 4 cores,
4 requests/s, 12 s, one line per run. "Off" is without hedging, ejection and
load balancing.

| Fault | Defenses | Gap p50 / p90 / p99 / max, ms | Good | Hedged messages |
|---|---|---|---|---|
| None | on | 21 / 56 / 95 / 155 | 88% | 0.2% |
| None | on | 23 / 32 / 73 / 148 | 100% | 0.1% |
| 1% of calls delayed 100 ms | off | 32 / 135 / 236 / 251 | 0% | 0 |
| | on | 27 / 43 / 73 / 165 | 95% | 1.2% |
| | on | 18 / 28 / 45 / 70 | 100% | 1.3% |
| A host frozen 100 ms every second | off | 31 / 48 / 144 / 201 | 100% | 0 |
| | on | 15 / 19 / 28 / 42 | 100% | 0.2% |
| | on | 12 / 16 / 26 / 36 | 100% | 0.2% |
| A host 10× slow | off | 96 / 471 / 819 / 1,163 | 0% | 0 |
| | on | 18 / 23 / 35 / 101 | 100% | 0.4% |

Before decode and prefill were separated, adjacent pairs of runs without and with
the delay fault had p99 gaps of 45 → 62, 32 → 36 and 40 → 49 ms.

## Choosing a replica

The first version drew a replica at random for each batch, by weight ÷ latency
ratio ÷ (1 + outstanding calls). On 30 hosts the table planned the busiest at
1.03 × the mean, but it executed 1.25 × (1.18 × with weights alone). A few
prefill batches carry most rows, so random draws converge slowly, and the load
terms biased the shares. It is now a deficit round robin in rows. Outstanding
calls only reorder replicas, and latency counts only beyond 1.5 ×.

A replica of hot blocks gets its weight's share of the hot experts even where
that splits a row. Always taking the fewest hosts would give it only rows whose
four experts are all hot. Retries of cold rows do take the fewest hosts.

## Keeping spares warm

Duplicating calls to spares would break the equality of executed and billed
calls, and moving calls there would make rows wait whenever the spare is cold.
So calls move, but a cold spare starts the load and refuses them. In the runs
above without hedges, executed ÷ billed was 1.0000.
