# A refused array uses the quota of its other prompts (open)

**Found by** the third core tester, a model.

**How it showed.** One prompt of an array continued a stream whose gateway was paused, so the array got 503. The next request got 429 for 20 s.

**Cause.** Only the prompt whose lookup failed is refunded. Nothing is billed.

**Test.** `test_refused_next_turn_uses_no_quota[True]`, an expected failure.
