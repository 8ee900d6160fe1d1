# A gateway looks healthy while the ledger's disk is full

**Found by** the operator tester, a model.

**Symptom.** 40 of 40 requests got 503, but `/health` was 200 and `moeserve_ledger_available` 1, so their alerts could not fire.

**Cause.** A failed accept counts only until its undo commits. Undos and lease renewals extend no file, so they succeed.

**Fix.** After three failures of accepts without a success between them, the gateway reports the ledger as unavailable, until an accept
succeeds or for 45 s. An outage counts once, since no accept is sent until the undo has committed. Admission ignores this state, since only
another accept shows the recovery. It expires because a load balancer sends an unhealthy gateway no requests.

The first version also counted lost connections. Three short outages without a request between them then kept a working gateway
unhealthy for 45 s, which stopped the review tester's script for another bug. Only statements that PostgreSQL rejects count now.

**Tests.** `test_failing_accepts.py`.

**Cost.** Behind a load balancer, requests return up to 45 s after space has been freed.
