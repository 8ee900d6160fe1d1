# After a run on a full disk, the generator always failed

**Found by** an operator tester, a model, in the unreleased check that the ledger hosts are unchanged.

**Symptom.** `health-targets.json` was left empty, and each later run exited with a JSON error that named the inventory.

**Cause.** That check reads the file, which was written in place.

**Fix.** Both target files are replaced atomically, as the secrets are.

**Test.** `test_a_full_disk_leaves_the_target_files_whole`.

**A mistake on the way.** Each run at first reset their mode to 0600, which locked out Prometheus (the restore tester, a model). They now keep
their owner and permissions. Test: `test_target_files_keep_their_mode_and_group`.
