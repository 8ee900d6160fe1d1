# Prompt arrays hung or were refused on an idle cluster

**Found by** the core tester, a model.

| Symptom | Cause | Fix |
|---|---|---|
| With two orchestrators, an array got no byte for 120 s, and then 503 | A prompt that was marked for a redirect lost its expiry when the first prompt was admitted, but kept the mark. It was neither launched nor refused | The admission clears both |
| A keyed array got 503 every time | Each prompt started after its own lookup, so it could arrive after the first one's admission, which nothing remembered | The lookups share a statement, and the planner remembers an admitted group while its sequence exists. Frames can still be split, so the first alone is not enough |

**Tests.** `PrefillPlannerTest.AdmissionOfAnArrayCancelsTheRedirectOfItsPrompts` and `LatePromptOfAnAdmittedArrayDoesNotExpire`.

**Cost.** The prompts of an admitted array wait on its orchestrator, even if another one has capacity.
