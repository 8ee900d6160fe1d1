# The status blamed an election after a detected rollback

**Found by** the ledger tester, a model, in the fix for [two rolled-back copies](two-rolled-back-copies.md).

**Symptom.** No member led, correctly, but the status said "an election is in progress", and so did not point to `accept-data-loss`.

**Cause.** The status server evaluated the election rule without the confirmed position.

**Fix.** It polls that position from etcd while there is no primary.

**Test.** `test_two_old_disks_lead_only_if_the_loss_is_accepted` waits for the reason.
