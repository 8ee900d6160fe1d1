# A transaction checks its own preconditions (G1)

## The problem

Two bugs had one cause: a gateway trusted what it had cached, and its commits verified nothing.

- O27. With only the `tenants` connection stalled and no peer, a revoked key started 117 requests in 25 s, and `/health` was 200.
- O1. An empty ledger replaced a lost one under a running gateway. Valid keys got 401, the gateway erased its spool records on the
  first reply, and after the restore 300 delivered tokens were billed as 0.

## Key and suspension

`find_access_error` runs in the query that reads a batch, so all prompts of an array see one snapshot.

| Option | Result |
|---|---|
| `FOR SHARE` on the tenant or key | Not built. Every accept of the largest tenant would write a multixact on one row, and wait for imports. It buys nothing: a claim that reads before a revocation commits began before it, and can be ordered before it |
| `is_key_revoked` | Not built. It passes a key that a restore has removed without a record |
| The key is in `api_keys`, by an index on its id | Chosen: two index lookups and no lock. `ClaimsDoNotWaitForTheLocksOfTheTenant` holds both rows while it claims |

For 0.7.0, an accept without a result row has succeeded. So a refusal is a row without a request; an error would have failed the other
tenants' claims in the batch. The first version sent such rows to 0.7.0 too, which answered 409 or 410 instead of 401 or 403. That release is
now exempt, and relies on its cache until it is upgraded.

A statement is repeated after a lost connection. If the key was revoked in between, a plain check would refuse a claim that had committed, and
nobody would undo it. So a repeat keeps its result.

The check left a revoked key able to read usage and to keep its streams. The watcher's fallback went only to a peer. It now uses the
`OwnerChannel`, which tries the gateway's own progress connection first, and that one decides availability. This deleted `ServePoll`.

## Identity

| Option | Result |
|---|---|
| One id, which a restore keeps from the replaced ledger, as 0.7.0 did | A gateway from before the loss never recovers |
| One id, taken from the dump | A gateway that restarted against the empty ledger never recovers |
| A grow-only set, of which a restore takes the union | Chosen. A gateway pins the whole set and needs one common id, which also survives a restore to before a merge |
| A pin in the spool directory | Not built. Gateways of different ledgers may share it. So a gateway that starts against the empty ledger answers 401 until the restore, but loses nothing |

The first plan checked the identity once per connection. The manual's way to empty a ledger is `DROP SCHEMA`, which leaves idle
connections open, so the check is a prepared statement in each transaction's pipeline, beside the replication barrier. It costs no round trip.

Two more paths lost records. A settlement of a request that the pinned ledger lacks, as after the restore of an older dump, freed its
slot; it now moves to a spool file. And a gateway tried unknown records only when it started, so a restore under it billed nothing; it now
tries them on each new maintenance connection.

## Typed writes

`record_progress` was one loop with the epochs 0 and -1 as flags. It now decodes each item to `record_checkpoint`, `record_settlement` or
`record_resume_position`, which share `record_delivery`; `replay_deliveries` calls those directly, and -1 is gone. Epoch 0 remains as an
encoding, because spool files and 0.7.0's relayed calls have it. A `oneof` in `OwnerCall` is not possible on that wire, whose fields are repeated
and top-level, so `owner_call.cc` builds and classifies the four kinds.

The reader interface could not be named `RequestReader`, which the HTTP server has.

## Lines

Without tests and docs, 864 added and 331 deleted, of which about 150 only moved to `owner_call.cc`. The estimate of 150 added lines had no typed writes.

## Cost on `peak`

The median CPU time of gateways and ledger changed by +6%, with overlapping ranges; [design/costs-on-peak.md](costs-on-peak.md) has the runs.
