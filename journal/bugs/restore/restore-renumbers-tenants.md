# A restore gave one tenant's id to another

**Found by** the operator tester, a model.

**Symptom.** After a restore into a new ledger under traffic, one tenant's key read another's prompt 33 times, 17 of its requests were billed
to the other, and they shared cached prefixes.

**Cause.** The restore kept the dump's ids and renumbered the ledger's tenants. Gateways and prefix caches know a tenant by its id, and
outlive the restore.

**Fix.** The ledger's ids stay, and the dump's rows are renumbered, in every table with a `tenant_id`. A tenant that only the dump has gets
a new id unless its id [comes from the clock](../ledger/tenant-id-issued-twice.md).

**Rejected.** Checking the tenant version in each statement would close the gateways' window of 250 ms, but not the caches' 5 minutes.

**Tests.** `test_a_running_cluster_never_takes_one_tenant_for_another`, `test_a_dumped_tenant_does_not_get_the_id_of_an_emptied_ledger`.

**Cost.** A restore into another ledger rewrites the rows of each renumbered tenant.
