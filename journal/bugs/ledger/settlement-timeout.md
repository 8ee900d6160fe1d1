# A complete stream ended in an error during a ledger failover

**Found by** the runs at scale, and reproduced by the delivery tester, a model.

**Symptom.** All tokens arrived, and then `ledger_unavailable` in place of `[DONE]`. The record became `completed`.

**Cause.** `[DONE]` follows the commit of the bill. The stream waited 10 s for it, and a promotion takes 23 s.

**Fix.** The default `--settlement-timeout` is 60 s; keep-alive comments cover the wait. A failed request still waits at most 10 s, since
its client needs the error to resume elsewhere. Sending `[DONE]` from the spool alone would break the promise that the bill is committed.

**Test.** `test_complete_stream_outlasts_a_promotion`.

**Cost.** In a longer outage, the error comes 50 s later.

**A regression.** The `long` fault run showed that a cancelled stream on a gateway without a ledger also stayed open for 60 s, against 10 s in 0.6.0.
Only a completed request now waits for the whole timeout. Test: `OutageTest.OnlyACompletedRequestWaitsForTheWholeSettlementTimeout`.
