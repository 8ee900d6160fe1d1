# A key survived a concurrent rotation or deletion

**Found by** the review and delivery testers, both models.

**Symptom.** Two rotations at once left both keys valid, in 10 of 10 pairs. A key that was committed just before `tenant delete` survived it.

**Cause.** A statement trigger takes the lock that serializes these changes, but PostgreSQL takes the statement's snapshot before it.

**Fix.** `add_api_key` locks in a statement of its own, and a row trigger revokes a deleted tenant's keys with a new snapshot.

**The other statements.** A single-row `UPDATE` or `DELETE` rereads its row, and a unique index guards each `INSERT`, so those are safe. An
import fails as a whole if a new name is taken meanwhile. Two more mistakes were fixed: the retry of a rotation could revive its key and
revoke a later one, and the purge missed a deletion that committed over 10 s after its `now()`. Two statements read a NULL tenant id as 0:
the plan of an import, which does not use it, and the log of changes, where it matches no tenant.

**Tests.** `TenantStoreTest`, which queues the writes behind a held lock, and `DeletionThatCommitsLongAfterItsStartIsPurged`.
