# A request that runs in two dumps keeps the older checkpoint's bill

**Found by** a ledger tester, a model, in the unreleased fix that keeps final periods.

**Symptom.** After both dumps were restored, the older first, it had 1,016 of 170,552 calls.

**Cause.** The restore keeps the record with the larger bill, and a running request has only a checkpoint.

**Fix.** The [rewritten merge](restore-merge-rewrite.md) keeps the record with the most delivered tokens, checkpoints included.

**Test.** `test_a_newer_dump_keeps_its_checkpoint`.
