# A keyed connection supersedes a resume that is delivering

**Found by** the core tester, a model. It is open, and 0.6.0 has it too.

**Symptom.** A stream with an `Idempotency-Key` stayed open, and was resumed from position 0. The resume got the retryable `request_superseded` after 2.6 s of steady tokens.
The first connection continued.

**Cause.** The paused connection sees only the recorded position, which a resume does not raise while it delivers earlier tokens.

**Not built.** Progress for each epoch needs a new column, and a new field in the checkpoints that gateways of 0.6.0 relay. Never taking a request back from a resume would stall the first
connection whenever that resume's client is lost.

**Test.** `KnownIssueKeyedConnectionLeavesADeliveringResume`.
