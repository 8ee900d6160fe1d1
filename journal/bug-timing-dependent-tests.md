# Tests that could fail on a loaded or a fast machine

**Found by** the review tester, a model, by reading.

| Test | Cause | Change |
|---|---|---|
| `test_responses_checker.py` | One hedge makes executed calls exceed billed ones | No hedging, as it had originally |
| `test_spool.py`, `test_one_tenant_cannot_take_every_stream` | Admission may refuse their setup requests | No admission limits |
| `test_unbilled_parsing_is_limited_per_tenant` | One burst may stay within the CPU allowance | Up to three bursts |
| `test_autoscaling.py` | Processes were counted before they were reaped | It waits for the count |

Three others needed no change. The exact good counts of `test_summary.py` and `test_dashboard.py` are judged against limits of 1,000 s. The fault
harness reads its last status at least 2 s after `COOL_DOWN_SECONDS`. The 5 s of `test_ledger_lease.py` are a documented promise.
The overload and autoscaling cases of `test_guarantees_workloads.py` depend on a product bug, the starvation of resumes.
