# Gateways remember their latest commit

## Problem

After both copies of a commit are rolled back, the members cannot tell that run from one without the commit. Only the client that got the confirmation knows.

## Options

| Option | Verdict |
|---|---|
| Compare the remembered LSN with the primary's current one | Wrong: a new primary switches its WAL segment at once, and passes the lost position by up to 16 MiB |
| Compare timeline histories | The role `moeserve` may not read them, and a rolled-back ledger can reuse a timeline's number |
| Count each connection's commits in a table | Exact, but an update in every transaction, and a table that restores must unite |
| Compare with the end of the primary's recovery | Chosen. `pg_last_wal_replay_lsn()` keeps it, for any role |

The replication barrier already writes a WAL record in each transaction. It now comes last, so its LSN directly precedes the commit record, and remembering it costs no statement.
A new connection to the same run of the server compares the current LSN, which covers a resumed memory snapshot. One to another run compares where that run began.

An accepted loss, a restore and a new database legitimately go back. Each has an ID that the ledger keeps, and an ID that the gateway has not seen clears its memory.

A tester, a model, showed that a switchover ended the first version's refusal, since the next run begins past the lost commit. A detected loss now lasts until such an ID appears,
unless the server is on an earlier timeline and so may only be deposed. The same tester found that the reason was not logged after an earlier error of the same outage.

## Limits

- The memory ends with the gateway. That is also how an operator accepts the loss.
- A gateway that does not connect between the promotion that lost its commit and a later one compares with the later one, and may miss the loss.
- A rollback to a point between the barrier and its commit record is missed, if another session's record lies there.
- It applies only to members of a replicated ledger. Another server's failovers and restores have no such IDs.

## Cost

Medians over HTTP, with three members on one busy machine, alternating. The differences are within the noise. They include the check of the standby list after each commit.

| | 0.8.0, ms | Now, ms |
|---|---|---|
| `GET /v1/usage`, 1,000 calls | 2.50, 3.24, 2.77 | 2.58, 2.54, 3.08 |
| A completion of one token, 300 calls | 3.70, 5.01, 3.71 | 3.97, 4.42, 4.51 |

Throughput at scale was not measured.
