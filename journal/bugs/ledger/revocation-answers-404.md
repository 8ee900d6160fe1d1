# A successful revocation answered 404

**Found by** the delivery tester, a model.

**Symptom.** The ledger connection closed before the reply. The key was revoked, but the call said that the tenant has no such key.

**Cause.** The worker repeats a failed statement, and this one reported whether it had deleted a row itself.

**Fix.** It reports whether a record of the revocation exists.

**Tests.** `ConcurrentAndRepeatedRevocationsSucceed`.

**Cost.** Revoking a revoked key now succeeds.
