# One tenant's unread prompt arrays filled the spool

**Found by** the delivery tester, a model.

**Symptom.** After 4,096 unread arrays of 32 prompts, other tenants and `/health` got 503 `ledger_unavailable`.

**Cause.** A tenant's share of a gateway counted responses, but each prompt takes a slot of the spool.

**Fix.** The share counts prompts, as `max_streams` does. The gateway's limit is at most half of the spool, whatever `--max-connections` is.

**Test.** `RequestRunnerTest.EachPromptOfAnArrayCountsAgainstTheStreamShare`. The tester's script waits for 4,096 accepted arrays, so a copy
that stops at the first refusal was run, with the same expectation.

**Cost.** A gateway holds about 18,000 prompts at once, instead of that many arrays.
