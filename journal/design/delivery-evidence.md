# Evidence of delivery, and revocations, travel through orchestrators

**Problem.** Two things existed on one gateway only.

- During a ledger outage, the spool was the only record of deliveries. A gateway that was then lost with its disk billed none of them, not even for
  streams that had ended (O22).
- A gateway that reached neither PostgreSQL nor a peer never learned of a revocation or suspension, and continued the tenant's streams (O28).

Both had expected-failure tests. A gateway that streams always reaches an orchestrator, so that connection is the path that both lacked.

## Evidence

**Invariant.** A delivery that a gateway has known of for 2 s is committed, or is in a spool and in the memory of an orchestrator.

| Option | Result |
|---|---|
| Send the delivered position with each session, and report it when the session is detached (the first design) | It costs a message for each acknowledgement in a healthy cluster. A stream that has ended, is paused or is rereading has no session, so it misses the case with the most tokens |
| Copy the spool to a peer gateway | A cluster of one gateway, and a gateway without peers, stay unprotected |
| The orchestrator keeps the records until the ledger is back, and sends them as a new kind of `OwnerCall` | A gateway of 0.7.0 reads an unknown kind as a poll and confirms it, which would delete the evidence. The only copy stays in memory for the whole outage |
| The receiving gateway writes a spool file, which the replayer finds | The least code, but that file has no replica. A container platform replaces unhealthy gateways again and again during an outage |
| **Replicate the spool while commits stall; any gateway adopts the replica of a lost one into its own spool** | Chosen |

`SpoolChangeLog` sits under `Spool::WriteRecord()` and `FreeSlot()`, so checkpoints, settlements, raised positions and undos are all covered, and neither the
runner nor `RequestOwner` changed. Adopted records are ordinary spool records: they are on disk, and are replicated again before the orchestrator deletes its
copy. So the invariant holds again after each loss. They are committed by the spool's replay statement, which is idempotent, matches only a request that the
ledger has, and runs on a connection that checks the ledger's identity.

An orchestrator cannot tell a dead gateway from a closed connection, and does not try. Replaying the records of a live owner changes no bill, because a count only rises
and the owner's own settlement then gets the same outcome. Two things were needed to bound the copies when a link closes repeatedly: a gateway ignores records of its own lease,
and keeps one record for each ownership.

One step of a replay did assume a dead owner: it released the rest of a capped tenant's grant, which a live owner would still have delivered. That step now follows only the replay of the
owner's own file, in `record_replayed_lease()`. So the grant of a stream that was running when its gateway was lost with its disk stays reserved until it expires.

| Cost | |
|---|---|
| Healthy | A copy of 128 bytes for each spool write, and an idle timer at 4 Hz. No message: with 1,500 streams, the orchestrator held 0 records |
| In an outage | About 137 bytes for each stream that has advanced, 4 times a second, to one orchestrator: 5.5 MB/s for 10,000 streams, by calculation |
| Memory | At most 262,144 records for each orchestrator, about 50 MB |
| Recovery | 1,500 streams ended in an outage, and their gateway was destroyed. All 36,750 tokens were billed 0.46 s after PostgreSQL returned |

**What remains.** A gateway and the orchestrator with its replica can be lost together. That is why the replica is on another machine if there is one, and why [a second one](../bugs/ledger/spool-lost-with-replica.md) was added.

## Revocations

The relayed tenant poll already carried everything, so it only needed another route. An orchestrator forwards it as an opaque message.

- **Wrong guess:** forwarding to other gateways would be enough. The existing test kills the only other gateway, and a cluster can have just one. A controller also reaches
  PostgreSQL, so it is the second target. It opens that connection on demand.
- Forwarding every kind of call was rejected. In a full outage, each gateway retries batches of up to 1,024 requests with their tokens ten times a second, and they would cross the
  orchestrators' event loops to no effect. The replica protects those deliveries.
- One list of peers and orchestrators was rejected. During an upgrade, each orchestrator of 0.7.0 would cost a timeout of 0.7 s before the next peer's turn.

`RelayClient` is the former body of `LedgerRelay`, and now serves the peers, both hops through an orchestrator, and the handoff.

## Upgrade

Programs of 0.7.0 ignore the new frames, and a handoff is deleted only after a reply, so nothing is negotiated. Checked on real processes: with a gateway of 0.7.0 as the only
recipient, the orchestrator kept the record until a new gateway took it; with an orchestrator and a controller of 0.7.0, a stream outlasted an outage as before.

## Tests

`tests/ledger/test_spool_replication.py` and the `test_revocation_*` tests of `tests/ledger/test_ledger_relay.py`. The former expected failure killed the gateway in the instant in which the client read the last
token, before the gateway could see the acknowledgement. Its replacement waits the documented 2 s, and checks an ended and a running stream.

**Lines.** About 1,070 added and 130 deleted, besides 670 and 150 of tests. The design deletes no mechanism; the estimate was 300.

## Cost on `peak`

The median CPU time of gateways and ledger changed by 0%, with overlapping ranges; [design/costs-on-peak.md](costs-on-peak.md) has the runs.
