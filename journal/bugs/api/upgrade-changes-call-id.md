# The upgrade changed the id of a tool call

**Found by** the operator tester, a model. After the upgrade, the resume or keyed repeat of a request of 0.8.0 gave its call the suffix `_n1`, if the model had started it with its control token. An agent that deduplicates by id would run the tool twice.

**Cause.** The decoder recorded the marker's spelling in the id for every grammar, also for version 0.

**Fix.** A grammar of version 0 records no spelling. **Cost.** The next turn pays for such a call again, as in 0.8.0.

**Test.** `test_call_of_the_previous_release_keeps_its_id`.

**Open.** The same tester found that the repeat of such a request gets 409, not 410, after its resume window. The body's hash covers the compiled grammar, and an expired record has nothing else to compare.
Answering 410 to every mismatch with a grammar was rejected: a client that reuses a key by mistake would conclude that its new request had run. Telling the records apart needs the compiler of 0.8.0.
For the same reason, a repeat within the window is compared by everything except its schema. Both have expected failures in `test_previous_grammars.py`.
