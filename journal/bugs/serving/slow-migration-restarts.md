# A migration whose replay took over 5 s restarted for as long as the stream ran

**Found by** the design reviewer, a model. With experts ten times slower and a prompt of 3,700 tokens, an idle orchestrator prefilled 29,000 to 37,000 tokens in 60 s, and the stream never moved.

**Cause.** A migration had a fixed timeout, and two late gaps started the next.

**Fix.** The timeout is gone. The orchestrator bounds the wait for an admission, and its silence or failure ends a prefill. After that, a migration must gain one token in every 16 of the first session.
The same case now prefills 3,719 tokens and moves once, and its median gap is 63 ms instead of 600.

**Test.** `MigrationTest.EndsOnlyIfItDecodesWithoutGaining`.
