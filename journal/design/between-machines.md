# Scheduling between machines

All runs use `standard` and `peak` with a gap limit of 120 ms, on VMs whose traffic goes through a
user-space tunnel. Each row is one run. VMs of one type differed by up to 3× in speed and from 2 to
5 ms in round trip, so differences under 10% are noise.

## The network

A TCP echo between 8-core VMs, two connections:

| Message | In flight | Mean round trip | p99 | MB/s, both directions |
|---|---|---|---|---|
| 300 B | 2 | 1.7 ms | 3.4 ms | 1 |
| 10 kB | 24 | 2.2 ms | 4.8 ms | 216 |
| 30 kB | 16 | 2.8 ms | 6.7 ms | 347 |
| 100 kB | 8 | 3.8 ms | 9.5 ms | 425 |

I guessed that keeping every vCPU awake with polling threads would shorten round trips. It tripled
the p99 and cut bandwidth by a quarter, because the tunnel needs about one core. So one core in four
gets no compute thread.

## Four machines: mixed cohorts fail

One stream on an idle cluster took 81 ms per token. With 1 orchestrator and 2 hosts, saturated
throughput was 2,100 to 2,400 equivalent tokens/s whatever I changed (9, 12 or 20 cohorts, pinned or
not, polling or not), with the orchestrator under half busy. That led to separate decode and prefill
cohorts; see [cohort-scheduling.md](cohort-scheduling.md).

## 16 machines: the slowest host is the limit

With 7 orchestrators and 6 hosts, overloaded, in equivalent tokens/s:

| Change | Total |
|---|---|
| 180 ms prefill pass, 512 rows, about 80 rows per decode cohort | 21,300 |
| 320 ms prefill pass | 20,800 |
| The same, 256 rows | 16,100 |
| The same, 1,024 rows | 23,400 |
| 320 ms, half as many decode cohorts | 17,000 |
| 320 ms, 7 unpinned threads that sleep | 19,900 |

More work in flight only lengthened the calls, so something shared was saturated. Hosts with equal
threads and equal calls were 64% to 89% busy, and every token visits the slowest. The controller now
weighs hosts by measured speed. The row limits in this table did not hold, because cohorts merged;
I noticed that only at 64 machines.

98 requests/s passed (99.26% good).

## 64 machines: five fixes

| Change, each on top of the last | Offered requests/s | Tokens/s | Missed |
|---|---|---|---|
| As at 16 machines | 520 | 33,000 | 80% |
| Prefill target allows for large messages; overload admission without length bias | 520 | 75,000 | 40% |
| Orchestrators report that they are full; 40% more decode cohorts | 520 | 69,000 | 45% |
| Decoding judged by its mean pass; only final refusals count as overload; decode cohorts as before | 480 | 72,000 | 48% |
| Prefill cohorts stop merging at 384 rows; 29 + 28 machines instead of 24 + 33 | 380 | 71,000 | 5% |
| An orchestrator whose mean pass is over 83% of the gap limit counts as full | 380 | 73,800 | 0.23% |

What each one showed:

1. A 600-row prefill call takes 8 ms with no queueing at all, so a pass was already at its target
   and the window never grew. Under the resulting overload, earliest-deadline admission took mostly
   long prompts, whose deadlines are later: 9 prefilled tokens per output token instead of 3.
2. Gateways prefer the orchestrator with the fewest sessions, which is the slowest one. Two of them
   refused 600 requests/s while fourteen refused none. Reporting "full" spread the refusals but did
   not remove them.
3. A fifth of decode passes were late although the mean was 92 ms, and each one shrank both windows.
   Averaging removed most refusals, and first tokens became late instead.
4. Replies that arrive together merged into cohorts of 1,300 rows, whose pass took 380 ms. With the
   limit enforced, the median first token fell from about 800 ms to 230 ms. The load was lowered in
   the same run, so I cannot separate the two.
5. The remaining misses disappeared once gateways avoided VMs with slow networks. At the same load
   this was the largest single gain in good requests.

## Smaller VMs are better

Orchestrators were 50% busy at their limit, because the tunnel of one VM saturates first. 28 4-core
workers sustained 115 requests/s with about 0.5% misses, which is 196 tokens/s per worker core
against 162 for 8-core workers. At 130 requests/s and before fix 5 they missed 7%.

## 252 machines

242 workers of 4 cores did not keep the 196 tokens/s per core of the small cluster:

| Requests/s | Streams | Missed | Notes |
|---|---|---|---|
| 920 | 19,500 | About 13% | Late first tokens; 166 refusals/s moved to another orchestrator; 3.8 prefilled tokens per output token |
| 760 | 15,400 | 1.9% | Orchestrators 41% busy, hosts 53% |
| 640 | 11,000 | 0.45% | |

30,000 streams need about 1,400 requests/s. I did not offer that, since 920 already failed. A 4-core
orchestrator prefills about 6,000 tokens/s, so one 3,000-token prompt is half a second of its queue, and
small queues multiplex badly. Ideas that I did not try: spreading one prompt's prefill over several
orchestrators, choosing among orchestrators by their predicted first token instead of in steps, and
fewer bytes per row.

