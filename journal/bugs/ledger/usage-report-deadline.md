# `moeserve usage` timed out on a healthy ledger

**Found by** the billing tester, a model.

**Symptom.** With 400 tenants and a round trip of 160 ms, it failed after 61 s.

**Cause.** All its statements shared the connection's first deadline.

**Fix.** Each tenant has its own.

**Tests.** `test_a_usage_report_may_take_over_a_minute`.
