# A restore skipped a purge, or restarted one that stopped maintenance

**Found by** the operator tester, a model, in 0.8.0.

**Symptom.** After an older and a newer dump, a deleted tenant's outputs stayed for 30 days. In the other order, with 2 million later outputs of the returned tenant, each run of maintenance timed out.

**Cause.** The union kept the backup's `purge_state`, or reset it. A pending purge reads all of the tenant's outputs in one statement.

**Fix.** The restore itself purges the content of the copy that has not done so, and a purge that either copy has finished stays done.

**Failed attempt.** Resetting every purge to `pending` fixed the first case, and made the second one certain.

**Tests.** `test_the_restore_itself_purges_what_one_copy_has_purged`.
