# A resume was silent for as long as the ledger had been down

**Found by** the core tester, a model.

**Symptom.** A gateway was killed 20 s into a ledger outage of 32 s. The resume then got its first token after 20.5 s, against a limit of 5 s.

**Cause.** Only the orchestrator had the tokens after the last checkpoint, since a spool holds just their count. It dropped them with the detached session after 10 s,
while every resume still got 503. So they were decoded again, one by one.

**Fix.** After those 10 s, or a preemption, the session frees only its KV memory, and keeps its tokens until 5 minutes after the loss. A resume gets them, followed by an ordinary
preemption, so its gateway replays them as prefill. The messages are unchanged. The same run now takes 0.1 s.

**Rejected.** Keeping the whole session longer would hold KV memory for requests that have ended. Tokens in the spool would put output on the gateways' disks, and would not help when that machine is lost.
Tokens in the spool's replica would not help if its orchestrator is lost too, as in the expected failure.

**Two defects of that fix,** found by the gateway tester, a model. The kept tokens' admission reported no cached prefix, so the quota did not refund the replay's; it is now
marked. And a session that had started as a replay lacked the earlier tokens; it now keeps them, unless they need logprobs
(`test_late_resume_gets_a_refund_of_its_cached_prefix`, `DetachedReplaySendsItsKnownTokensUnlessItHasLogprobs`).

**What remains.** A gateway that closes the session before it exits, as at the end of a drain, takes the only copy with it. Leaving such sessions open would hold the KV memory
of ended requests, and a close that keeps only the tokens was not built. Then, or if the orchestrator is lost too, no process has the tokens, and decoding them takes as long as it did at first. The same holds after the 5 minutes, which bound
the memory: about 32 bytes for each token, and 8 for each of its top logprobs.

**In the `long` fault run,** 41 resumes waited 5.1 to 11.4 s for their status. Their streams had run on a gateway that reached neither the ledger nor a peer. In the four histories that we read, no `[DONE]` came,
and the clients resumed elsewhere after the last token. Each wait was 20 to 48 ms times the position of the resume. By the code, keeping the tokens of closed sessions would not be enough: a finished session
stays attached to its cut-off gateway until its request ends, and other gateways learn only of detached ones. A later run had 116 such waits. A gateway that streams still reaches an orchestrator, which
already forwarded its polls of the tenants. Once such a poll has succeeded, its writes now take that route too, so its streams end with `[DONE]` and need no resume (`test_stream_is_settled_by_another_gateway_through_an_orchestrator`).
Only another gateway executes them, because a controller does not notice a ledger that has lost commits.

**Tests.** `test_resume_after_a_ledger_outage_decodes_no_token_again` and `KeepsTheTokensOfADetachedSessionLongerThanItsMemory`.
`test_resume_is_on_time_after_its_gateway_and_session_ended_in_an_outage` is an expected failure.
