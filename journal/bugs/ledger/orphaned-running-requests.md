# Requests stayed running and unbilled after a restore or an accepted loss

**Found by** the operator and failover testers, both models.

**Symptom.** A request that was running in the restored data was still `running` after 60 s, with no usage, and could not be cancelled.

**Cause.** A stream expires only with its owner's lease. The gateway had settled and forgotten the request, but kept renewing that lease.

**Fix.** Every 6 s, each gateway reads the running streams of its lease, and fails those that it neither owns, claims nor undoes. They are
billed to their checkpoints. Ending a stream whose undo is pending would have kept a refused request in the usage.

**Rejected.** Detaching the streams in `moeserve restore` would miss an accepted loss and a point-in-time restore.

**Tests.** `OrphanSweeperTest`, `test_a_request_that_runs_in_the_dump_ends_while_its_gateway_lives`.

**Cost.** One indexed read of its running streams by each gateway every 6 s.
