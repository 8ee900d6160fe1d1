# Replays, pacing and slow orchestrators

Figures are from `simulation_benchmark` unless they name real machines.

## A destroyed worker

Its streams may stall for 2 s, and no other request may miss. On 14 VMs at 48 requests/s, the longest stall was 2.7 s and 12 new
requests were refused. The first guess was that short replays waited behind long ones. A trace showed three other causes:

- The stream and saturation terms of routing put 63 replays on 8 of 13 orchestrators. One got two prompts of 4,000 tokens.
- The replays filled each prefill window at once, which closed it for a pass of 0.45 s. A new prompt can wait only about 0.3 s.
- The hosts' queues shrank the windows to a third, and refused requests followed their affinities past idle orchestrators.

The fastest of 14 workers is destroyed at second 9, for seeds 1 to 5. Each row adds to the last row in bold.

```sh
build/simulation_benchmark --layout both-roles --machines 17 --gateways 2 --gap-limit 0.12 --shared-vms --rate 62 \
  --output-mean 80 --output-sigma 0.2 --warm-up 3 --duration 9 --lose WORKER:9 --seed SEED
```

| | Longest stall, s | Stalls over 2 s | Other misses |
|---|---|---|---|
| **Before** | 2.20 | 11 | 12 |
| **Replays are routed by finish time** | 2.07 | 2 | 41 |
| **The longest is assigned first** | 1.93 | 0 | 35 |
| Replays are due after 2 s, in deadline order | 1.93 | 0 | 47 |
| **Windows shrink above 0.25 s of queueing, not 0.13** | 2.13 | 1 | 24 |
| **Replays are due after 2 s, in deadline order** | 1.86 | 0 | 12 |
| **Redirected requests ignore affinities** | 2.04 | 1 | 16 |
| **Prompts with under 0.25 s of slack may fill 1.5 windows** | 2.07 | 2 | 3 |
| The others may fill only 0.6 | 2.01 | 1 | 0 |
| **Launches are paced** | 1.68 | 0 | 0 |

The change to redirects shows no gain by itself; it stayed on the evidence of the trace. In an overload, 0.25 s of queueing left only 97.8% of the
admitted requests good, against 99.4%, so an overload keeps 0.13 s and is not paced.

At 70 requests/s, near the capacity of the 13 survivors, the target is **still missed**: the longest stall was 2.00 s, and the seeds had 2, 8, 0, 1 and 0
other misses. Before, the first seed had 3.7 s and 34 with a loss at second 12.

## An orchestrator that is 10 ms further away

On VMs, about one stream per second had a gap of 600 to 700 ms. A slow orchestrator's share was one stream, to measure it. That stream
migrated away, and the next request took its place. Probes without a client now take the measurement.

At the onset, a stream waited one pass of 330 ms for a cohort, and then another for its token. It now starts a cohort of its own. The longest gap was 0.54 s when the wait
was bounded by the last complete pass, and 0.52 s with a pass extrapolated from six layers and a margin of 8%. It is under 0.5 s with half of the spare time as the margin.

## Short streams: not solved

A new stream waits for the next cohort, so about a tenth of the streams' prefixes of up to 40 tokens exceed the mean gap of 120 ms. Counting that wait as lateness
lowered this from 11.7% to 9.1% at 70 requests/s. But the other misses after the loss of a worker rose from 11 to 34, probably because lateness splits cohorts, so it was not kept.
Holding the first token back until the cohort starts would satisfy the measure and help no client.

## `large`

Admission tested the running streams without the new one. With `large` on a slow machine, that one is a fifth of the gap limit. Also, the prefill pipeline of such a machine is
usually empty, so it admitted late prompts as if it were idle. Eight cores, 10 requests/s, prompts of 250 and outputs of 50 tokens, one seed:

| Good of admitted; goodput; mean admitted prompt | Speed 0.3 | Speed 0.5 |
|---|---|---|
| The scheduler of 0.4.0 | 69%; 2.6; 170 | 90%; 7.1; 169 |
| Before | 14%; 0.5; 249 | 86%; 7.0; 263 |
| Admission counts the new stream | 71%; 2.9; 259 | 89%; 6.9; 278 |
| And an overload admits no late prompt beside a stream (chosen) | 82%; 3.1; 146 | 100%; 7.9; 139 |

The last change favors short prompts, because only those can be on time there. At speed 0.3, two streams take the whole gap limit.

## Bursts on one machine

A refusal is a certain miss, so I let a prompt without an alternative spend the margin of its prediction. Four cores, 10.5 requests/s, five seeds:

| A prompt may also wait for | Good | Of admitted |
|---|---|---|
| The scheduler of 0.4.0 | 91.6% | 99.7% |
| Nothing | 90.6% | 100% |
| The error quantile and the headroom | 91.2% | 99.9% |
| Those and one cohort | 91.1% | 98.5% |

Neither was kept: with the first, admitted prompts at five times the capacity were 11% shorter than the offered ones.
Letting urgent prompts fill 1.5 windows doubled the refusals at 8 requests/s: one machine has no idle cores to give them.

## `chat` and `non-streaming` in an overload

On a real machine, they had 27% and 20% less goodput than 0.4.0. The simulation has only their lengths and arrivals, and shows a similar loss, with a different mix of prompts.
Eight cores at speed 0.4, 50 requests/s, prompts of about 970 tokens, five seeds:

| Goodput; mean admitted prompt | `chat` | `non-streaming` |
|---|---|---|
| The scheduler of 0.4.0 | 190; 604 | 192; 597 |
| This one | 148; 869 | 144; 887 |

## Long streams

Beside 250 and 500 long streams on a VM, only 97.3% and 93.9% of the small tenants' requests were good. Without a flood of prompts, these tenants now have about the margins of 0.5.0
again. A similar simulated case went only from 98.8% to 99.0%, so the cause on the VM is not confirmed.
