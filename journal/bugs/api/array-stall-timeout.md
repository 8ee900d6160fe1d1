# A prompt array with long outputs failed while it made progress

**Found by** the core tester, a model.

**Symptom.** 32 prompts of 4,000 output tokens got 503 after 120 s on an idle cluster, with 19,000 tokens generated.

**Cause.** The orchestrator admits an array's prompts in turn. The gateway's stall timeout ran for each prompt from its start, so one that
waited for the others expired. The recovery timeout of a replayed array had the same flaw.

**Fix.** Until a prompt is admitted, a token of any prompt of its array restarts both timeouts. Starting the timeout at the admission
would have left the wait without any limit.

**Test.** `ArrayGenerationTest.WaitingPromptFailsOnlyOnceItsArrayStalls`.