The p99 gap alternated between about 140 and 250 ms with a period of 10 s, before any failure. I did
not find the cause.

After the gateway was destroyed, some resumed streams stalled for 12.4 s, about three of the client's
4 s read timeouts. A resume regenerates up to the client's position before it sends a status, and each
timeout starts that again (see [fault-harness.md](fault-harness.md)); I did not confirm that this was the
cause here.

Two mistakes cost machine time: gateways migrated the empty ledger before my dump of the tenants had
loaded, and shards that computed their own start times disagreed.

## `large`

Both layouts of 16 machines missed. With 7 orchestrators and 6 hosts at 4 requests/s, half of the
requests missed, with batches of 6. With 2 and 11 at 2.5 requests/s, 90% missed with a median mean
gap of 127 ms. Each layer reads tens of 4.7 MB experts from DRAM on one host, about 1.5 ms on top of
the round trip. Splitting a layer over several hosts would shorten that; I did not try it.

## A second round of tuning

Twelve 4-core workers, with outputs of σ 0.4 so that a 30 s window is steady after 28 s. Each row is one run; rows of
one group ran on the same VMs, one after another. All but the last group had `--no-keep-warm`, except where stated.

| Orchestrators + hosts; requests/s | Change | Tokens/s | Missed |
|---|---|---|---|
| 6 + 6; 58 | None | 10,500 | 19% |
| | Threads poll for 0.1 ms instead of 20 | 8,900 | 31% |
| | Four unpinned threads that sleep | 9,700 | 28% |
| | Half as many decode cohorts | 10,900 | 23%, a third of them by mean gap |
| | Paced at 115 ms instead of 108 | 9,300 | 32%, a quarter of them by mean gap |
| 5 + 7; 54 | CUBIC instead of BBR | 10,100 | 20% |
| | That, and `--event-loop-core 1 --cores 2-3` | 10,800 | 0.6% |
| | CUBIC, prefill cohorts of 704 rows | 10,400 | 25% |
| | BBR, with keep-warm calls | 10,100 | 28% |
| 6 + 6; 60, with `--event-loop-core` | None | 9,600 | 29% |
| | CUBIC | 9,600 | 24% |
| | Prefill passes 100 ms longer | 9,900 | 26% |
| | That, 30% fewer decode cohorts, and full at 88% of the gap limit | 11,000 | 26% |
| | Longer prefill passes of 256 rows | 10,300 | 34% |
| | 5 + 7 | 10,000 | 24% |
| 5 + 7; 54, with `--event-loop-core` | The previous routing rule | 11,000 | 2.4% |
| | Routing by one cost | 10,700 | 16% |
| | That, and 40% fewer decode cohorts | 7,800 | 37% |

I took the 0.6% for a large gain, and it did not repeat. Steal time on single VMs moved between 0 and 0.3 cores from one
minute to the next, and that outweighed every setting, so I changed no pacing constant. Pacing nearer the limit leaves
no time to catch up after a stall. With six hosts, an expert ran on 16 rows at a time, and by the kernel's rates
reading weights took half of a host's time.

Two things did change. Gateways now choose orchestrators by one cost ([session-routing.md](session-routing.md)). And the
10 s period of the p99 gap is the period of keep-warm calls: every orchestrator split its decode batches over all
replicas of a layer until each replica had run every expert. I found that by reading the code; replicas that
have enough calls of their own no longer get such calls.

## The result

At commit c755f18, which also has faster kernels, 16 and 64 machines both gave 198 tokens/s per core. I cannot
divide that gain among the changes, but two effects are visible at 64 machines. Prefill fell to 3.07 tokens per output token,
with 37.8% of prompt tokens cached, as the routing simulation had predicted. And the p99 gap of each second stayed between 135 and
174 ms, with no period.

My short probes misled me. With outputs of σ 0.4 and a 20 s window, 78 requests/s on 16 machines missed nothing, and the full
run missed 8%.

A run at 63 requests/s then failed in a single moment. An orchestrator logged that one host was silent for 200 ms, which
is TCP's shortest retransmission timeout, and about 220 requests missed, as many as it had streams. With 7 hosts and no spares, a
late call has no warm replica. I suspect that the fallback host's load took the gap past 500 ms, but did not confirm it.
The passing runs have `--spares under-load`.

For `large`, dividing each batch between two replicas shortened the median mean gap, in alternated 30 s runs with 3
orchestrators and 12 hosts at 2 requests/s:

| Placement | Mean gap, ms | First token p50, ms | MB per output token |
|---|---|---|---|
| One replica | 134, 130 | 647, 549 | 0.3 |
| Two replicas, split above 0.5 ms | 123, 118 | 721, 737 | 0.6 |
| Experts striped over all hosts | 123, with a p90 of 155 | 655 | 1.1 |

At 1 request/s every gap was within its limit, and only first tokens missed.
