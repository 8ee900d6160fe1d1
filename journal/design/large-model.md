# `large` between machines

## Problem

On 14 eight-core VMs, `large` passed at no rate, and nearly all misses were late first tokens.

A prefill cohort had 768 rows for every model. On `large` that is 0.8 MB in each direction and about 0.4 s of service, and a cohort's attention, messages and experts run in
series. So a prompt of one cohort used one machine at a time, and its pass took about a second on an idle cluster.

## Design

A remote cohort has at most 0.1 s of service and at least 128 rows. The cohorts of one prompt then overlap on different machines. `standard` keeps 768 rows unless a worker is small or slow.

## Simulation

`--layout both-roles --shared-vms --gap-limit 0.12 --cores 8 --machines 17 --gateways 2 --model large`, one seed each, with 56 to 142 requests in the window. Short outputs isolate the prefill.

| Speed; requests/s; output tokens | Cohort rows | Good | First token p50; p90, s | A prefill call on the network; on its host, ms |
|---|---|---|---|---|
| 0.6; 3; 100 | 768 | 46% | 1.20; 1.92 | 16.9; 17.2 |
| 0.8; 4; 40 | 192 | 100% | 0.53; 0.92 | 8.2; 6.2 |
| The same, with twice the window and launch rate | 192 | 100% | 0.50; 0.82 | 8.3; 6.8 |
| 0.65; 2.5; 20 | 128 | 99.3%; no late first token | 0.48; 1.00 | 7.1; 4.4 |
| The same, with twice the window and launch rate | 128 | 98.6% | 0.48; 0.89 | 7.4; 5.2 |

I expected that a prompt would also need a larger window than its own machine's share. It did not.

## Real workers

`moeserve bench --scenario call-cost --preset large --rate 0.8 --output-mean 40 --output-sigma 0.3 --time-scale 0.55`, on four workers of seven cores with a round trip of 2.5 ms.
The machine was a quiet AMD EPYC of family 25. The versions alternated, with seeds 1 to 3. Misses include the warm-up from a cold start, up to second 55.

| | 39313f6 | 71a9d87 |
|---|---|---|
| Rows of a prefill call | 442, 444, 407 | 114, 117, 116 |
| A prefill layer, ms | 59, 62, 61 | 22, 21, 26 |
| Expert CPU µs per prefill row | 335, 352, 377 | 393, 412, 449 |
| Misses | 26 of 34, 24 of 42, 41 of 57 | 21 of 34, 21 of 42, 44 of 58 |

**Neither version passes there, and no gain in goodput is shown.** A pass is 2.6 times as fast and costs 18% more expert time. These cores need about 11 s for a prompt of 1,000
tokens, over twice as long as the simulated ones, so one prompt needs 11 of the 28 cores to be on time. The change has not run on 14 VMs.

## The next limit is decode

With outputs of 200 tokens at 6 requests/s and speed 0.8, about 7 tokens/s per core were good, and a third of the requests were refused with half of the cores idle.
A cohort had 2.7 rows and read 7.6 experts, since round trips take 70 of the 120 ms and the planner splits cohorts to meet the rest.

| Change | Rows of a call | Host µs per row of a call | Goodput per core |
|---|---|---|---|
| None | 2.6 | 1,650 | 7.1 |
| A split must also gain the hosts' added time | 3.5 | 1,410 | 7.1 |
| And expert affinity has its full weight from 4 streams | 3.7 | 1,390 | 7.3 |
| And twice that price, with calls divided among hosts from 0.5 ms | 3.8 | 600, on each of about three hosts | 6.3 |

None was kept: each saved CPU time, but latency was the limit. All streams on the few nearest orchestrators would read the hot experts least often. I did not build that.
