# The ledger's work is bounded

**Problem.** Maintenance was one transaction with a timeout of 10 s, and three of its parts had no limit. Once one exceeded the timeout, every attempt started
from the same state ([bug](../bugs/ledger/maintenance-stops-for-good.md)). Accepts scanned tables that only deletion kept short, which an open snapshot
prevents ([bug](../bugs/ledger/open-snapshot-delays-accepts.md)).

## Steps

Maintenance has six steps: leases, usage, caps, content, payloads and archive. A commit handles 2,000 rows, 20,000 deltas or 64 MiB of payloads.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Which lock? | One for each step, only tried, under a shared lock that a restore or a gateway of 0.8.0 takes exclusively | One lock for all: among 36 gateways, another takes it between two commits and starts again, so the last steps starve. A stored next step: a failing one would stop all |
| A failing step? | Each is a job with its own timeout | An exception handler in SQL cannot end a statement that hangs |
| Finality behind a backlog? | It advances only in the commit that empties the queue | Advancing anyway would move hours of usage into adjustments, perhaps of another month |
| Which caps are compared? | Those with new usage, those that a new month lifts, and 2,000 others in rotation | All, as before: the cost grows with idle tenants |
| A new month? | Batches of 2,000, each one statement and one version of the tenants | A month in each tenant's state needs no write, but gateways of 0.8.0 would never see the cap lifted |

## Horizons

A row of `usage_deltas`, `payload_changes`, `grants` or `allowances` has the id of the transaction that wrote it. A horizon is an id below which no row is live, so an index
scan from there meets none of the older dead rows. It never passes the oldest running writer, which a reader does not hold back.

- A time or a sequence would not do: a slow commit can appear behind the horizon, and its bill would be lost.
- Transaction ids mean nothing in a logical copy. So a horizon stores its writer's id, and counts only while that equals its `xmin`. A restore also deletes all horizons.
- A counter that is updated in place has as many dead versions as the queue has dead rows.
- Grants have a horizon for each tenant, since one lost gateway would hold a common one back for an hour.
- With two indexes on `transaction_id`, a plan from an empty table could scan the wrong one. So one is on `transaction_id + 0`.

## What still grows

| Work | Grows with |
|---|---|
| The sum of a capped tenant without an allowance, and a usage query | That tenant's running requests and its own deltas that are not rolled up; past 1,000 of those, only a renewal sums. Under a snapshot, also its grants since its oldest running one |
| Reading a row that maintenance rewrites, such as `payload_totals` | The age of a snapshot, by about two versions a second |
| The scans of `streams` and `grants` by maintenance and for orphans | The row versions that a snapshot keeps. No client waits for them, but they use the primary's CPU and buffers |
| Any lookup of `requests` by id, if that table was vacuumed while empty | Its rows, until the next `ANALYZE`: the plan can use the listing's index. Seen once, and not fixed |

## Measurements

Single runs of `tools/ledger_soak.py` at 1,650 requests/s, shortened, with both servers and the load on seven cores of a busy VM, and `max_wal_size` at 1.5 GB. Every bill was exact in those that ended.

| Case | Load average | Accept p99 / worst, ms | Errors | Caught up after | Passed |
|---|---|---|---|---|---|
| `month-end`, 120 s, while each gateway still copied all keys for each batch | 130 to 160 | 8,530 / 12,607 | 10,169 | 46 s | No |
| `month-end`, 120 s | 45 | 279 / 676 | 0 | 16 s | Yes |
| `snapshot` of 200 s, in 260 s | 45 to 200 | 8,227 / 11,395 | 7,880 | 17 s | **No** |
| `backlog`, stopped after 140 s, while accepts still summed backlogs | Over 100 | 2,000 to 7,800 in its intervals | 29,322, in the first 40 s | Half of it | **No** |

- The first run also had a p99 of 1.8 s before the month's end, so the two do not show what sharing the keys gains.
- Under the snapshot, checkpoints grew `streams` from 0.2 to 4 GB, beyond the buffers, and the primary had no idle CPU after 50 s. Of the index entries read, 31 million were lookups of streams,
  22 million the search for orphans, 14 million maintenance's scans by `ended_at`, and 40 million old versions of rollups, totals and allowances. Those of `usage_deltas` were under 0.6 million.
  Idle cores may suffice. Otherwise, the search for orphans should slow down with its cost, and checkpoints need a log instead of updates.
- Behind the backlog, each batch of accepts summed several tenants' deltas, timed out, and lost the allowances that would have ended that. Now a renewal sums one such tenant.
  The first version of that was worse, on cores that tests shared: a p99 of 18 s and 65,194 errors in 60 s. Accepts read 10,000 deltas of each tenant while they held the lock that
  the renewals needed. Now they read 1,000, without it.
- `base` and `peak` have not run on this design.
- The second run found a plan that read all grants for each tenant, because the table had been vacuumed while empty (`PlanFromEmptyTablesReadsNoGrantOfOtherTenants`).
- Summing 500,000 deltas of one tenant took 2.6 s, and 0.2 s once they were grouped before their posting time was computed.

At full length, at commit 1094527b, on 12 cores of their own while the other 20 were saturated, with `max_wal_size` at 8 GB. Every bill was exact.

| Case | Accepts | Accept p99 / worst, ms | Errors | Primary's cores | Caught up after | Passed |
|---|---|---|---|---|---|---|
| `backlog` | 990,150 | 291 / 1,273 | 0 | 3.7 to 5.9 | 154 s | Yes |
| `snapshot` | 650,597 | 593 / 3,318 | 0 | 3.9 at the end | 3.5 s | **No** |

The snapshot's p99 stayed under 200 ms for its first two minutes, and then was 490 to 1,220 ms in each half minute. Steps of maintenance timed out repeatedly until it ended.

## The cost on `peak`

All fixes at the limits together (6db06f44 against 4a259eef), alternated four times on 28 Zen 3 cores with 220 closed-loop clients. No fix was measured by itself.

| | Before | After |
|---|---|---|
| Tokens/s for each core | 161, 158, 173, 168 | 154, 163, 163, 175 |
| PostgreSQL's CPU time for a token, µs | 16.0, 16.6, 15.7, 18.2 | 18.7, 17.4, 17.6, 18.5 |
| The gateway's | 46, 49, 46, 50 | 52, 47, 48, 48 |
| Refused requests, of about 700 | 5, 34, 0, 0 | 100, 18, 0, 0 |

The later fixes (4a259eef against 55b477c4), among them the complete lookup of paid tokens and the collapse of huge pages on one thread, alternated three times on an idle VM with 32 AVX2 cores.
`peak` had the same load for 25 s, and the soak was `--case base --duration 90 --rows 600000`. The VM's speed varied, and the later commit ran second in each pair.

| | Before | After |
|---|---|---|
| `peak`: tokens/s for each core | 141, 164, 156 | 146, 156, 139 |
| PostgreSQL's CPU time for a token, µs | 23.1, 19.1, 20.3 | 20.6, 23.1, 24.3 |
| Refused requests, of 560 to 730 | 232, 0, 19 | 173, 17, 261 |
| Soak: accept p99, ms | 43, 38, 35 | 39, 41, 60 |
| The slowest accept, ms | 116, 108, 105 | 98, 110, 132 |
| The primary's cores | 3.0, 3.2, 3.0 | 3.1, 3.4, 3.2 |

The primary needs about 5% more CPU time. The median of `peak` is 6% lower, which is within the range of the runs before.
