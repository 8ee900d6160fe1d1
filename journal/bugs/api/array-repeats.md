# Repeats of a prompt array never ended, or got a final 409

**Found by** the core tester and the clients tester, both models.

| Symptom | Cause | Fix |
|---|---|---|
| Two concurrent repeats of a long array got no response | A response that is not streamed records no progress, so each connection took each prompt back after 2 s, once it had a token of it. The prompts drifted apart, and neither connection ever owned all | A superseded connection sends its complete response without the ownership, since its old epoch can raise the delivered position. It takes the requests back only to settle them |
| After one prompt was cancelled, a repeat got 409 for the whole array | A cancelled record was an error for any runner | In an array it is an empty choice, as on the first connection |

Taking the prompts back only once all are generated was considered. Two complete connections could still exchange halves.

**Tests.** `RequestRunnerTest.SupersededArrayIsSentWithoutTakingItsPromptsBack` and `RepeatOfAnArrayLeavesOutItsCancelledPrompt`.
