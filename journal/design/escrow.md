# Monthly caps: reserve calls before they are delivered

**Problem.** Each gateway estimated a tenant's spending after it had delivered tokens (`monthly_spending.cc`). The estimate took 14 commits and had
five open bugs. On 0.7.0, with a cap of 20,000 calls:

| Bug | Seen | Test |
|---|---|---|
| O8: each gateway delivers the rest of the cap | 40,768 calls with two gateways and no fault; twice the cap in an outage | `test_streams_of_all_gateways_spend_exactly_the_cap`, `test_monthly_cap_ends_streams_during_an_outage[2]` |
| O9: resumes of the previous month's requests ignore the new cap | 378,720 calls with 8 streams | `test_resumes_of_the_previous_month_spend_exactly_the_new_cap` |
| O10: in an outage, a gateway guesses which month pays | A stream ends with `ledger_unavailable` below the cap | `test_stream_of_the_previous_month_spends_exactly_the_cap_across_an_outage` |
| O11: each gateway finishes one body past the cap | All 8 of 8 concurrent bodies, where 2 reach the cap | `test_one_body_crosses_the_cap`, `test_only_the_body_that_crosses_the_cap_of_several_gateways_is_delivered` |
| O12: a gateway's count outlasts a lower usage | A final 429 below the cap | `test_lower_usage_lifts_the_cap_at_once` |

The fault harness's new rule `cap_exceeded` fails 17 times in a short run of 0.7.0.

## Design

A delivery is granted only while billed + reserved calls are below the cap, so they exceed it by less than one delivery in all, not one for each stream.

- **Nothing is counted twice, because nothing is counted.** `grants` has one row for each unsettled ownership, with a position. A request reserves
  calls(highest grant or recorded position) − calls(billed), which `sum_spending` derives from the rows in one snapshot. A takeover adds a row, and a
  superseded owner's row stays until it settles. There is no table of budgets that a restore or an undo must correct.
- **A renewal replaces a grant**, and first lowers it to what was sent. So a denied owner holds nothing that others wait for, and a lowered cap needs no
  further mechanism: owners renew when their tenant changes. Renewals also travel through the relay, so they are numbered, and a late one changes nothing.
- **A slice is the rest / (8 + the number of reservations).** After k grants, 7/(7 + k) of the rest is left. A fixed fraction would leave nothing for
  the 30th stream of a small cap.
- **A resume's position needs a grant too.** A client can name any position, and that is billed as delivered.
- **`insufficient_quota` needs delivered calls at the cap.** Otherwise the denial is retryable, which answers the objection in `bugs/ledger/cap-overshoot.md`.
- **Requests of 0.7.0 gateways**, and those that run when a cap is set, get an empty grant. It makes their checkpoints count.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which month pays? | Every reservation counts in the current month. If a grant does not fit its request's past month, that month is closed | A month in each grant. The roll-up decides where a bill is posted, by finality and by `capped_months`, and so can contradict it. One request would also need a bill for each month |
| How does an accept avoid its tenant's lock? | Allowances: 16 rows that hold half of an ample rest, drawn with `SKIP LOCKED`. They are reservations like any other, nothing returns to them, and any can be deleted | A lock for each capped tenant in a batch; see "control" below. On paper: a pool for each gateway, which needs a lease's lifecycle; a shared lock with a margin, which still sums the rows in each batch |
| When is a lost gateway's grant released? | At its spool's replay, once it [has stopped renewing its lease](../bugs/ledger/spool-copy-releases-grants.md), or else after the finality delay | Never: a lost disk would block that part of the cap for the month. At the lease's expiry: a gateway that is only cut off still delivers |

## What failed

- **The first version waited for the budget's lock when no allowance was left.** With ample caps that looked fine. Then the largest tenant got a cap that ran out
  during the run. Each batch holds one of its requests, so all 36 gateways queued behind sums of 50 ms: 55% of the sampled waits, an accept p99 of 9.7 s, and
  31,314 failed accepts of all tenants in 20 s. Now the lock is only tried, and a transaction that does not get it grants nothing; the owner renews. The same run then had no
  such wait, a p99 of 2.8 s and 92 failed accepts, on a primary without idle CPU. No lock order is needed either. The price: near its cap, a busy tenant's
  request is more often accepted and then ended than refused, and its renewals can take several tries, 200 ms apart.
