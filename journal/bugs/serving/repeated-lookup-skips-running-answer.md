# A repeated lookup skipped the answer that it waited for

**Found by** CI: `test_answer_is_paid_once_after_an_earlier_prompt_had_its_first_token` got 201 cached tokens, not 239. On four busy cores it failed in 10 of 24 runs.

**Cause.** The search stopped at a partly paid prompt if the known count covered it, and took that count for a cache hit. But a lookup that waits for a commit passes the count of its previous
query. So its second query stopped at the longer prompt, saw no running request, and ended the wait. The same shortcut was wrong whenever the cache had kept the longer prompt and lost the later answer.

**Fix.** The shortcut is deleted. One statement lists all keys of the prompt, with a probe for each page and about two for each key, and outputs that are too short to raise the count are not read.

**Rejected.** Passing the hit separately would have left the second case. Marking longer prompts when a shorter one is accepted writes an unbounded number of rows.

**Cost.** A lookup now grows with the turns of the last 5 minutes; [the design](../../design/paid-prefixes.md#every-key) has the times. A later turn also waits, as a second turn did, while its first prompt runs again and has delivered nothing.

**Tests.** That test, and `PromptPrefixTest.KnownLongerPromptDoesNotHideALaterOutput`, which needs no race.
