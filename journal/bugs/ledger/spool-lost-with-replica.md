# A spool was lost together with its only replica

**Known from** [the replicas' design](../../design/delivery-evidence.md). In a ledger outage, the loss of a gateway's disk and of one orchestrator left the deliveries since the last checkpoint unbilled: all 20 tokens in the test.

**Cause.** A spool had one replica, in the memory of an orchestrator.

**Fix.** It has two, on different orchestrators. `SpoolChangeLog` tracks each by itself, so one that is lost or backlogged does not affect the other. Both are handed off, and a replay only raises a count, so nothing is billed twice.
The messages are unchanged. An orchestrator holds twice as many records, so that a cluster's limit stays.

**Failed attempt.** One change log for both. When either connection closed, it forgot the pending erasures, so the other kept stale records.

**Cost.** In an outage, twice the traffic: 11 MB/s for 10,000 streams, by calculation. An orchestrator holds up to 100 MB, not 50. Two gateways can adopt one spool, which then has four replicas. Without an outage, no message is sent.

**Checked.** 60 streams ended in an outage, and their gateway was destroyed, with or without one holder. All 1,200 tokens were billed once, also with orchestrators or adopting gateways of 0.8.0.

**Still open.** The loss of the disk and of both orchestrators; more copies only move that threshold. A full orchestrator drops records, and streams do not pause for that.

**Tests.** `test_deliveries_are_billed_once_after_the_loss_of_the_spool_and_its_replicas`, whose case with both lost is an expected failure; `KeepsTheErasuresOfAReplicaWhenTheOtherIsLost`.
