# The reports of 10,000 tenants on 48 gateways saturated an idle controller

**Found by** the overload tester, a model.

**How it showed.** Once each tenant had used each gateway, the controller took a whole core without any traffic. `/admin/status` got 503, and the gateways' memory grew.

**Cause.** Each heartbeat had every tenant that its gateway had ever seen, and was queued whatever the link's backlog. Each status then summed all of them again.

**Fix.** `TenantReports` orders a gateway's counters by their last change, and each link to a controller has a position in that order. A heartbeat carries at most 2,000
changes, and a new connection starts from zero. `TenantCounters` keeps running sums, and the last 15 s of increases for the rates. A heartbeat is skipped while the previous
one is unsent. The position then stays, so no change is lost.

**Cost.** After a controller's start, its tenants' totals are low until it has them all: 1.25 s for 10,000 tenants. A full status still lists every tenant, once.
Gateways of 0.8.0 send all tenants each time, which the same code merges.

**Tests.** `TenantReportsTest`, `ClusterSummaryTest.KeepsTheTenantsThatAHeartbeatOmits` and `ClusterAgentTest.SkipsHeartbeatsBehindAnUnsentOneAndLosesNoChange`.
