# A restore that renumbered a tenant hid its paid histories

**Found by** the bills tester, a model, before the release.

**How it showed.** After a restore into a new ledger that had a tenant of the same name, a next turn had no cached token, and cost 47,936 expert calls instead of 188.

**Cause.** The page hashes started from the tenant's id. The restore rewrites that column, and cannot rewrite the hashes.

**Fix.** The hashes start from the model alone. Every lookup already selects its tenant's rows.

**Cost.** A reader of the database can see that two tenants' prompts share pages. The payloads show that too.

**Tests.** `test_history_is_paid_once_after_a_restore_that_renumbers_its_tenant`; `OtherTenantsAndModelsShareNothing` for the isolation.
