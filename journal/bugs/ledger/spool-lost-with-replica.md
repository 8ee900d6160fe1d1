# A spool is lost together with its replica (open)

**Known from** [the replicas' design](../../design/delivery-evidence.md). In a ledger outage, deliveries since the last checkpoint are then unbilled.

**Cause.** A spool has one replica, in the memory of an orchestrator.

**Attempt.** `SpoolReplicator` sent each update to two orchestrators. The test below then billed all 20 tokens, and
`test_evidence_survives_successive_losses_of_each_holder` passed. It was not kept, because it is incomplete and has not run under the fault harness. By the code:

- `SpoolChangeLog` tracks one replica. When either connection closes, it forgets pending erasures, so the other keeps stale records.
- Each orchestrator holds twice the records, and so reaches its limit and drops records sooner.

A change log for each replica would solve the first. Pausing streams while no replica has room was not built.

**Test.** `test_deliveries_are_billed_after_the_loss_of_the_spool_and_its_replica`, an expected failure.
