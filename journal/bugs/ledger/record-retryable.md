# A record said `retryable: true` after its stream had said false

**Found by** reading, and reproduced by the delivery tester, a model.

**Symptom.** A request that a suspension or a revocation had ended was listed with `retryable: true` and `type: server_error`.

**Cause.** The ledger stores only the code and the message, and the listing treated every code except `insufficient_quota` as a 503.

**Fix.** `ConvertRequestError` derives the status from the code, for streams and records alike. Existing records are corrected too.

**Test.** `RequestRunnerTest.RecordHasTheErrorOfItsStream`.

**Cost.** None.
