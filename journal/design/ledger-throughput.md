# Ledger throughput and growth

The target is 4,000 accepted and settled requests/s with 30,000 checkpointing streams, and about the
same speed with 10 million request rows. The numbers are tuning measurements of `ledger_benchmark`
(four clients, 2 KB payloads, a checkpoint every 0.8 s, fsync on, 40 s) on a shared 32-core VM at a
load average of 30 to 78. Latency mostly shows that load: the runs overlap with each other.

| Request rows | Settled/s | Accept p50 / p99 (ms) | Settle p50 / p99 (ms) | PostgreSQL cores | A month's usage (ms) |
|---|---|---|---|---|---|
| 0 | 3,972 | 18 / 185 | 40 / 284 | 1.81 | 0.28 |
| 0, prepared statements | 3,984 | 13 / 62 | 23 / 91 | 1.98 | 0.08 |
| 10 million | 3,981 | 40 / 598 | 114 / 658 | 1.53 | 7.4 |
| 10 million, prepared statements | 3,986 | 6 / 86 | 17 / 114 | 2.50 | 6.6 |

All runs offered 4,000 requests/s, held about 30,000 streams and had no errors. Shorter waits mean
smaller batches, and so more CPU. The highest sustainable rate was not searched for.

## Checkpoints

Three tables split a request by how often it is written: the payload once, the request row at each
outcome, and a narrow stream row at each checkpoint. A checkpoint appends only new token ids and
changes no indexed column, and a fill factor of 10 leaves room in the page.

An append-only log with one row per batch would be cheaper, but a takeover would have to fold it
first. It was not built: a stream-second costs tens of milliseconds of inference, far more than its
checkpoint. For the same reason the functions loop over rows instead of joining, which keeps the
lock order explicit and the plans independent of statistics.

### The WAL of a checkpoint

At 640 requests/s the primary's VM appeared to move 108 MB/s. That figure summed the interfaces of a
tunnel, which count every transmitted byte three times. From the standbys' figures I estimate 15 MB/s of
WAL to each of the two, still 23 kB per request.

`pg_waldump --stats` under `peak` showed two causes. Page images were two thirds of a sample taken during
a vacuum, so `deploy/` now compresses them; I did not measure that change alone. Most of the rest was
checkpoints. I had assumed that an append logs only the new bytes, but the unchanged prefix of a row ends
at the length word of the column that grew, so each checkpoint logged all earlier tokens again.

| Option | Verdict |
|---|---|
| Prepend, so that the old tokens are an unchanged suffix | Not built. It changes the format that released gateways send and read |
| Pad the column to a multiple of 64 tokens | Not built. Every reader would search for the end |
| A second, short column that is merged at 192 bytes | Chosen |

With 1,000 streams that grow to 350 tokens, 7 at a time in batches of 250, three alternated runs on an 8-core VM:

| | WAL per checkpoint | µs per checkpoint |
|---|---|---|
| One column, one statement per row | 839 B | 19.7, 20.3, 14.8 |
| Two columns, one statement per batch | 378 B | 14.8, 11.5, 17.2 |

The single statement locks its rows in the order of ids and then updates them by `ctid`, so its plan does
not depend on statistics either. PostgreSQL's CPU time per token in `tools/hold_streams.py` did not change
measurably; see [many-streams.md](many-streams.md).

On 64 machines at 260 requests/s, the primary then wrote 4.5 MB/s of WAL, or 17 kB per request, and moved
12 MB/s. That is a smaller gain than the table suggests. In a 5 s sample, a checkpoint's update averaged 231 bytes
and all of them were 44% of the WAL. Inserts were 21%, page pruning 11%, page images 4%, and the row locks
that the single statement adds 12%.

## Usage

Updating a tenant's usage row in the settlement would hold its lock through fsync and replication,
so all gateways would queue on the busiest tenant. Settlements append deltas instead. One gateway at
a time rolls them up every second, and a read adds the deltas that are left.

Rollups by second make any period exact. With rollups by 15 minutes as the only other span, a month was
about 2,900 rows plus up to 1,800 for the two edges, which is the 7 ms above.

| Option | Verdict |
|---|---|
| Running totals, so that a period is a difference of two rows | Not built. A request is billed in the second of its creation, so each settlement would rewrite all later rows, and the migration would rewrite every row |
| **Spans of 1 s, 30 s, 15 min, 3 h and a day, with each bound rounded to the nearest multiple** | Built. A month is at most 111 rows; rounding down would be 183 |

The migration must finish within a minute, so it derives only the two long spans, from the 15-minute
rows. Bounds before it use up to 450 one-second rows instead of the 30-second ones, until the retention
period has passed.

One run on an 8-vCPU VM, at 4,000 requests/s. The usage is the median of 1,001 reads with random bounds:

| Request rows | A month, any bounds (ms) | Bounds at midnight (ms) | Accept p50 / p99 (ms) | Settle p50 / p99 (ms) |
|---|---|---|---|---|
| 0 | 0.17 | 0.19 | 2.6 / 95 | 5.9 / 159 |
| 10 million | 0.40 | 0.24 | 2.6 / 10 | 5.6 / 21 |

The old schema was not run again on that VM. `usage_rollups_test.cc` counts the rows that a month reads.

## The fixed cost of a transaction

At 100 requests/s almost every accept and settlement is its own transaction. Preparing each
statement once per connection took PostgreSQL from 0.27 to 0.22 cores and the median accept from 2.5
to 1.9 ms, with both versions running at the same time. The remaining profile is flat, with 31% in
the kernel. A minimum interval between batches would merge some transactions, at the cost of
latency; it was not tried.

