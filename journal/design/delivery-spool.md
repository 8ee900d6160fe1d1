# The spool, and final billing periods

## Problem

An audit of 0.4.0 found deliveries that a gateway knew of and that were never billed:

| Case | Expected | Billed |
|---|---|---|
| PostgreSQL is frozen, two 400-token responses arrive whole, the gateway gets SIGTERM | 400 each | 0 and 13 |
| A gateway is killed under load and restarted on its disk | What it knew | 57 streams too little; 5 whole responses 0 |

Uncommitted evidence was only in memory. `tests/ledger/test_spool.py` reproduces both: with 0.4.0 the whole
responses never become `completed`, and a stream with 105 acknowledged tokens is billed 0.

A gateway can learn of 100,000 acknowledgements per second, on the thread that writes the streams. So
recording one may cost about a microsecond, and may not wait for a sync.

## Where the evidence goes

| Option | Verdict |
|---|---|
| A drain waits until PostgreSQL is back | Does nothing for a crash, and the service manager kills it |
| A peer keeps a copy | Survives a lost disk, but not with one gateway or a full restart, and a message in a user-space buffer is lost with the process. Not built |
| An append-only log of token suffixes | The first plan. It grows by several MB/s, and needs segments, compaction beside the writer, and a rule for a disk that fills meanwhile. Not built |
| One fixed slot per ownership, overwritten in place | Chosen |

The log assumed that the spool must hold what a checkpoint holds. But a bill needs only the count, and
tokens are a function of the request. The ledger had to accept a bare count anyway, because evidence can
arrive after the resume window has deleted the tokens. With counts, the state of an ownership has a
fixed size, so the file is preallocated, a running gateway never compacts, and no output reaches the
gateway's disk. The price is that reading a replayed response again regenerates its last tokens.

Billing by count also fixed another case. After a restore, an owner's next suffix starts beyond the
tokens in the row, and used to be ignored, settlement included. It now sets `requests.reported_tokens`.

SIGKILL can interrupt a copy, so a slot has two checksummed records that are written alternately.

## How a record is written

`spool_benchmark` times the whole of `Ledger::Checkpoint`, at 100,000 calls/s over 5,000 streams, with
PostgreSQL on the same ext4 disk and a thread that calls `fdatasync` every 250 ms. Three alternating runs
on a shared 32-core AMD EPYC VM, at a load average of up to 50:

| Write | Mean, µs | p99, µs | Maximum, ms |
|---|---|---|---|
| None | 0.85, 0.77, 0.64 | 2.1, 1.9, 1.6 | 6.7, 5.8, 8.0 |
| A copy to a shared mapping (chosen) | 1.12, 0.84, 0.90 | 4.3, 3.2, 3.7 | 5.4, 6.2, 3.2 |
| `pwrite` | 2.44, 2.05, 2.21 | 4.5, 3.5, 4.6 | 14.9, 17.5, 2.2 |

The mapping adds 0.2 µs and `pwrite` 1.5 µs. The maxima occur without any write too, so they are
preemption; at a load average of 20 the mapping's was 0.8 ms. Each sync write-protects the pages, and the
next store to each takes a page fault, which probably explains the p99. Such a fault can wait for the file
system's journal, as `pwrite` can; this was not measured on a slow disk. `pwrite` would report a failed
file system as an error, where the mapping raises SIGBUS. A gateway that cannot record deliveries has to
stop in either case.

## Replay

A writer holds an exclusive `flock` on its file, which the kernel releases at its exit. So gateways can
share a directory without names or pid files, and a live one replays the file of one that never returns.

Replay calls `record_progress`, so it is idempotent for the same reasons as a repeated settlement. Two
choices were not obvious:

- A free lock does not end a running request, because the file may be a copy whose writer lives on
  another machine. The lease does.
- A restored ledger issues epochs a second time, so an old settlement could end a new owner's stream.
  Records carry the lease id too.

For another ledger's file, the first idea was an identity in the ledger and in a file header. A gateway
that starts during an outage does not know that identity, and a restored ledger has the same one without
the requests. Request ids are random, so the ledger just reports which ones it has, and the other records
stay on disk.

The first version held only deliveries. The fault harness then found 1 request in 20,000 that got 503 and
was still counted: its accept had committed, the reply was dropped, and the gateway exited before the
undo. A pending undo now has a slot too. It must not overtake the accept
([ledger-protocol.md](ledger-protocol.md)), so the name of the connection for claims includes the lease
id, and replay first terminates that server process.

## Final periods

0.4.0 called a period final once none of its requests could be resumed. That had no bound and could not
be queried, and a spool can now arrive days later. The difficulty is a settlement that has chosen its
period but not committed when the period becomes final.

| Option | Verdict |
|---|---|
| The writer compares the request's age with the delay | That settlement commits into a final period. A margin makes it rare, but a frozen server exceeds any margin |
| Writers take a shared lock and the finalizer an exclusive one | Correct, but every settlement then waits for the finalizer's replicated commit |
| Bill all usage at the time of its settlement | Has the same race at every boundary, and a period's listing would no longer sum to its usage |
| Writers choose nothing; the rollup and readers map each delta through a stored `final_time` | Chosen |

Maintenance rolls up the deltas that it sees and advances `final_time` in one transaction. In every later
snapshot, a delta is either in the rollups or mapped to `final_time` or later. A delta can move while its
period is open, never afterwards.

The delay is not tied to `--resume-window`: with a short window, ordinary long requests would become
adjustments.
