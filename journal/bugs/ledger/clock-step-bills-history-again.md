# A forward step of the ledger's clock billed recent histories again

**Found by** the third core tester, a model, before the release.

**How it showed.** PostgreSQL restarted with its clock 10 minutes ahead, and the orchestrator was lost. A next turn 10 s later had no cached token, and cost 96,788 calls instead of 280.

**Cause.** The lookup and the deletion of its entries compared the end of a request with the clock alone.

**Fix.** A step looks like an outage to the leases. So during an outage and for 5 minutes after it, requests count if they ended after the last one that has expired.

**Rejected.** The recorded steps that retention uses start at 5 minutes, and are written only by the next maintenance. A step of 4 minutes would have left 1.

**Cost.** After an outage, a history stays free for up to 10 minutes, and the index grows to twice its size. Repeated outages extend that to the resume window.

**The same mistake elsewhere.** After a step back, a lease's last renewal was in the future, which ended a next turn's wait for a commit. Its age is now the absolute difference. No test shows that case.

**Test.** `PromptPrefixTest.ForwardClockStepExpiresNothing`.
