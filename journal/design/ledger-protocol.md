# Ledger writes: ownership and unknown outcomes

The ledger must never overbill, lose an accepted request, or keep one that was refused, while any
statement may time out and any process may freeze. Times here are tuning measurements from a shared
32-core VM at a load average of 30 to 60.

## One statement is one transaction

`BEGIN ... COMMIT`, or a libpq pipeline, lets a frozen gateway hold row locks, and then nobody can
take over its requests. So the logic is in PL/pgSQL functions that take arrays, and a transaction
never waits for its client. Batches lock rows in id order, and maintenance uses `SKIP LOCKED`.

## A statement that timed out may still run

A frozen server has the statement in its socket buffer. If the gateway answers 503, reconnects and
deletes the request, the old insert can run after the delete, and the request stays `running` for
ever under a live lease. Options considered:

| Option | Verdict |
|---|---|
| A tombstone row for each abandoned accept | Solves accepts only; a late takeover needs its own compare-and-swap |
| Repeat the write until it is resolved, then undo it | A takeover repeated 30 s later ends the stream that the client has since resumed elsewhere |
| Each new connection terminates its predecessor's server process, found by `application_name` | Chosen. One mechanism orders all statements of a connection, and stops blocked processes from piling up |

Each accept and takeover carries a random claim id, and the undo applies only if the row still has it.

Terminating a process that waits for a standby makes its commit visible without replication. A
repeat then changes no row, and PostgreSQL does not wait for standbys on a commit that wrote no WAL.
`pg_logical_emit_message` adds a WAL record to every such transaction.

## Cancel takes two steps

Raising the epoch at once, as the design first said, bills the last checkpoint, which is up to 1 s
behind what the client reads before its terminal event. Instead a cancel leaves a notice, the owner
settles with the exact count, and the epoch is raised only if the owner's lease is 3 s old. Notices
are rows that the owner polls every 100 ms while it owns a request. `LISTEN` would save those polls,
but loses messages across a reconnect, so it would need the table anyway.

The fault harness found that rule wrong around restarts: in 4 of 9 Patroni failovers a cancel
superseded a live owner (in one, 242 tokens read and 80 billed). It had two holes. A lease is up to
1 s old when an outage begins, so an outage of 2 to 3 s ages it past 3 s without being detected. And
after a detected outage the owner had only 3 s, while a reconnect can take a 5 s statement timeout
plus 2 s for each dead host. Now the 3 s count from the cancel, and apply only to an owner that has
renewed since the last outage; any other keeps its request until the 12 s lease expires. The cost is
that cancelling a dead gateway's request takes 3 s even if it died earlier.
The wait for the lease was [later removed](../bugs/api/cancel-waits-17-seconds.md), since owners now relay their writes and a late settlement raises the bill.

Counting from a timestamp in the row was still wrong: a run of 215 faults had one cancel (78 read, 13
billed) that was followed by 3.4 s in which PostgreSQL's replies were dropped. Renewals that were
already on their way can still commit then, so the server need not see an outage. The gateway that
cancels does see it, since it polls every 100 ms. It now permits superseding only after 3 s without a
reply interval over 1 s (`CancelPolicy`).

Review found a third hole: a request whose lease had expired was cancelled at once, even if its owner
had reconnected and was still streaming. Such a cancel now makes the request `running` again and asks
the owner.

## Owners that are superseded or cut off

The audit left two cases of underbilling ([fault-harness.md](fault-harness.md)). The epoch rejected
the settlement of a live owner after a resume. And a cancel took an owner that alone was cut off from
PostgreSQL for dead, while it kept streaming.

For the first, the fence was wider than its purpose. It must protect the status and the owner, but
tokens are deterministic, so any gateway's prefix of them is true. A write with an old epoch now
appends the tokens that the row lacks, and bills them if the request has ended. The price is that a
gateway that wakes after a forced cancel raises a usage that the cancel has reported. The alternative,
a final but wrong bill, breaks P6. A keyed connection that pauses for another owner keeps its old
ownership until it ends, because its client can acknowledge tokens during the pause.

That alone would bill the second case correctly, but late, and the owner would stream on after the
cancel. The options:

| Option | Verdict |
|---|---|
| The cancel waits for the lease, 12 s | Still wrong after 12 s, and the stream does not stop |
| The cancelling gateway asks all others directly, and writes the owner's answer | Needs messages and states for cancels, for takeovers and for the owner's terminal event. Checkpoints still age, and the lease still expires |
| The owner sends all its statements through a peer while its own connection stalls | Chosen. The protocol is unchanged, and cancels, takeovers, checkpoints and `[DONE]` all work |

Checkpoints, settlements and polls are idempotent and harmless when late, so both paths may run one.
Accepts and takeovers are not: their undo relies on ending the previous server process. So a cut-off
gateway still refuses requests. One cost remains: a claim whose outcome was unknown when the link
failed stays `running` until the link returns, because the relayed lease no longer expires.

A peer refuses while its own connection is stalled, so an overloaded PostgreSQL gets few duplicates.

## The grace period

An outage has to be told from a dead gateway, including outages without a restart (a frozen server,
no standby). Every renewal, by a gateway or a controller, updates one row; a gap of 3 s in it is an
outage, and leases count from its end. A killed gateway's request failed after 11.5 and 11.7 s.
