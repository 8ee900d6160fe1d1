# A second repository never got a base backup

**Found by** the operator tester, a model. After the loss of the first repository, nothing could be restored.

**Cause.** pgBackRest archives WAL to every repository, but backs up only to the one that `--repo` names. The schedule passed none,
and only `repo1` had a default retention.

**Fix.** The schedule and the retention apply to each repository. A restore uses another repository if a backup is unreadable.

**Test.** `test_second_repository_restores_on_replaced_hosts`.

**Cost.** The standby reads its files once for each repository.
