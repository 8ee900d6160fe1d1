# A verdict on the dashboard

## Problem

With 80% of requests refused or late, the first screen had no warning. With PostgreSQL or all expert hosts
frozen, it looked idle. Heartbeats had no count of late requests, no ledger health and no limits. At 200
machines, the page fetched over 1 MB every second.

## Options

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who finds late requests? | The gateway, with the limits that each session's orchestrator sends | Histograms have no mean gap per request and no prompt length. An orchestrator does not see the time of a failover. Gateway flags could disagree with the scheduler's |
| Who computes rates? | Every controller, from two snapshots of each gateway process, 5 s apart | A browser has no rate in its first poll, and tenant sums fall when one gateway restarts. A moving average never reaches zero, which the stall check needs |
| How does the body shrink? | A second view, without counters or replica lists | Scripts read the fields of `/admin/status`. Filtering in a gateway would parse 1 MB on the loop that streams tokens |
| Is a 429 a miss? | No; it has its own rate | One tenant over its quota would mark a healthy service as failing |

Stalled streams never end, so no request rate shows them. They have their own check.

## Results

In a unit test with 416 nodes, 400 active tenants and blocks of 8 experts, the summary has 136 kB and the
status 412 kB. That status is a lower bound: most counters are zero, and no block is resident. Chromium
parsed and laid out that summary in 27 to 74 ms on a loaded machine. No real cluster of that size was used.

One `standard` cluster on 8 shared cores, under the `peak` workload:

| Case | Banner |
|---|---|
| 2 requests/s | Healthy; 100% good |
| 82 requests/s, after 15 s | Failing; 2.5% good, 90.4% refused |
| Expert hosts frozen | Failing; no expert host is reachable, and no stream receives tokens |
| PostgreSQL frozen, no requests | Failing; 2 of 2 gateways cannot write |

The second row understates the good fraction, because most accepted streams had not ended yet.

The first version put the p99 gap beside the limit of the mean gap. The healthy cluster then showed a green
183 ms over "mean limit 120 ms". The tile now has the median.
