# Passing nearer to saturation

## Problem

The scheduler of 0.5.0 refused 11 to 20% of the requests on 16 VMs whose cores were partly idle. Its overload tests passed only on
the seed that its constants were chosen on, and `fairness` missed in 4 of 7 runs. Figures are from `simulation_benchmark` unless
they name VMs. Routing and host selection changed between the tables, so compare rows only within one.

## Between machines, latency is the limit

The first suspects were the prefill window and the queue order. But 86% of the refusals were for the gap limit. A pass of 115 ms
had 85 ms of network time and 18 ms of wake-ups and queueing. The planner divided 130 streams into five cohorts to shorten the
other 12 ms, and their calls and weight reads added nearly as much latency as they saved.

Four workers with both roles, 26 requests/s, 70 µs of CPU per message, one seed:

| Gain required of another decode cohort; prefill rows | Good | CPU µs per token | Calls/s |
|---|---|---|---|
| 1.5%; 256, as in 0.5.0 | 86.3% | 3,338 | 5,814 |
| 3%; 512 | 93.7% | 2,804 | 3,462 |
| 3%; 1,024 | 85.4% | 2,901 | 3,035 |

On VMs, messages of 1,024 rows did not lengthen decode round trips, and hosts were 43% busy, against 54% with 200 rows. The simulation
disagrees because it processes each message whole. The choice of 768 rows lies between the two; it is not a measured optimum.

Seven workers with `--shared-vms`, 30 requests/s, two seeds. Each row changes one thing in the last row that is in bold.

| | Good | Of admitted | Goodput, and good of admitted, at 70 requests/s |
|---|---|---|---|
| **512 rows; admit up to a pass of about 114 ms** | 89.9% | 99.9% | |
| Another cohort must gain 5% | 87.9% | 100% | |
| A window of at least three cohorts | 89.7% | 100% | |
| Admit up to 117 ms | 95.1% | 99.0% | |
| **768 rows; 116 ms** | 95.9% | 99.7% | 168, 98.9% |
| 117 ms | 97.5% | 99.7% | 166, 96.8% |
| Split cohorts only above that limit | 95.1% | 99.8% | 162, 98.8% |
| Late decoding does not throttle prefill | 95.4% | 99.8% | 159, 98.7% |
| Nor do the hosts' queues | 96.6% | 99.9% | 157, 98.5% |

The throttle for late decoding was removed, because on VMs prefill traffic did not change decode round trips. Lengthening the
period to 117 ms as well failed: 10% of the admitted streams missed their mean gap, because they had no lead to spend in a burst.

## A burst is not an overload

0.5.0 switched to the fair order as soon as one prompt could be late. That order ignores deadlines, so the busiest tenant lost several
short prompts where giving up one long prompt was enough. The Moore-Hodgson algorithm minimizes the count of late jobs, but in a lasting
overload it would admit only short prompts. A token bucket of refusals separates the two. Eight cores, three seeds:

| Good requests; those of the worst tenant | `peak`, 23 requests/s | `bursty`, 36 requests/s |
|---|---|---|
| Fair order | 97.5%; 93% | 97.1%; 93% |
| Fewest refusals, with a bucket of 10 | 98.8%; 98% | 98.6%; 98% |
| A bucket of 30 | 98.9%; 98% | 98.9%; 99% |
| A bucket of 10, and streams with a lead skip a cohort while prompts wait | 97.6%; 97% | 98.1%; 97% |

Lending the streams' lead to prefill lost more in weight reads than it lent, and raised the p99 gap from 62 to 83 ms.

## The mix of prompts in an overload

0.5.0 balanced two biases with a constant. Both are now removed at their source:

- Whenever the queue was briefly feasible, the order of deadlines favored short prompts. Staying in the fair order moved the mix at twice the capacity from 91% to 102%.
- Long prompts could wait longer, and so be tried on more orchestrators. On seven workers at 70 requests/s, the mix was then 139%. One limit
  on the wait for all lengths gave 127%. Counting that wait from the arrival at the gateway gave 103%, and raised goodput from 143 to 170.

With a neutral mix, goodput still fell at five times the capacity, because fair shares go to small tenants, whose prefixes are rarely
cached. A preference for cached prompts recovers that, partly by favoring short ones. Goodput and mix, over three seeds:

| Preference, in seconds of service | 8 cores, 2× | 5× | Three workers, 2× | 5× |
|---|---|---|---|---|
| 0 | 538, 99% | 504, 100% | 107, 102% | 103, 101% |
| 0.15 | 553, 98% | 542, 95% | 110, 100% | 107, 98% |
| 0.2, with a bucket of 20 instead of 30 (chosen) | 561, 97% | 551, 93% | | 109, 97% |

At 1.2×, two of five seeds then had a mix of 90%. Hysteresis on leaving an overload changed nothing. Part of the cause was its start, when the limit
on the wait refused all postponed long prompts at once; it now applies only to later arrivals. The result on 8 cores, for seeds 1 to 5:

| Load | Goodput | Mix, % |
|---|---|---|
| 1.2× | 567, 556, 578, 562, 554 | 91, 94, 97, 91, 98 |
| 2× | 551, 560, 546, 543, 551 | 94, 99, 102, 95, 98 |
| 5× | 581, 555, 565, 604, 560 | 92, 94, 93, 91, 93 |

Margins remain narrow: a seed's lowest goodput is 90% to 99% of its highest. The seven workers have 98.4% good requests at 30 requests/s, but at 70
only 98.1% of the admitted ones are good, mostly for their mean gap; the target is 99%.
On three workers at 5×, 99.1% of the admitted requests are good. Neither a higher error quantile (98.8%) nor refusing late prompts
with an empty pipeline (no change) improved that.

## Weights

`--weighted-tenant` reproduced the `fairness` miss: weights of 3 and 1 got a ratio of 1.47. Streams of the heavier tenant were slowed, and its requests held,
so that the small tenants' prompts could finish within 0.22 s, although they have 1 s.

| Three seeds | Ratio | Goodput |
|---|---|---|
| The order of 0.5.0 | 1.47 | 432 |
| The new order | 2.15 | 568 |
| Those prompts get half of the first-token limit (chosen) | 2.69 | 638 |
| All of it, which leaves them no margin | 2.96 | 657 |
| Half, and the fair order throughout an overload | 2.80 | 602 |
