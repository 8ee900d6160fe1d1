# A gateway kept a tenant at its cap after a restore

**Found by** the operator tester, a model. It came with the gateway's [own count](../ledger/cap-overshoot.md); 0.6.0 does not have it.

**Symptom.** A dump's restore returned a capped tenant's usage to 0. The admin API still said `cap_reached` 20 s later, and the next request got a final 429.

**Cause.** Only a request started the read that lowers the count, and it was answered from the old count. For a tenant with running requests, no read lowered it.

**Fix.** A gateway reads the usage every 5 s while only its own count holds a tenant at the cap. If the usage has fallen since the last read, the count falls by as much.

**Rejected.** Erasing the count when the ledger lifts the cap. A raised cap does that too, and running requests would no longer be counted.

**The periodic read widened another bug** (the serving tester, a model). After a pause of PostgreSQL, a read preceded the delayed settlement and lifted the cap for 1 s: a small bill reached 205%
of it. A read now keeps the count unless it starts 5 s after the last outage. Test: `ReadAtTheEndOfAnOutageKeepsTheCount`.

**Tests.** `test_restore_lifts_a_cap_before_the_next_request` and `RestoreLowersTheCountOfABusyTenant`.

**Cost.** One pass over the tenants each second. A gateway can still refuse the tenant for about 10 s after the restore.
