# A restore ended keyed streams with a final error

**Found by** the operator tester, a model.

**Symptom.** Streams with an `Idempotency-Key` that ran during the restore of a dump ended with "no such request" and `retryable: false`.

**Cause.** The runner took its refused settlement for a takeover, looked the request up, and passed the result on as the client's error.

**Fix.** A request that disappears while its runner waits for another owner, or claims it again, ends with a retryable `ledger_unavailable`.

**Tests.** `test_a_keyed_stream_that_a_restore_removes_ends_with_a_retryable_error`.
