# A superseded stream with an `Idempotency-Key` generated its whole output

**Found by** the clients tester, a model.

**Symptom.** A client stopped reading a keyed stream of 4,000 tokens, and resumed it on another connection. Both connections generated every
token, so the rate quota was charged twice. The bill was right.

**Cause.** A keyed stream that is superseded waits to take the request back. Only the code that writes tokens paused a generation that is ahead of
its client, and it does not run during that wait.

**Fix.** The same limit of 128 unsent tokens applies during the wait. A response that is not streamed needs all its tokens, so it continues.

**Wrong attempt.** Applying the limit in every turn would also pause a resume that is still writing its recorded tokens.

**Test.** `StreamTest.PausesGenerationWhileAnotherConnectionOwnsTheRequest`.

**Cost.** A stream that takes its request back needs a replay.
