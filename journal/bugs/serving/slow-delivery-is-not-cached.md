# After a slow delivery, the next turn paid for its history again

**Found by** the core tester and the clients tester, both models.

**Symptom.** After a client's network paused for 6 s, its next turn cost 186,948 calls instead of 280. On a link of 1 Mbit/s, five of an array's eight
prompts lost their cache. 0.6.0 had neither.

**Cause.** To [free the memory of unread output](unread-output-keeps-kv.md), the gateway closed a complete session after 5 s, before the
bill that lets its pages enter the cache.

**Fix.** That change is undone, since a wrong bill is worse than memory that any stream can reclaim. Restarting its timer on progress would not cover
a pause, or a slow reader whose window opens only every several seconds. Caching the pages before their bill would make prefill free.

**Test.** `test_output_that_is_read_late_is_cached`.
