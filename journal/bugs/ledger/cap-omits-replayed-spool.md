# A monthly cap omitted a replayed spool

**Found by** the core tester, a model. 0.6.0 has it too.

**Symptom.** A gateway delivered 95% of a cap in a ledger outage, and was killed. After both restarted, the next stream ran for 10 s past the cap, not 4 s. The bill was 179% of it.

**Cause.** A spool record has a count but no tokens, so it raises only `reported_tokens`. Until the lease expired, the request was running, and the cap counted only its tokens.

**Fix.** Migration 017 makes `sum_spending` count `reported_tokens`, as `bill_request` does. The same run now ends 2.0 s after the cap.

**Test.** `ReplayedCountOfARunningRequestReachesTheCap`.
