# After a run on a full disk, the generator always failed

**Found by** an operator tester, a model, in the unreleased check that the ledger hosts are unchanged.

**Symptom.** `health-targets.json` was left empty, and each later run exited with a JSON error that named the inventory.

**Cause.** That check reads the file, which was written in place.

**Fix.** Both target files are replaced atomically, as the secrets are.

**Test.** `test_a_full_disk_leaves_the_target_files_whole`.

**Cost.** Each run resets their mode to 0600.
