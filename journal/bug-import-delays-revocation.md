# Imports delayed a revocation

**Found by** the delivery tester, a model, from the list of known bugs.

**Symptom.** Behind three imports of 10,000 tenants, a revoked key worked for another 2.6 to 3.7 s, until the revocation committed.

**Cause.** One lock orders all changes of tenants and keys, so that gateways can follow their log. The revocation queued behind every import.

**Partial fix.** Imports first queue for a lock of their own. The same case took 0.92 s, in one run on a busy machine.

**What remains.** A revocation or a cap still waits for the import in progress. Committing in batches would give up the import's atomicity, and
taking the lock only at the commit could deadlock with the other changes, which take it first. Neither was built.

**Tests.** `OnlyOneImportQueuesForTheLockOfRevocations`. `test_a_revocation_does_not_wait_for_an_import` is an expected failure.
