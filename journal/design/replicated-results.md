# Confirming only replicated commits

## Problem

With both WAL receivers frozen and `pg_cancel_backend` called on every backend in the `SyncRep` wait,
0.4.0 answered a completion with 200 and `[DONE]`. It also answered `/v1/usage`, `/v1/requests`, a
request's record and its resume with 200 while the primary had commits that no standby had. A
failover would have undone them. `tests/replication/test_stalled_replication.py` reproduces both.

`SyncRepWaitForLSN` in PostgreSQL's `syncrep.c` (read in 9.6, and in PolarDB's fork of 15) runs after
the local commit, so it cannot raise an error. These are its exits without a standby's reply:

| Exit | What the client sees | Our handling |
|---|---|---|
| Query cancel | Success, after a warning with the generic SQLSTATE | A warning fails the statement |
| Termination, or the postmaster's death | A closed connection | Was an error already |
| `synchronous_commit` is `local` or `off` | Success | Each connection sets it, over the URL and the role |
| The transaction has no xid or no WAL, so the function is never called | Success | The barrier below |
| `synchronous_standby_names` is empty | Success | Intended for one member; Patroni's strict mode excludes it otherwise |

`statement_timeout` can reach the wait only as a query cancel. After the first two exits, and after
a restart of the primary, the commit is visible to every session. Our own reconnect terminates its
predecessor, so any stall longer than the ledger timeout exposes such rows, with no operator involved.

## Recognizing the warning

| Option | Verdict |
|---|---|
| Match its text | Depends on `lc_messages`, which only a superuser can set |
| Match its source function | Fails silently and unsafely if PostgreSQL renames it |
| Compare LSNs in `pg_stat_replication` | Needs `pg_read_all_stats`, another round trip, and a copy of the quorum rule |
| Fail on any warning, by its untranslated severity | Chosen. Each connection also sets `client_min_messages`, which could hide it |

Our statements raise no warnings. An unrelated one, such as that of an imminent xid wraparound,
makes the ledger unavailable and is logged as the reason.

## Reads

The SQL functions that change requests already emitted a WAL record, so that a repeat waits too.
Reads did not, and adding it to each would leave the next one unprotected. Instead, the connections
of workers and commands send that barrier with every statement, in one libpq pipeline: one
transaction and one round trip. Its commit record follows every commit that the statement saw.
Without synchronous standbys it writes nothing.

Medians over HTTP, with three members on one busy machine, alternating:

| | 0.4.0, ms | With the barrier, ms |
|---|---|---|
| `GET /v1/usage`, 200 calls | 0.66, 0.73, 0.66 | 1.91, 2.11, 2.15 |
| An 8-token completion on `tiny`, 40 calls | 10.7, 12.1, 11.4 | 11.7, 10.0, 10.4 |

A read now costs a commit, and gets a 503 while replication is stalled. A gateway's polls add up to
14 small commits a second. Throughput at scale was not measured.
