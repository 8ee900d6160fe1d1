# Keeping 100 million requests a day

Two needs conflicted. A bill must be defensible after its month, but 30 days of retention deleted 1 January before
January was invoiced. And those 30 days were already 3 billion rows in one table, deleted row by row.

## Where the partitions go

| Option | Verdict |
|---|---|
| Partition `requests` by day | Not built. A unique index must contain the partition key, so idempotency keys need another mechanism. Every state change would look up its partition, and a drop would lock out accepts |
| **Move ended requests to a partitioned archive** | Built. The state machine and its table are unchanged, and the migration rewrites nothing. Each row is still deleted once, but from a small table |
| Export old months to files | Not built. Lookups, late evidence and backups would each need a second path |

An id contains its time, so a lookup reads at most two partitions. With 92 empty partitions, a missing id took 28 µs
instead of 14. Late evidence moves the row back and bills it with the existing code. An archived row took 252 B at
3,000 requests/s and up to 350 B at low rates, where its index entries are not deduplicated. In `requests` it took about 700 B.

Requests with an idempotency key stay in `requests` for the 30 days that 0.5.0 promised. Archiving them earlier would make
every new key probe 30 random indexes. So a service whose clients all send keys still has the large table.

A ledger of schema 11 with a million requests migrated in 0.07 s. Its rows then moved in 54 s, with an equal checksum.

## The soak benchmark

`tools/ledger_soak.py` sends 3,000 requests/s with 2 kB payloads and 22,500 streams through four ledger clients, without HTTP.
To fit 20 GB, it starts with 3 million archived rows and uses a resume window of 30 s. It drops a partition every 50 s and takes full backups
back to back. One run each; no run had an error.

| Machine | Storage | Minutes | Accept p99 (ms) |
|---|---|---|---|
| Quiet 8-core VM | Primary, standby and repository on one disk | 30 | 205; 91 to 454 by minute |
| Another such VM | Primary on its disk, the rest on tmpfs | The first 11 of 30 | 18 to 211, by minute |
| Shared 32-core VM, load average 30 to 50 | The same | 10 | 382 |
| The same | Primary on the shared disk, the rest on tmpfs | 3 | 176 |
| The same | All on tmpfs | 8 | 12 |

**The target of 50 ms is missed on every real disk so far.** Of 219 samples of accepts that had run for over 50 ms, 160 waited
for the standby and 58 for the local WAL flush. The one disk took 200 to 690 MB/s. The tmpfs run shows only that locks,
archiving and drops do not stall accepts. The WAL is 15 kB for each request, with checkpoints 26 s apart, and compresses to 58%.
A run with three machines is still to do.

On the quiet VM, `streams`, `payloads` and `requests` stayed under 1.65, 1.45 and 0.75 GB. The usage by second still grew,
since its retention period is 30 days. The first two runs had a vacuum cost limit of 400.

Two things were wrong in my estimates:

- `streams` grew 1,160 MB in the first minute, or 6.4 kB for each request. With a fill factor of 10, a row that outgrows its page needs
  a nearly empty one. With 25 it grew 670 to 870 MB.
- Autovacuum at a cost limit of 400 took most of a minute for `payloads`, and missed its next turn. The table peaked at 1.55 GB,
  and at 1.09 GB with 1,000, although that run was on tmpfs.

## Backups

`pg_dump` holds a snapshot, under which no checkpoint's space is reused. pgBackRest copies a standby's files instead. It runs on the
ledger hosts, so there is no backup host to provision, and reaches the primary through its own TLS server.

PostgreSQL keeps WAL until it is archived, so a missing package or a dead repository would fill the disk and stop the
service. Both therefore discard WAL: the ledger still has three copies, and only the ability to go back in time is lost.

A restored member beside two empty ones is exactly the case that the election rule refuses, so the restore ends with the existing
`accept-data-loss`.
