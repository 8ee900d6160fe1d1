# A restore stopped maintenance for good, failed, or made final usage provisional

**Found by** the third operator tester, a model, before the release. 0.8.0 was not affected.

**How it showed.** After a dump from the 15 minutes after a gateway's crash, the restore failed with a duplicate key, or every later maintenance did. Without any fault, a request that ran
during the dump and was then cancelled lost `usage_is_final`.

**Cause.** The union replaced tables in the order of their rules, which had come to put `streams` last. Deleting a stream fires triggers that add rows to `unsettled_accepts` and `superseded_owners`, and those rows stayed.

**Fix.** `streams` is replaced first, by an explicit order.

**Test.** `test_a_restore_adds_no_owner_of_an_ended_request`.
