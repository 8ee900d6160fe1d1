# A cancel waited for up to 17 s

**Found by** the gateway tester and the clients tester, both models.

| Symptom | Cause | Fix |
|---|---|---|
| After a gateway died in a ledger outage, the cancel waited for its lease | An owner that had not renewed since an outage was never superseded. That rule predates late settlements and `usage_is_final` | It gets 3 s from the end of the outage, like any other. A live one reconnects or relays within that time, and otherwise raises the bill later |
| The cancel of an array's prompt whose body was being sent got 503 `cancel_pending` after 17 s | The bill depends on what the client still reads | After 4.8 s of prompt replies from the ledger, the cancel returns the record: `running`, and not final. `cancel_pending` is gone |

**Tests.** `test_cancel_answers_within_5_seconds_after_an_outage`, `test_cancel_of_an_undelivered_prompt_returns_its_record` and `CancelCountsTheSilenceOfAnOwnerFromTheEndOfAnOutage`.

**Cost.** A client must read `status` to know that the request has ended.

**Still open: 1 s with a frozen owner or a distant client.** Neither can be told from a healthy owner within 1 s, which is the interval of its renewals. Superseding every owner after 0.8 s would end a distant or busy one's
stream with an error instead of `[DONE]`. Reporting `cancelled` early without that would be wrong whenever the last token still arrives, since the request then completes. Nothing was built.
The two tests `test_cancel_ends_the_request_of_*_within_1_second` are expected failures.
