# Another ledger's dump erases final usage, and undoing it bills that again

**Found by** a ledger tester, a model, in the unreleased fix that keeps final periods.

**Symptom.** After that mistake and a restore of the ledger's own dump, a final period had 0 of its 376 calls, and the open one had them.

**Cause.** Where both copies are final, the dump's usage is used. The next restore keeps those periods, and posts its usage as an adjustment.

**Fix.** In the [rewritten merge](restore-merge-rewrite.md), another ledger's dump only adds to final usage.

**Test.** `test_undoing_a_foreign_dump_returns_the_final_usage`.
