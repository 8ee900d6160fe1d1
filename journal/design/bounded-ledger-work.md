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
| The sum of a capped tenant without an allowance, and a usage query | That tenant's running requests and its own deltas that are not rolled up. Under a snapshot, also its grants since its oldest running one |
| Reading a row that maintenance rewrites, such as `payload_totals` | The age of a snapshot, by about two versions a second |
| Maintenance's scans of `streams` and `grants` | The rows deleted under a snapshot. No client waits for them |

MEASUREMENTS
