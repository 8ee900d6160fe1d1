# Random ledger faults seemed to lose requests (a false alarm)

**Found by** the ledger tester, a model. Two runs stopped in round 26, because a member had fewer rows in `requests` than clients had got responses.

**Cause.** The checker was wrong. A request moves to `archived_requests` 20 minutes after its end, and the checker counted only `requests`.

| Run | Result |
|---|---|
| The unchanged checker, without any fault | The same violation on all three members, after 21 minutes |
| 31 rounds of faults with bursts of WAL, comparing ids in both tables on each member | All 2,082 requests were kept, also by the final restore. In the last round, a member had 1,530 rows in `requests` and 495 archived, against 1,992 responses |

The data of the two original runs was not kept, so I could not examine it. Nothing was changed.
