# A resume is slow if its gateway died during a ledger outage (open)

**Found by** the core tester, a model. A gateway was killed 20 s into an outage of 32 s. Afterwards, the resume's first token took 21 s, not 5 s. 0.6.0 has it too.

**Cause.** Resumes get 503 during the outage, and the paused session expires after 10 s. The spool has only a count, so every token after the last
checkpoint is decoded again.

**No fix.** None of these was built:

| Option | Objection |
|---|---|
| Keep paused sessions for 60 s | An orchestrator does not learn that a paused session's request has ended elsewhere. Ended requests would hold KV memory for a minute, which the rule `leaked_stream` forbids |
| Gateways extend them while the ledger is down | The same, for 10 s after the outage. It also needs a new command, and does not help if the orchestrator is lost too |
| Write the tokens to the spool | It changes the spool's format, and helps only once that gateway's host is back |

**Test.** `test_resume_after_a_gateway_died_in_a_ledger_outage_is_on_time` is expected to fail.
