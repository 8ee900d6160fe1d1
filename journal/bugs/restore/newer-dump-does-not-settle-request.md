# A newer dump does not settle a request that an older one had as running (open)

**Found by** the third operator tester, a model. 0.8.0 has it too.

**How it showed.** After an older and then a newer dump were restored into a new ledger, a settled request ran again and ended as `gateway_lost`. Its grant gave 429 at 354,000 of 400,000 calls. The bill was right.

**Cause.** The union prefers the backup's record only if that is `completed` or `cancelled`.

**Not tried.** Preferring the higher epoch, and at equal epochs the copy that has settled.

**Test.** `test_a_newer_dump_settles_a_request_that_runs_in_an_older_one`, an expected failure.
