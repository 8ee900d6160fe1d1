# Prompt arrays with a large `logit_bias` delayed other tenants

**Found by** the clients tester, a model.

**How it showed.** One tenant sent arrays of 32 short prompts with 8,100 biases on 8 connections, within its quotas. Another tenant's median
first token rose from 5 to 215 ms, and the ledger grew by 67 MB/s.

**Cause.** Each prompt's record has its own copy of the biases, so a body of 113 kB became 2.7 MB. No quota counted that, and other tenants'
accepts waited behind those statements.

**Fix.** Each stored bias counts as 0.5 µs toward the tenant's [limit of CPU time](../../../docs/limits.md). That is an estimate: the saturated
gateway and PostgreSQL, on four cores, needed 0.16 µs of wall time for each.

**Rejected.** One copy for an array needs another payload format, which gateways of 0.6.0 could not resume. A limit on the number of biases would refuse
requests that are valid today.

**The same mistake.** 16 stop strings of 256 bytes still wrote 60 MB/s (the serving tester, a model). They now count at the same rate per byte.

Cached prompt tokens are refunded by the quota, but stored like any other (a tester of the latest fixes, a model). At 96 calls for 8 kB, the default quota allowed 160 MB/s.
They now count as 2 bytes each.

**What the limit allows.** At the default quota, 5 MB/s on each gateway, after a burst of 50 MB. In single runs of 60 s on busy cores, the cached prompts grew the database
by 7 MB/s instead of 11. A record just over half a page takes a whole one, so the stop strings still grow it by 14 MB/s, and by 23 MB/s over their first 10 s.
Short prompts without them write 8 MB/s. A lower rate was rejected: within the same quota, ordinary
requests with 4,000 cached tokens, 32 new ones and 20 of output store 3 MB/s.

**Tests.** `CpuLimitTest`. `KnownIssueStoresTheStopStringsOfAnArrayOnce` shows the copies that remain. Besides needing another format, a shared copy would have
to outlive every prompt of its array, and the ledger does not know which requests form one.

**Cost.** On each gateway, a tenant can sustain 10,000 to 500,000 biases per second, depending on its quota. Beyond that its bodies wait, and then get 429.
The same holds beyond 2.5 million cached tokens per second. That limit first fell with the quota as the others do, which refused cached prompts at 40% of a quota of 5,000 calls/s
(the gateway tester, a model). It now stays above what a quota of up to 50,000 calls/s can use: `AdmitsTheCachedTokensOfASmallQuota`.
