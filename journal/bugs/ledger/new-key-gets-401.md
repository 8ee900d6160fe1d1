# A valid key got 401

**Found by** the fault harness. It then allowed a 401 for 3 s after a tenant's creation, and throughout any ledger fault. A reviewer, a model, objected to that.

**Symptom.** No client retries a 401. A new key got one for 250 ms on every other gateway, and for the whole fault on one without a route to the ledger. So did every key on a gateway that
had started against the empty replacement of a lost ledger.

**Cause.** A gateway took its copy of the keys for complete.

**Fix.** An unknown key waits for a read of the tenants that starts after its request arrived, directly or through a relay. It gets 401 only if that read lacks it, and 503 if the read fails or the ledger has no tenant.
The admin API does the same before it answers 404 for a tenant. The harness allows no 401 any more.

**Rejected.** A 503 only while the copy is stale leaves the 250 ms. Storing the ledger's identity beside the spool would break the documented move to another ledger by a restart, and a replaced host has no spool.
So a replacement ledger in which someone creates a tenant before the restore still causes 401.

**Tests.** `test_new_keys.py`, and `test_catches_a_401_for_a_new_key` for the harness.

**Cost.** A wrong key of the right format waits for up to 25 ms and one read, and gets 503 in an outage. A flood of them causes 40 reads a second, and holds at most 64 MiB.
