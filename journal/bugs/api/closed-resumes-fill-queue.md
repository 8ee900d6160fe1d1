# Resumes that were closed at once delayed other tenants

**Found by** the core tester, a model.

**Symptom.** A tenant with `max_streams` = 8 opened and reset 4,400 resumes a second, of a request with a large `logit_bias`. Another tenant's keyed
requests waited 3 to 4 s for their first token, and some were refused.

**Cause.** The disconnect freed the stream slot, but the lookup stayed in the queue that all tenants share. A keyed POST had the same path.

**Fix.** A request that ends during its first lookup keeps a slot until that returns. So `max_streams` bounds the tenant's part of the queue.

**Test.** `ClosedResumeKeepsItsSlotUntilItsLookupReturns`.

**Cost.** If the ledger stalls, that slot can stay taken until the lookup times out.
