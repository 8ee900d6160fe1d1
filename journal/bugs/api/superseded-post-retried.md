# A superseded POST was retried, and billed twice

**Found by** reading, and reproduced by the delivery tester, a model.

**Symptom.** A resume took over a non-streamed request without an `Idempotency-Key`. Its client, `curl --retry`, repeated the 503, and both requests
were billed.

**Cause.** Only `x-should-retry: false` told clients not to repeat it, and only OpenAI's SDKs read that header.

**Fix.** That response has status 423. The SDKs retry 408, 409, 429 and 5xx, and curl a subset of those. A resume or a keyed POST keeps its 503, because
repeating it is safe.

**Rejected.** The POST could wait for the other connection, as a keyed one does. But a drain or a ledger outage during that wait would again send a 503.

**Test.** `RequestRunnerTest.SupersededPostWithoutAKeyGetsAStatusWithoutRetries`.

**Cost.** One new status code.

The tester's script takes the expected bill from the repeat's response, which no longer exists. A copy that takes it from the first record passes.
