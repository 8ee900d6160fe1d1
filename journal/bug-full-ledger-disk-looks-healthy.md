# A gateway looks healthy while the ledger's disk is full

**Found by** the operator tester, a model.

**Symptom.** 40 of 40 requests got 503, but `/health` was 200 and `moeserve_ledger_available` 1, so their alerts could not fire.

**Cause.** A failed accept counts only until its undo commits. Undos and lease renewals extend no file, so they succeed.

**Not fixed yet.** The health check must remember repeated failures. Admission must not, since only another accept shows the recovery. The
memory must also expire, because a load balancer sends an unhealthy gateway no requests.

**Tests.** `test_a_gateway_whose_accepts_keep_failing_is_unhealthy` is an expected failure.
