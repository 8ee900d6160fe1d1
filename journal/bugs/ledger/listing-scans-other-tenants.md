# One tenant's keyed requests made other tenants' listings time out

**Found by** the operator tester, a model.

**Symptom.** With 16 million keyed rows of one tenant, a listing of a tenant with one request got 503 after 5 s, and delayed a third tenant's usage.

**Cause.** With few distinct tenants in the statistics, the generic plan read the index of all tenants' times backward, and filtered by tenant.

**Fix.** The query orders by tenant too, and selects it with `= ANY`, so only the tenant's index has that order.

**Tests.** `PageReadsNoRequestOfADominantTenant`.
