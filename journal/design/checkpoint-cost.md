# The ledger's cost at 30,000 streams

In [the run of 0.8.0](full-size.md#the-run-of-080), the primary saturated and 2.5% of the requests got 503. The goal was to halve its CPU time and its WAL.
**That was missed:** the CPU time fell by 30% and the WAL by 10%.

## Method

`ledger_soak_benchmark` with 1,650 requests/s, 30,000 streams and 40 clients over TLS, a primary on a disk and two standbys on tmpfs. All shared six cores of a VM with a load average of 25 to 90.
Its outputs had 160 to 240 tokens. They are now log-normal as in `peak`, since long rows cost more.

## Profile

In one run with `pg_stat_statements`, still with the old outputs:

| | Cores | Of which |
|---|---|---|
| Checkpoints, settlements and polls | 1.85 | The batch's first statement 42%, the merges of `recent_tokens` 13%. Most of the rest was settlements, with about nine statements each |
| Accepts | 0.99 | A batch had 1.8 requests |
| WAL senders | 0.20 | 900 flushes a second |
| Maintenance | 0.19 | 14 runs a second, each of which rewrote the rollups of the active tenants |

HOT updates were 41% of the WAL, inserts 21%, row locks 11%, other updates 9% and pruning 7%. The profile is flat: in the progress connections, after the changes, `heap_update` had 7%,
index lookups 20% and the start of statements 12%.

The cluster got worse from 140 s on. I could not reproduce that: the old version was level for 180 s, after which my script failed, and the new one for 480 s, with `streams` at 1.4 GB.
That table grows by 1.9 kB per request because of its fill factor and the resume window; I saw no sign of a lagging vacuum or of a changed plan.

## Changes

| Change | Effect, in single runs |
|---|---|
| One `UPDATE` locks, appends, merges and ends the streams of a batch, and one statement bills them | 86% fewer lock records. With the next row, the progress connections fell from about 1.8 to 1.35 cores |
| Accepts are up to 80 ms apart instead of 40, and checkpoints 100 instead of 80 | Accepts fell from 1.0 to 0.7 cores, and commits from 2,000 to 1,530 a second. The median accept takes about 20 ms longer, which overlaps the prefill |
| Among more than eight gateways, maintenance is skipped for 0.5 s after a run | From 0.2 to 0.12 cores |
| `commit_delay` of 3 ms | 190 to 640 flushes a second, against 530 and 700 without it. Its effect on CPU time is within the noise. It is kept for the packets to the standbys, which were not measured on a real network |

Three alternated runs, from 60 to 80 s:

| | Cores | WAL, MB/s | Packets a second, in thousands | Accept p50 / p99, ms |
|---|---|---|---|---|
| Before | 3.48, 3.59, 3.53 | 22.4, 22.2, 22.7 | 14.8, 10.7, 13.6 | 32 / 80, 72 / 244, 39 / 116 |
| **After** | 2.59, 2.35, 2.45 | 20.2, 20.1, 20.1 | 10.3, 14.3, 10.7 | 57 / 117, 45 / 89, 56 / 113 |
| Also prepending, not kept | 2.79, 2.65, 2.41 | 14.6, 15.0, 14.8 | 9.5, 12.0, 10.1 | 67 / 180, 49 / 98, 56 / 113 |

Two longer runs that were not alternated gave 3.17 and 2.45 cores, a gain of only 23%. My first figure for the WAL, 18%, was wrong: it came from a window at 35 s, before the long streams had grown.

## Not kept

| Option | Reason |
|---|---|
| Prepend new tokens to the last column, as `decode(reverse(encode(tokens, 'hex')), 'hex')`, so that the WAL omits the old ones | A quarter less WAL, but no less CPU time. Its migration scans `streams` under an exclusive lock, and a restore across releases would have to convert between two formats. It is the next step if bytes become the limit; the prototype passed no test of correctness and was not committed |
| With that, storing merged tokens out of line | 14.3 MB/s against 14.1 |
| Fewer checkpoints | The bill of a gateway that is lost with its disk may be at most 1 s old, and orchestrators hold copies only during an outage |
| A log of checkpoints | Not built. Takeovers, cancels, caps and restores would all have to fold it |
| Polling for notices within the batch of checkpoints | Not built. It would save a quarter of the transactions, but a relaying gateway of 0.7.0 executes one kind of call at a time |

## Soak

`tools/ledger_soak.py` at the same load for 16 minutes, with one standby, WAL archiving, four base backups, partition drops and a resume window of 60 s, all on the same six cores.
All 1,584,404 requests and 311 million tokens were billed exactly, without an error. The primary used 2.5 to 2.9 cores, and `streams` and `payloads` stayed near 400 MB.

**It failed its limit for the slowest accept**, with 530 ms against 500. The p99 was 148 ms against 150, and over 150 in four of the minutes. Other work shared the machine, and I did not find the cause of those minutes.
The longer interval uses up to 40 ms more of both limits. The required 30 minutes at 5,000 requests/s and 100,000 streams were not run.
