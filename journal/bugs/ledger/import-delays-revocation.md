# Imports delayed a revocation

**Found by** the delivery tester, a model, from the list of known bugs.

**Symptom.** Behind three imports of 10,000 tenants, a revoked key worked for another 2.6 to 3.7 s, until the revocation committed.

**Cause.** One lock orders all changes of tenants and keys, so that gateways can follow their log. The revocation queued behind every import.

**First attempt.** Imports first queue for a lock of their own. The same case took 0.92 s, and 1.3 to 1.6 s on a saturated machine.

**Fix.** An import inserts its new tenants and keys without the lock, and logs them in one statement at its end. The longest wait of another
change beside an import of 10,000 new tenants fell from 1.75 s to 0.14 and 0.17 s, on a saturated machine. The tester's script recognizes an import
by its statement's text, so it no longer starts; a copy with the new text took 0.03 s or less in three runs.

**A regression.** A later tester, a model, showed that creating a name which an import had inserted deadlocked, and delayed revocations by 1 s.
A creation now waits for running imports before it takes the lock. Waiting in the trigger came too late, since that of `api_keys` fires first.

**Existing tenants** at first still changed under the lock, which took 1.2 to 1.5 s for 10,000 new caps. Other updates take the lock before their
row locks, so the reverse order alone would deadlock with a suspension. Their trigger now first waits for an import's updates, on an advisory lock.
Changes of keys need no conflicting row lock, and pass.

**What remains.** A suspension, a deletion, a new limit and a reached cap still wait for those updates, and so do the later admin changes of the same
gateway. Letting them pass needs row locks first in every writer, also in those of 0.6.0. Batches would give up the import's atomicity.

**Cost.** 0.6.0 takes the lock earlier when it deletes a tenant, or in a `PUT`. During an upgrade, that can deadlock with an import's updates.
After 1 s one of the two fails and changes nothing. 0.6.0's `tenant delete`, and its `tenant create` of an imported name, both showed it; its `suspend` and `update` did not.
Only code for that release could avoid it, so `test_a_deletion_by_the_previous_release_does_not_deadlock_with_an_import` is an expected failure.

**Tests.** `RotationPassesAnImportOfItsTenantAndASuspension`, `CreationWaitsForAnImportBeforeTheLockOfRevocations`,
`OnlyOneImportQueuesForTheLockOfRevocations`, `RefreshFindsImportThatWaitedForAnotherChange` and
`test_a_revocation_does_not_wait_for_an_import`, which is an expected failure for a suspension during an import of existing tenants, and for a creation.
