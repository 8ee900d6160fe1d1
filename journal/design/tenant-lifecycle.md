# Caps, imports, deletions and two clusters

Timings are from a shared 32-core VM at a load average of 25 to 40, one run each.

## Migrations that 0.5.0 can ignore

0.5.0 refuses a new connection if `migrations` has a version above 11. It opens its query and report connections on
first use, so even a gateway that lost no connection would fail its first resume after a migration. Migrations 12 to 14
keep every statement of 0.5.0 valid, and are recorded in a second table. Two gateways of 0.5.0 served 435 streams
across the migration without an error, and then reconnected and restarted.

## The monthly cap

A rate limit is no cap: a request may overdraw the bucket, so one chat at 1,000 calls/s was billed 393,092 calls.

| Option | Verdict |
|---|---|
| Refuse once the month's settled usage reaches the cap | Not built. Running requests are not in it, so 256 streams could add 100 million calls |
| Reserve `max_tokens` at acceptance | Not built. Chat defaults to the whole context, so a tenant far below its cap would get an error that says not to retry |
| Count in the gateways' gossip | Not built. That state is lost at a restart, and two clusters do not share it |
| **Maintenance adds the checkpoints of running requests, and flags the tenant** | Built. The flag travels like a suspension and ends streams like one. A refusal needs no query |

The 4 s of the bound cover 1 s for a checkpoint, 2 s until maintenance, and 0.3 s for the tenant poll. An audit measured 1.2 to
1.8 s, but 7.3 s during an import of 100,000 tenants, which locks out other changes. With 10,000, now the limit, it was 1.9 s.

## Creating a tenant

Every change reloaded all tenants in every gateway. A change counter on each row would be the simplest fix, but a restore
rewinds it, and a gateway would then keep revoked keys. The log of changes is indexed by the existing random version instead,
so a reader from another history finds nothing and reloads.

| Median of 21 `PUT`s, in ms | 2 tenants | 10,000 tenants |
|---|---|---|
| 0.5.0 | 11.9 | 43.5 |
| With the log | 18.4 | 8.2 |

The second row shows only the machine's noise. A gateway still copies its directory in memory for each change. The first
version pruned the log for every row, which rescans the transaction's own deletions; importing 10,000 tenants took 4.5 s.

## Deleting prompts

`streams` has no tenant column, and an index on one would tax every request for a rare event. Finding the streams through
`requests` is unbounded for a tenant that sends idempotency keys. So maintenance scans `streams` in batches after a
deletion. It skips running requests, because their checkpoints are the evidence for their bills, and scans again until none is left.

## Numbers in a CSV file

`1,000` is a valid quota with either decimal separator. The file is parsed with both, and accepted if only one reading is
valid or both agree. Of 62 generated variants of a sample, 34 gave the same tenants, one had an emptied cell and got the default, and 27
were refused with the cause. One of those is an ordinary file: it has an extra column, which cannot be told from a misspelled quota.

## One lease for each model

A `--cluster-name` flag would separate the leases too, but forgetting it would still take both clusters down. The model's
fingerprint already decides which nodes may connect, so it keys the lease. Controllers of 0.5.0 send none. Their row gets
the fingerprint of the latest request, so that a new model's cluster cannot take it.
