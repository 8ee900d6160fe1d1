# In a ledger outage, no cap ended the previous month's requests

**Found by** a model that read the gateway's count of [monthly caps](cap-overshoot.md).

**Symptom.** Eight streams started 3 s before the end of February, and PostgreSQL was stopped. They ran to their end, and February's bill was 3 times its cap.
Resumes in March did the same.

**Cause.** A gateway reset its count in a new month, and ignored older requests. Only the ledger knows whether their calls go to the old month or, once that is
capped or final, to the new one.

**Fix.** A gateway keeps a second count for the previous month. It starts from the count at the month's end, and the first older request also reads that month's usage.
If that is final or at the cap, older requests count against the new month. This estimate acts only while the ledger is unavailable, and ends requests with the retryable
`ledger_unavailable`. The bill is now 1.01 times the cap, whether the outage starts before or after midnight or follows a resume on another gateway.

**Rejected.** Adding these calls to the main count. It must never exceed the bill, since `insufficient_quota` is final, and a request that settles just before
its month is closed is billed there.

**A regression of that fix** (the serving tester, a model). A running stream had passed February's cap, so the ledger counted it in March. The usage omits running requests, so
a restart of PostgreSQL ended it at 39% of March's cap. A successful read now also closes the month if the gateway's own count is at the cap.

**Tests.** `PastMonthSpendingTest`.

**Cost.** One more usage query every 5 s while a capped tenant has requests of an open past month. The estimate can end a stream early: for 5 s after the old month
has reached its cap, or while a recent settlement is in both counts. A resume continues it after the outage. An unacknowledged body is reset, even if it crossed the cap.

**What remains.** When the old month closes, the ledger also moves a running request's calls from before midnight. The estimate omits them: March's bill reached 112% of a small cap in a long outage.
Test: `KnownIssueCountsTheCallsThatMoveToTheNewMonth`.

The last tester, a model, found two more errors of the estimate, which that second fix exposes. After a pause of 5 s, the gateway forgets a running request's calls, and a bill reached 180%.
Calls that were settled in the old month count again in the new one, so streams ended at 39%. Both need an outage, and a request that spans the month's end. The fixes stay,
because without them the bill was 334%, and a single stream ended early. A count for each request should correct both; it was not built.
Tests: `KnownIssueCountsAPausedRequestOfAClosedMonth` and `KnownIssueOmitsCallsSettledInThePastMonth`.
