# A request that a dump's restore removed kept running

**Found by** the ledger tester, a model. 0.6.0 has it too.

**Symptom.** A request without `stream` got 200 several seconds after the restore, with no record and no bill.

**Cause.** A gateway learned of the removal only at the settlement, which follows the delivery of a body.

**Fix.** The restore leaves a notice for the gateway of each running request that it removes. A notice whose stream is gone ends the request
with a retryable error. A plain notice of a takeover would have given 423, which SDKs do not repeat.

That missed a request that was resumed after the dump, as a later tester, a model, showed: it ran on after a confirmed cancel, and its bill rose.
Its gateway now gets the notice of a takeover, and the restored row an epoch above all that were issued.

**Tests.** `test_a_request_that_a_restore_removes_gets_no_unbilled_body` and `test_a_restore_ends_a_stream_that_was_resumed_after_the_dump`.

**What remains.** A request that ends before its gateway has polled is delivered, and is unbilled like all others since the dump.
