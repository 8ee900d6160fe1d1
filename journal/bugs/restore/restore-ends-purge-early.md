# A restore ended a purge before a running request had ended

**Found by** the third operator tester, a model, by reading.

**How it showed.** One copy had purged a deleted tenant, and the other had one of its requests as running. That prompt stayed for a whole resume window after its end.

**Cause.** The restore skips running streams, as maintenance does, but marked the purge as done.

**Fix.** The purge is pending while such a stream exists.

**Cost.** In that case maintenance reads the tenant's outputs once more.

**Test.** `test_a_purge_continues_for_a_request_that_runs_after_the_restore`.
