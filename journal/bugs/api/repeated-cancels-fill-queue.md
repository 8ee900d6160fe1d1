# One tenant's repeated cancels made other tenants' cancels fail

**Found by** the core tester, a model.

**Symptom.** A tenant repeated a pending cancel 2,000 times a second. About 3% of another tenant's cancels got 503, and their streams kept billing.

**Cause.** Each call polled the ledger by itself until its deadline, which an earlier fix had raised from 5 to 17 s. The polls filled the one queue.

**Fix.** Each call still runs its own first statement, which also checks its tenant. If the cancel is then pending, it joins the request's one poll,
with its own deadline. None of the other tenant's 359 cancels failed, and the slowest took 0.2 s. A share of the queue for each tenant was
rejected: a refused cancel leaves its request running.

**Test.** `RepeatsOfAPendingCancelLeaveRoomInTheQueue`.
