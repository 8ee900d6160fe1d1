# One tenant's grant renewals delayed the others

**Found by** two testers, both models. With 17,000 streams of one tenant, a change of its cap delayed another tenant's `[DONE]` by up to 3.4 s, and by 1.5 s at the median near the cap.

**Cause.** Any change of a cap renewed every grant. All queued renewals formed one statement, with several more for each item, and each denied stream repeated its own every 200 ms.

**Fix.** Only a lower or reached cap renews a grant. A call has at most 1,024 renewals, in which tenants alternate, and they share its statements. A denial holds for the tenant,
so a denied repeat answers the queued ones, and such calls get a fifth of the time. The same case then took 0.13 s at worst for the higher cap, and 0.10 s at the median
and 0.47 s at worst near the cap.

**Cost.** While a large tenant waits, another tenant's denied stream on that gateway retries after up to 1 s instead of 0.2 s. A cap that is raised and lowered again between two
polls of a gateway, to above its old value, renews no grant until it is reached.

**Tests.** `OnlyALowerOrReachedCapRenewsAGrant`, `RenewalsHaveBoundedCallsInWhichTenantsAlternate`, `DeniedRepeatAnswersTheQueuedRepeatsOfItsTenant`.
