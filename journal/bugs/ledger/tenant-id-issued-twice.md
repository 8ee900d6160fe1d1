# A point-in-time restore issued a tenant id again

**Found by** the failover tester, a model.

**Symptom.** A tenant that was created after the restore got 483 cached tokens from a tenant that the restore had removed.

**Cause.** The restore, like an accepted loss, rewinds `tenants_id_seq`, while the orchestrators keep their caches.

**Fix.** Each insert first advances the sequence to the clock, in microseconds. A trigger does that, so it covers 0.6.0 too.

**Rejected.** A jump of the sequence in the restore tool would miss an accepted loss. Random ids would lose the order of `tenant list`.

**Tests.** `TenantStoreTest.RewoundSequenceIssuesNoIdAgain`.

**Cost.** New ids have 16 digits. One test assumed that the first tenant has id 1, and now looks it up.