## Idle cost

With two gateways and two controllers and no request, PostgreSQL's processes used 1.2% of a core
(0.46% without autovacuum for one of each; shared VM at a load average of about 50). I expected the
lease writes to dominate, but a read-only poll costs almost as much, about 0.2 ms, and the largest
item was invisible among the live processes: short-lived autovacuum workers.

| Change | Before | After |
|---|---|---|
| `autovacuum_naptime` back from 15 s to its default, 60 s | 0.30% | 0.08% |
| Maintenance every 2 s instead of every second (all live processes) | 0.90% | 0.68% |

Maintenance itself was only 0.17%, so part of the second gain is noise or the longer window (60 s
against 20 s). The tenant poll and the leader's renewals were left alone, since they set the delay of
a revocation and of a controller failover.

## 5,000 requests/s and 100,000 streams

`tools/ledger_soak.py` runs 36 production clients over TLS, with WAL archiving and a resume window of 25 s. The primary had the disk of a 32-core
AMD EPYC VM; the standby and the repository used tmpfs. Each row is one run, and none lasted the required 30 minutes. No run billed a token wrongly.

| Version | Seconds | Accept p99 / worst, ms | Errors | Cores | WAL, MB/s | `streams`, MB |
|---|---|---|---|---|---|---|
| Before; continuous backups; heavy CPU steal | 40 | 898 / 1,179 | 1,369 | 7 | 46, falling behind | 1,054 |
| Paced commits and vacuum settings; the same conditions | 100 | 879 / 1,649 | 0 | 10 | 100 | 3,729 |
| Also no long snapshot, 4 GB of buffers and 16 GB of WAL; no backup, no steal | 110 | 249 / 539 | 0 | 7 | 67 | 517 |
| The same, after 48 GB of tmpfs was written and freed | 110 | 57 / 185 | 0 | 6.5 | 68 | 495 |
| As the third, as a VM's second run, with all tenants capped and the largest cap running out | 72 | 65 / 329 | 0 | 8 | 67 | 496 |

The third row changes several things at once. Of its accepts that ran for over 80 ms, 89% of the samples waited for the standby. The fourth row
shows that this was the VM's first use of its memory, so a slow standby still misses the target. A standby on a real disk was not measured.

**Commits.** Before, the gateways committed 9,250 times a second, on 8.5 cores, until the primary saturated. A fixed interval between batches would delay
a single gateway for nothing, so it is 1 ms for each gateway with a recent lease. In the same first 10 s that gave 2,040 commits/s on 3.6 cores, and a
median accept of 26 ms instead of 5.

**Snapshots.** `streams` then grew by 50 MB/s. I blamed small new rows, of which a page takes more than it can later hold, and padded them by 360 B.
At 300 requests/s that cut the updates that leave their page from 441 to 257 a second, but the table grew from 13 to 19 MB and the WAL did not change. So it was not kept.
The likely cause was the benchmark's own backups: `pg_backup_start()` holds a snapshot until a spread checkpoint ends, 16 s in one profile, and no page is
pruned meanwhile. Deployments did the same daily, so `start-fast` is now their default. `ANALYZE` holds one too, and now samples a tenth of the pages.

**Vacuum.** An earlier experiment saw it write 299 MB of page images in 1.6 s, which delayed accepts by 2.2 s on a link of 1 Gbit/s. Its settings, frequent and slow
vacuums, are in migration 25. They were not measured again behind such a link.

**A checkpoint log** was not built. Checkpoints fit in 8 cores, and takeovers, cancels, caps and restores would all have to fold it. It is the next step if the
WAL must shrink: two standbys take 1.1 Gbit/s.

**Old archive partitions** are not exported yet. The API's listings and lookups, late evidence and a restore's union all read them, and gateways cannot reach the
backup repository. So a clone still copies the whole archive.

**A gateway** used 71 µs per token at 2,000 tokens/s on busy cores. The kernel had 56% of that, `sendto` 29% and the spool's writes 3.5%; no function of ours had over 1.1%.

## Default sizes, and the rejoin of a former primary

Deployments had 1 GB of buffers and 4 GB of WAL, and the soak needed four times that. A fixed 16 GB would fill half of a small disk, so the first member derives both from its host.

The estimate that a former primary never rejoins a large ledger had two parts: a slow replay, and 8 GB of retained WAL. `--rejoin-time` measures the first. At 1,400 requests/s
and 30,000 streams, with all servers and the load on eight cores, a clone of 2.3 GB took 9.3 s, and it caught up with 240 MB of WAL in 2.9 s. That is about 100 MB/s,
five times the rate of the load. Accepts had a p99 of 75 ms and a maximum of 262 ms in that run, and at most 145 ms during the clone.

So a clone catches up, if the primary retains the WAL that arrives during its replay. For 3.2 TB at 1 Gbit/s, I estimate 7 hours of copying, 530 GB of WAL, and 110 GB
more while that is replayed. The retained WAL is now an eighth of the disk, or 800 GB for that ledger. Moving old partitions to the backup repository would still shorten those
7 hours on one standby, but is no longer needed for the rejoin. A clone whose pages exceed the memory may replay more slowly; that was not measured.

A run of 12 minutes at 300 requests/s, with a resume window of 30 s, checked the growth. `payloads` and `streams` were level after 3 minutes, and `requests` after 6, when archiving began.
Only the archive and the usage by second kept growing, as their retention requires. The standby had no replay lag in any sample of either run.