- **A past month's request waited for itself.** Its unbilled calls were reserved in this month but would be posted to the past one, so the denial was retryable for ever.
  The simulation found it in 3 of 20,000 seeds. Such a denial now closes the past month.
- **Allowances first expired with their month**, which would have sent every capped tenant through the lock at midnight. They count in the new month anyway.

## Lock waits at 3,600 requests/s

The production client as 36 gateways, 30,000 streams, 400 tenants of which the largest has 12%, and one checkpoint for each request. The primary had three cores of
a busy VM (load average 27 to 200); a synchronous standby shared one with the load. Three alternated runs of 12 s, with the gateways' backends sampled every 50 ms.

| | Waits for a budget | Other lock waits (table extension) | Accept p50, ms | Accept p99, ms | Failed accepts | Primary's CPU per request, µs |
|---|---|---|---|---|---|---|
| No caps | 0 | 6, 7, 6% | 138, 143, 146 | 290, 577, 415 | 0, 0, 0 | 729, 666, 717 |
| All tenants capped | 0 | 14, 9, 11% | 497, 321, 392 | 1,232, 912, 1,003 | 5, 0, 0 | 805, 786, 816 |
| Control: no allowances, and waiting for the lock | 79, 80, 79% | 0% | 6,318, 5,848, 6,145 | 9,280, 8,704, 9,248 | 27,448, 31,333, 31,929 | |

Caps cost 14% more CPU and 0.7 kB of WAL for each request. That saturated the three cores, which explains the latency. About a third of it is
maintenance, which sums the running requests of capped tenants every 2 s, as it did in 0.7.0. The usage queries of 0.7.0, which took 1.0 core for 400 capped tenants, are gone.

The same load with all checkpoints, at c510eab on an idle 32-core AMD EPYC VM with 12 cores for the primary, in three alternated runs of 15 s:

| | Waits for any lock | Accept p50, ms | Accept p99, ms | Worst, ms | Failed accepts | Primary's CPU per request, µs |
|---|---|---|---|---|---|---|
| No caps | 0.3, 0.3, 0.4% | 4.3, 4.0, 3.6 | 26, 23, 22 | 66, 41, 44 | 0 | 2,465, 2,456, 2,402 |
| All tenants capped | 0.7, 0.6, 0.6% | 6.1, 6.9, 6.2 | 27, 30, 29 | 55, 52, 53 | 0 | 2,660, 2,710, 2,700 |

Those waits are table extensions, so ample caps cause no convoy. The run in which the largest tenant's cap runs out was not repeated there.

## Lines

Deleted: `monthly_spending` and `request_spending` (501 lines, and 533 of tests), and about 100 lines of their callers. Added: about 400 of SQL, 210 in the ledger's client, and 410 of its tests.
The runner's side is in `request/ownership_grants.cc`.

## Cost on `peak`

The median CPU time of gateways and ledger changed by −5%, with overlapping ranges; [design/costs-on-peak.md](costs-on-peak.md) has the runs.

## A large tenant's cap running out

With 12,000 running requests, one sum takes about 0.1 s, and a slice of rest / 12,008 is one token. Three changes followed from that. They were measured only together.

- A slice is at least 1/72 of the rest, so a stream renews once or twice.
- Near the cap of a tenant with over 1,000 reservations, accepts get only allowances for a second after each sum, and are otherwise denied. With a threshold of 256,
  `ConcurrentAcceptsExceedTheCapByLessThanOneDelivery` got its denials with 16% of the cap unreserved. That is the price, and why smaller tenants keep the exact answer.
- Maintenance sums only tenants without an allowance, with an empty grant, or whose usage and allowances reach the cap.

At 5,000 requests/s and 100,000 streams, accepts then had a p99 of 65 ms and a worst case of 329 ms, none failed, and there were at most 125 renewals a second.
That is one run of 72 s. It ended with 94% of the cap billed and over nine tenths of the tenant's requests denied, so the last calls were not observed.
