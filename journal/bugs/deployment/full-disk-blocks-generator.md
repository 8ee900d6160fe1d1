# After a run on a full disk, the generator always failed

**Found by** an operator tester, a model, in the unreleased check that the ledger hosts are unchanged.

**Symptom.** `health-targets.json` was left empty, and each later run exited with a JSON error that named the inventory.

**Cause.** That check reads the file, which was written in place.

**Fix.** An incomplete file counts as a missing one.

**Failed attempts.** Replacing the target files atomically reset their mode to 0600, which locked out Prometheus. Copying the old owner then
failed for a user without root. The restore tester, a model, found both.

**Tests.** `test_the_run_after_a_full_disk_completes_the_target_files`, `test_target_files_keep_their_inode_and_mode`.

**Cost.** The run after such a failure does not check that the ledger hosts are unchanged.
