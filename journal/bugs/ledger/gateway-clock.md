# A gateway's wrong clock gave wrong bills

**Found by** the core tester, a model.

| The gateway's clock | Symptom |
|---|---|
| 32 days ahead | A request was billed to the next month, and used up both months' caps |
| 100 days behind | Retention deleted its record and its idempotency key, so a repeat was billed again |
| 60 s behind | The old month's cap lasted 60 s into the new one |

**Cause.** A request's creation time and a gateway's own count of a cap came from the gateway's clock, which nothing compared with PostgreSQL's.

**Fix.** A gateway reads PostgreSQL's clock once a second, and extrapolates it with its steady clock, so it sees a step of its own at once. While the two differ by
over an hour, it is unhealthy and refuses requests and resumes with 503. Its count of a cap starts again when either clock reaches the new month.

**Rejected.** Taking creation times from the ledger would bill a future month whenever [that clock is wrong](clock-step.md); of two clocks, nobody can
tell which is. A limit of minutes would stop clusters whose clocks have only drifted.

**Tests.** `test_clock_skew.py` and `NewMonthOfTheLedgerLiftsTheCap`.

**Cost.** If the primary's clock is wrong by over an hour, every gateway refuses requests until it is corrected. Below that, a request near the end of a period can count in the adjacent one.
