# Shortcuts of the lookup of paid tokens billed an answer twice

**Found by** the third core tester, a model.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A prompt got a short answer and then a longer one. The next turn of the longer one paid again for its uncommitted tokens, in 6 of 6 trials without a fault | The lookup did not wait for a running request if a complete answer matched more | It skips the wait only if that answer ended with an end-of-sequence token | A next turn of an answer that `max_tokens` or a stop string ended waits up to 1.3 s while the same prompt runs again |
| An earlier prompt had the first token of a later answer. After a cache miss, the next turn paid 27,696 calls, not 280 | The ledger stopped at a partly paid prompt, although a shorter one was answered later | At first it stopped there only after a cache hit, [which was not enough](repeated-lookup-skips-running-answer.md). It now visits every key | [More rows](../../design/paid-prefixes.md#every-key) |
| Of 1,000 concurrent bodies with a paid system prompt, 35% paid for it again after the cache was released | The search passed at most 256 neighbors without a bill | Pages that a neighbor got as cached count as paid | One probe for each neighbor without a bill |
| Ten later prompts branched off inside an answer. Its next turn paid 23,188 calls, not 280 | The search ended after eight keys without a matching row | That limit is deleted, as keys no longer cost a statement each | The same |
| 260 later prompts differed from a prompt in their last three tokens. Its next turn paid 28,064 calls | They shared its key, and so its 256 rows | The index includes these tokens | Up to 16 bytes for each entry |

**Still open.** Over 256 later answers to the same prompt hide an earlier one; [the design](../../design/paid-prefixes.md#fewer-statements) has the attempt. So do 256 longer prompts that start the next turn apart from their last tokens, or 32 if the prefix cache has them all.

**Tests.** `test_next_turn_of_an_open_stream_pays_for_none_of_it_after_a_shorter_answer`, `test_burst_of_unbilled_requests_pays_for_no_paid_system_prompt`, `test_answer_with_many_branches_is_paid_once`,
`PromptPrefixTest.PromptsThatEndInsideAnOutputDoNotHideIt` and `PromptsWithOtherLastTokensDoNotHideAnOutput`. `test_oldest_of_many_answers_to_one_prompt_is_paid_once` is an expected failure.
