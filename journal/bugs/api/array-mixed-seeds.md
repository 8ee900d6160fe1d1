# Repeats of a prompt array mixed two seeds

**Found by** the billing tester and the history tester, both models.

**Symptom.** A keyed array without `seed` was repeated concurrently, or after its gateway was killed. It got 200, but all choices except
the first differed from the reference for `x-seed`.

**Cause.** Each gateway drew its own seed, and each prompt has its own record. The batcher sent the first accept alone and the others in a
second transaction, so two attempts could each create a part of the records.

**Fix.** The lookups, accepts and takeovers of an array each share one statement (`Ledger::GroupCalls`), so a refused array is not half
recorded either. And the seed of a keyed array is a hash of the tenant, the key and the body.

One transaction alone was the first plan, and is not enough. An undo can delete some records while a repeat has taken over the others, and
a spool's undos are replayed in batches. Adopting the seed of an existing record still races with a gateway that has already looked. With
a derived seed, every such state is right by construction.

**Tests.** `RequestRunnerTest.AcceptsAnArrayInOneTransaction` and `RepeatOfAPartlyRecordedArrayHasOneSeed`.

**Cost.** An array that reuses its key and body after the key has expired gets the same seed again. During a rolling upgrade, a 0.6.0
gateway can still cause the mixture.
