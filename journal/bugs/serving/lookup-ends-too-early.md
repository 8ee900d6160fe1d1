# Shortcuts of the lookup of paid tokens billed an answer twice

**Found by** the third core tester, a model.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A prompt got a short answer and then a longer one. The next turn of the longer one paid again for its uncommitted tokens, in 6 of 6 trials without a fault | The lookup did not wait for a running request if a complete answer matched more | It skips the wait only if that answer ended with an end-of-sequence token | A next turn of an answer that `max_tokens` or a stop string ended waits up to 1.3 s while the same prompt runs again |
| An earlier prompt had the first token of a later answer. After a cache miss, the next turn paid 27,696 calls, not 280 | The ledger stopped at a partly paid prompt, although a shorter one was answered later | It stops there only if the prefix cache still had that prompt | More rows after a cache miss |
| Of 1,000 concurrent bodies with a paid system prompt, 35% paid for it again after the cache was released | The search passed at most 256 neighbors without a bill | Pages that a neighbor got as cached count as paid | One probe for each neighbor without a bill |

**Still open.** The second case remains if the cache has kept the earlier prompt and lost the later answer. And the bound of 256 rows counts prompts that differ only in their last tokens, like the
answers of `test_oldest_of_many_answers_to_one_prompt_is_paid_once`. The search also ends after eight other prompts that branch off inside the answer. A step of the ledger's clock counts toward the five minutes.

**Tests.** `test_next_turn_of_an_open_stream_pays_for_none_of_it_after_a_shorter_answer`, `test_burst_of_unbilled_requests_pays_for_no_paid_system_prompt` and `test_answer_is_paid_once_after_an_earlier_prompt_had_its_first_token`.
