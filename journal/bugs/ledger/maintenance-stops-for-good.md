# A new month or a backlog stopped all maintenance for good

**Found by** the overload tester, a model; another showed the backlog.

**Symptom.** With 15,000 tenants at their caps, the new month lifted none. Lost requests stayed `running`, and half of the suspensions got 503. 3.6 million
rows of usage that were not rolled up did the same.

**Cause.** Maintenance was one transaction, which the gateway ended after 10 s. Caps took one statement for each tenant, whose trigger read all earlier versions of
one row, and the roll-ups had no limit. Deleting 2,000 prompts had no limit in bytes.

**Fix.** [Bounded steps that commit by themselves](../../design/bounded-ledger-work.md). The function that gateways of 0.8.0 call runs the same steps.

**Cost.** A run has six commits instead of two. A new month lifts caps in batches, which takes longer than 3 s for tens of thousands of tenants. No period becomes final behind a backlog.

**Tests.** `MaintenanceTest`.
